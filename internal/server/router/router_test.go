package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part/parttest"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/siptest"
)

const self, lost, heir ident.Incarnation = 1, 2, 3

// rig is a Router whose one call is owned by a lost server.
type rig struct {
	*Router
	loop      *looptest.Loop
	head      cluster.Head
	runs      bool
	delivered int
	reads     int
	sentTo    []ident.Incarnation
	suspended time.Time
}

func newRig() *rig {
	r, view := &rig{loop: looptest.New(), head: cluster.Head{Owner: lost, Epoch: 1}}, parttest.View(3)
	view.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
	env := parttest.Env(r.loop, view, self, parttest.Dead)
	env.SendPeer = func(to ident.Incarnation, _ peer.Message) { r.sentTo = append(r.sentTo, to) }
	r.Router = New(Config{Env: env, Routes: NewRoutes(env), Store: r, Outages: r, Deliver: func(peer.ToOwner) bool {
		if r.runs {
			r.delivered++
		}
		return r.runs
	}})
	return r
}

func (r *rig) Find(_ ident.CallID, done func(cluster.Head, error)) {
	r.reads++
	r.loop.Post(func() { done(r.head, nil) })
}
func (*rig) Takers(ident.CallID, func([]ident.CallID, error)) {}
func (r *rig) Suspended() bool                                { return !r.suspended.IsZero() }
func (r *rig) SuspendedAt() time.Time                         { return r.suspended }

var hangUp = peer.ToOwner{Call: "call", HangUp: true}

func TestAMessageWaitsForTheCallsNextOwner(t *testing.T) {
	r := newRig()
	r.Route(hangUp)
	if r.loop.Advance(time.Second); len(r.sentTo) > 0 {
		t.Fatalf("it went to %v", r.sentTo)
	}
	r.head = cluster.Head{Owner: heir, Epoch: 2}
	r.loop.Advance(time.Second / 4)
	if r.Route(hangUp); !slices.Equal(r.sentTo, []ident.Incarnation{heir, heir}) {
		t.Errorf("it and the next went to %v", r.sentTo)
	}
}

func TestAMessageWaitsForALateClaimWithoutBurdeningTheLedger(t *testing.T) {
	r := newRig()
	r.Route(hangUp)
	r.loop.Advance(time.Minute)
	r.runs = true
	if r.Arrived("call"); r.delivered != 1 || r.reads > 150 {
		t.Errorf("the call got %d messages, after %d reads", r.delivered, r.reads)
	}
}

func TestAnEndsFloodIsNotPassedOnButItsByeIs(t *testing.T) {
	r := newRig()
	r.Routes.Learn("call", heir, 2)
	route := func(method sipgo.RequestMethod) {
		request := sipgo.NewRequest(method, sipgo.Uri{Host: "call"})
		request.AppendHeader(&sipgo.CSeqHeader{SeqNo: 1, MethodName: method})
		r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: request, Flow: sip.Flow{Transport: sip.UDP}, At: r.Now()}})
	}
	for range 10000 {
		route(sipgo.OPTIONS)
	}
	route(sipgo.BYE)
	r.Detour()
	if route(sipgo.OPTIONS); len(r.sentTo) != maxRepeated+2 {
		t.Errorf("%d messages were passed on", len(r.sentTo))
	}
}

func TestAClaimedCallGetsWhatWaitedAtOnce(t *testing.T) {
	r := newRig()
	for range 2 * maxWaiting {
		r.Route(hangUp)
	}
	r.runs = true
	if r.Arrived("call"); r.delivered != maxWaiting {
		t.Errorf("it got %d messages", r.delivered)
	}
}

// A phone on a connection sends its request once, however long the owner is out of reach.
func TestAnUnansweredRequestFromAConnectionIsKeptUntilItsSenderGivesUp(t *testing.T) {
	for after, again := range map[time.Duration]bool{8 * time.Second: true, 31 * time.Second: true, 33 * time.Second: false} {
		r := newRig()
		r.Routes.Learn("call", heir, 2)
		r.loop.Advance(time.Second)
		request := sipgo.NewRequest(sipgo.INVITE, sipgo.Uri{})
		r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: request, Data: []byte("INVITE"), Flow: sip.Flow{Transport: sip.TCP}, At: r.Now()}})
		r.loop.Advance(after)
		if r.Gap(heir); (len(r.sentTo) == 2) != again {
			t.Errorf("after %v it had been sent to %v", after, r.sentTo)
		}
	}
}

