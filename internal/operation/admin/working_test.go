package admin

import (
	"context"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// loseEveryServer leaves s3 answering without a lease. The others die silently, and nobody fences them.
func (h *harness) loseEveryServer() {
	h.nodes[2].unleased.Store(true)
	for _, node := range h.nodes[:2] {
		node.stop()
		silent := must(net.Listen("tcp", node.admin()))
		h.Cleanup(func() { _ = silent.Close() })
	}
}

func (h *harness) registerTrunk(owner *testNode) {
	trunk := cluster.Trunk{Name: "main", IP: owner.address, Owner: owner.Incarnation, Registered: true}
	h.write(store.Op{Key: trunk.Key(), Value: codec.Encode(trunk)})
	h.eventually("the trunk is registered", func() bool { return must(h.client.Status(h.Context())).Trunks[0].State == "registered" })
}

func TestAServerWorksOnlyByItsWordOrItsHeartbeat(t *testing.T) {
	h := newHarness(t)
	h.addCall("first", "acme", h.nodes[1])
	h.registerTrunk(h.nodes[0])
	h.loseEveryServer()
	client := h.client.At(h.nodes[2].admin())
	expect := func(node, trunk string, stranded bool) {
		t.Helper()
		status, call := must(client.Status(t.Context())), must(api.Fetch[api.Call](t.Context(), client, api.Request{Path: "/v1/calls/first"}))
		warned := strings.Contains(strings.Join(status.Warnings, ""), "No server works")
		if status.Nodes[1].State != node || status.Trunks[0].State != trunk || call.Stranded != stranded || warned != stranded {
			t.Errorf("want a node %s, a trunk %s and stranded %t; got %+v and %+v", node, trunk, stranded, status, call)
		}
	}
	expect("down", "down", true)
	must(ledgertest.Submit(h.sessions[h.nodes[1].Incarnation], &ledger.Alive{At: time.Now().Add(time.Minute)}))
	expect("serving", "unknown", false)
}

type countedReads struct {
	replica.Log
	reads atomic.Int32
}

func (l *countedReads) Read(ctx context.Context, query []byte, urgent bool, done func([]byte, error)) {
	l.reads.Add(1)
	l.Log.Read(ctx, query, urgent, done)
}

func TestAllServersHeartbeatsTakeOneRead(t *testing.T) {
	book, view := ledgertest.New(), &cluster.View{Servers: map[ident.Incarnation]cluster.Server{}}
	for inc := ident.Incarnation(1); inc <= 100; inc++ {
		view.Servers[inc] = cluster.Server{Incarnation: inc}
		must(ledgertest.Submit(book.Session(t.Context(), inc), &ledger.Alive{At: time.Now().Add(time.Hour * time.Duration(int(inc%2)*2-1))}))
	}
	log := &countedReads{Log: book}
	beats := (&peers{Ledger: log}).beating(t.Context(), view)
	for inc := range view.Servers {
		if beats[inc] != (inc%2 == 1) || log.reads.Load() != 1 {
			t.Fatalf("after %d reads it is %t that server %d beats", log.reads.Load(), beats[inc], inc)
		}
	}
}

func TestATrunkWorksOnlyWhileItsCarrierIsKnownToAnswer(t *testing.T) {
	snapshot := must(directory.Build(directory.File{Trunks: []directory.Trunk{{Name: "main", Host: "carrier.test"}}})).(*directory.Snapshot)
	for want, trunk := range map[string]cluster.Trunk{
		"unknown":    {Hosts: []cluster.TrunkHost{{}}},
		"up":         {Hosts: []cluster.TrunkHost{{Answered: true}}},
		"registered": {Registered: true, Hosts: []cluster.TrunkHost{{Health: cluster.HostSilent}}},
		"down":       {Registered: true, Problem: "no host answers", Hosts: []cluster.TrunkHost{{Answered: true, Health: cluster.HostDown}}},
	} {
		view := &cluster.View{Trunks: map[string]cluster.Trunk{"main": trunk}}
		if got := trunkStates(snapshot, view, true, map[ident.Incarnation]bool{1: true})[0].State; got != want {
			t.Errorf("%+v is %s, not %s", trunk, got, want)
		}
	}
}

func TestANumberFindsPartiesAndNotIDs(t *testing.T) {
	h := newHarness(t)
	h.addCall("12345678ab102c", "acme102", h.nodes[0])
	answered := h.addCall("answered", "acme", h.nodes[0])
	answered.Summary.Parties = []string{"102"}
	answered.Summary.Others = []cluster.CallSummary{{Tenant: "beta", Parties: []string{"777"}}}
	must(ledgertest.Submit(h.sessions[answered.Owner], &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(answered)}}}))
	for query, want := range map[string][]ident.CallID{
		"q=102": {"answered"}, "q=777": {"answered"}, "q=777&tenant=acme": nil, "q=ab102": {"12345678ab102c"}, "q=12345678": {"12345678ab102c"},
	} {
		var found []ident.CallID
		for call, err := range api.List[api.Call](t.Context(), h.client, "/v1/calls", must(url.ParseQuery(query))) {
			found = append(found, must(call, err).ID)
		}
		if !slices.Equal(found, want) {
			t.Errorf("%s finds %v", query, found)
		}
	}
}

func TestThePageShowsNothingGreenWhenEveryServerIsDead(t *testing.T) {
	p := page{newHarness(t), browser(t)}
	p.addCall("first", "acme", p.nodes[1])
	p.registerTrunk(p.nodes[1])
	_, tenant := p.issue(api.Grant{Name: "acme", Tenant: "acme"})
	p.loseEveryServer()
	p.do(chromedp.Navigate("https://" + p.nodes[2].admin() + "/#" + string(p.token)))
	p.shows("#health", "No server works")
	p.shows("#totals", "0 and 1 stranded", "0 of 1")
	p.shows("#takeovers", "no server has taken over its 1 call")
	nothingIsGreen := func() {
		var green int
		if p.do(chromedp.Evaluate(`document.querySelectorAll(".good").length`, &green)); green > 0 {
			t.Errorf("%d things are green", green)
		}
	}
	nothingIsGreen()
	p.open("calls")
	p.shows("#calls", "stranded")
	nothingIsGreen()
	p.do(chromedp.Navigate("https://" + p.nodes[2].admin() + "/?tenant#" + string(tenant)))
	p.shows("#notices", "The service is down")
	p.shows("#calls", "stranded")
}

func TestThePageDatesAnOutageByItsBeginning(t *testing.T) {
	p := page{newHarness(t), browser(t)}
	began := time.Unix(1.8e9+7, 0)
	back := began.Add(12 * time.Second)
	outage := cluster.Outage{Server: "s1", From: began, Until: back, Calls: 12}
	loss := cluster.Takeover{Lost: 9, LostName: "s2", SurvivorName: "s1", ReportedAt: back, FencedAt: back, Unheard: back.Sub(began), Addresses: 2}
	p.write(append(cluster.StartAt(level.Highest), store.Op{Key: outage.Key(), Value: codec.Encode(outage)}, store.Op{Key: loss.Key(), Value: codec.Encode(loss)})...)
	p.do(chromedp.Navigate("https://" + p.nodes[2].admin() + "/#" + string(p.token)))
	p.shows("#takeovers > :nth-child(1)", "s2 lost", ":07", "12.0 s")
	p.shows("#takeovers > :nth-child(2)", "s1 stopped", ":07", "12 calls", "12.0 s")
}
