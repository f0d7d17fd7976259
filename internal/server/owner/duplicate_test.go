package owner

import (
	"slices"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/health"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/router"
	"stayline/internal/sip/siptest"
)

// slowStore answers no read in time.
type slowStore struct{ router.Store }

func (slowStore) Find(ident.CallID, func(cluster.Head, error)) {}

// withDuplicate returns a server at which a repeated INVITE has begun a stored call anew, and waits for its write.
func withDuplicate() (*Owner, *hosted) {
	env := parttest.Env(looptest.New(), parttest.View(2), 1, parttest.Dead)
	routes, outages := router.NewRoutes(env), health.NewOutages(env, nil)
	o := New(Config{Env: env, Outages: outages, Routes: routes})
	o.Router = router.New(router.Config{Env: env, Routes: routes, Outages: outages, Store: slowStore{}, Deliver: o.Deliver})
	return o, o.host(&hosted{id: "call", machine: claiming{}, busy: true})
}

func TestWhatADuplicateTookReachesTheCallThatWasClaimedMeanwhile(t *testing.T) {
	o, duplicate := withDuplicate()
	phone := siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c"}
	for _, method := range []string{"INVITE", "CANCEL"} {
		o.Deliver(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: siptest.Parse[*sipgo.Request](t, phone.Request(method, "101"))}})
	}
	claimed := o.host(&hosted{id: "call", machine: claiming{}, busy: true})
	o.Router.Arrived(claimed.id)
	o.dropDuplicate(duplicate)
	for _, method := range []sipgo.RequestMethod{sipgo.INVITE, sipgo.CANCEL} {
		if !slices.ContainsFunc(claimed.queue, func(event call.Event) bool { return event.(call.Received).Message.CSeq().MethodName == method }) {
			t.Errorf("the %s waits for the call to end", method)
		}
	}
}

func TestAnHeirLearnsOfARefusalWhileTheDuplicatesWriteWaits(t *testing.T) {
	const heir ident.Incarnation = 2
	o, duplicate := withDuplicate()
	duplicate.overdue, duplicate.refused, duplicate.writing = true, true, true
	told := false
	o.SendPeer = func(to ident.Incarnation, m peer.Message) { told = to == heir && m.ToOwner.Refused }
	o.Routes.Learn(duplicate.id, heir, 2)
	if o.Router.Route(peer.ToOwner{Call: duplicate.id, Refused: true}); !told {
		t.Error("the heir goes on ringing for a caller that has had 503")
	}
}