func TestEveryDetourOfAByeHasTheTimeOfItsFirstCopy(t *testing.T) {
	r := newRig()
	r.View.Servers[lost] = cluster.Server{Incarnation: lost}
	var detoured []time.Time
	r.SendPeer = func(to ident.Incarnation, message peer.Message) {
		if to == heir {
			detoured = append(detoured, message.ToOwner.SIP.At)
		}
	}
	bye, first := sipgo.NewRequest(sipgo.BYE, sipgo.Uri{Host: "call"}), r.Now()
	bye.AppendHeader(&sipgo.CSeqHeader{SeqNo: 1, MethodName: sipgo.BYE})
	for range 2 {
		r.Tell(lost, peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: bye, At: r.Now()}})
		r.loop.Advance(DetourAfter)
		r.Detour()
	}
	if !slices.Equal(detoured, []time.Time{first, first}) {
		t.Errorf("the detours are dated %v, and the first copy %v", detoured, first)
	}
}

// The link has dropped it, which the server hears only after a freeze, and before it hears that its lease ran out.
func TestAMessageDoesNotAgeWhileItsServerStandsStill(t *testing.T) {
	r := newRig()
	r.Routes.Learn("call", heir, 2)
	r.Detour()
	r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: sipgo.NewResponse(sipgo.StatusOK, "OK"), Data: []byte("200"), At: r.Now()}})
	r.loop.Advance(4 * ReplayTime)
	if r.Gap(heir); len(r.sentTo) != 2 {
		t.Errorf("it was sent to %v", r.sentTo)
	}
}

// The first copy waits for the call's heir, which turns up while the server is suspended and has a later copy.
func TestAMessageThatWaitedForItsOwnerIsNotTakenForARepeatOfItsLaterCopy(t *testing.T) {
	r := newRig()
	first := r.Now()
	answer := func() {
		r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: siptest.Parse[sipgo.Message](t, text("200", "call", "")), Data: []byte("200"), At: r.Now()}})
	}
	answer()
	r.loop.Advance(time.Second)
	since := r.Now()
	r.suspended = since
	r.loop.Advance(time.Second)
	answer()
	r.Arrived("call")
	var dates []time.Time
	r.Deliver = func(message peer.ToOwner) bool { dates = append(dates, message.SIP.At); return true }
	r.suspended = time.Time{}
	if r.Resume(since); !slices.Equal(dates, []time.Time{first}) {
		t.Errorf("the call got copies from %v, and the first came at %v", dates, first)
	}
}

// A replay brings all of a call's last messages first, and nobody repeats the new request that follows them.
func TestARequestFromAConnectionWaitsBehindAnyReplay(t *testing.T) {
	r := newRig()
	route := func(method sipgo.RequestMethod, transport sip.Transport, n int) {
		request := siptest.Parse[sipgo.Message](t, text(string(method), "call", ""))
		r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: request, Data: fmt.Append(nil, method, n), Flow: sip.Flow{Transport: transport}, At: r.Now()}})
	}
	for n := range 1000 {
		route(sipgo.INFO, sip.UDP, n)
	}
	for n := range 100 {
		route(sipgo.INFO, sip.TCP, n)
	}
	route(sipgo.INVITE, sip.TCP, 100)
	var last sipgo.RequestMethod
	r.Deliver = func(message peer.ToOwner) bool { last = message.SIP.Message.CSeq().MethodName; return true }
	if r.Arrived("call"); last != sipgo.INVITE {
		t.Errorf("the last that the call got is %s", last)
	}
}

// The link has dropped the earlier copies, and delivers the last before it tells of that.
func TestACopyOfAByeNeverReachesItsOwnerAheadOfTheFirst(t *testing.T) {
	r := newRig()
	r.Routes.Learn("call", heir, 2)
	var dates []time.Time
	r.SendPeer = func(_ ident.Incarnation, message peer.Message) { dates = append(dates, message.ToOwner.SIP.At) }
	bye, first := sipgo.NewRequest(sipgo.BYE, sipgo.Uri{Host: "call"}), r.Now()
	bye.AppendHeader(&sipgo.CSeqHeader{SeqNo: 1, MethodName: sipgo.BYE})
	for _, wait := range []time.Duration{0, 500 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second} {
		r.loop.Advance(wait)
		dates = nil
		r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: bye, At: r.Now()}})
		if want := slices.Compact([]time.Time{first, r.Now()}); !slices.Equal(dates, want) {
			t.Errorf("after %v the owner is sent copies from %v", r.Now().Sub(first), dates)
		}
	}
}

// The owner's clock is behind, so it dates a message by its age, to which each trip adds a little.
func TestOneArrivalOfAByeHasOneDateHoweverOftenItIsSent(t *testing.T) {
	r := newRig()
	var dates []time.Time
	r.Deliver = func(message peer.ToOwner) bool { dates = append(dates, message.SIP.At); return true }
	bye := []byte("BYE sip:call SIP/2.0\r\nVia: SIP/2.0/UDP phone;branch=z9hG4bK1\r\nFrom: <sip:a@b>;tag=1\r\nTo: <sip:c@b>;tag=2\r\n" +
		"Call-ID: call\r\nCSeq: 1 BYE\r\nContent-Length: 0\r\n\r\n")
	const behind, gap = 40 * time.Millisecond, 500 * time.Millisecond
	first := r.Now()
	forward := func(at time.Time, age time.Duration) {
		r.Forwarded(peer.ToOwner{Call: "call", SIP: &peer.SIP{Data: bye, At: at.Add(behind), Age: age}})
	}
	forward(first, 0)
	r.loop.Advance(gap)
	forward(first, gap-time.Microsecond)
	forward(first.Add(gap), 0)
	if !slices.Equal(dates, []time.Time{first, first, first.Add(gap)}) {
		t.Errorf("the first copy, that again and the second are dated %v", dates)
	}
}

// The link has stalled for longer than ReplayTime, and dropped the earlier copies.
func TestALateCopyOfAnAnswerFollowsItsFirst(t *testing.T) {
	r := newRig()
	r.Routes.Learn("call", heir, 2)
	answer, first := sipgo.NewResponse(sipgo.StatusOK, "OK"), r.Now()
	answer.AppendHeader(&sipgo.CSeqHeader{SeqNo: 1, MethodName: sipgo.INVITE})
	r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: answer, At: first}})
	r.loop.Advance(2 * ReplayTime)
	var dates []time.Time
	r.SendPeer = func(_ ident.Incarnation, message peer.Message) { dates = append(dates, message.ToOwner.SIP.At) }
	r.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: answer, At: r.Now()}})
	if !slices.Equal(dates, []time.Time{first, r.Now()}) {
		t.Errorf("the owner is sent copies from %v", dates)
	}
}

func TestAReplayGivesARequestOfAnEndedCallNoSecondResponse(t *testing.T) {
	for _, answered := range []bool{true, false} {
		r, admitted := newRig(), 0
		r.Admit = func(peer.ToOwner) { admitted++ }
		invite := sipgo.NewRequest(sipgo.INVITE, sipgo.Uri{})
		invite.AppendHeader(&sipgo.CSeqHeader{SeqNo: 1, MethodName: sipgo.INVITE})
		r.Tell(heir, peer.ToOwner{Call: "call", SIP: &peer.SIP{Message: invite, Data: []byte("INVITE"), Caller: &auth.Caller{Trunk: "carrier"}, At: r.Now()}})
		if r.loop.Advance(time.Second); answered {
			r.Routes.Learn("call", heir, 1)
		}
		r.View.Servers[heir], r.head = cluster.Server{Incarnation: heir, Fenced: true}, cluster.Head{Gone: true}
		r.Gap(heir)
		if r.loop.Advance(time.Second); (admitted == 0) != answered {
			t.Errorf("answered %v: it is taken for %d new calls", answered, admitted)
		}
	}
}
