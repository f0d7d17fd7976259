package owner

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/health"
	"stayline/internal/server/router"
	"stayline/internal/sip"
)

func from(ip netip.Addr, transport sip.Transport) call.Message {
	return call.Message{Packet: sip.Packet{Flow: sip.Flow{Transport: transport, Local: netip.AddrPortFrom(ip, 5060)}}}
}

func TestACallIsHandedOverOnlyOnceEachHolderHasAnsweredForItsLastMessage(t *testing.T) {
	h := newTwoHolders()
	h.call.busy = true // It takes no step.
	var asked []peer.ToHolder
	h.SendPeer = func(_ ident.Incarnation, m peer.Message) {
		if m.ToHolder.Flush {
			asked = append(asked, *m.ToHolder)
		}
	}
	answer := func(question peer.ToHolder) {
		h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: question.Ticket}})
	}
	if !h.delivered(h.call) {
		t.Fatal("a call that has sent nothing waits")
	}
	h.send(h.call, from(first, sip.TLS))
	h.send(h.call, from(second, sip.UDP))
	h.delivered(h.call) // Another step asks nobody again.
	if h.delivered(h.call) || len(asked) != 2 || !asked[0].Delivered || asked[1].Delivered {
		t.Fatalf("at first it asks %+v", asked)
	}
	h.send(h.call, from(first, sip.TLS))
	answer(asked[0])
	if answer(asked[1]); h.delivered(h.call) {
		t.Fatal("an answer counts for a message that followed its question")
	}
	if answer(asked[len(asked)-1]); !h.delivered(h.call) {
		t.Error("it waits though all have answered")
	}
}

func TestAHolderIsAskedAgainUntilItsAddressIsGone(t *testing.T) {
	h := newTwoHolders()
	h.send(h.call, from(first, sip.TLS))
	h.call.busy = true
	h.Outages = health.NewOutages(h.Env, func(time.Time) {})
	for range 10 {
		if h.ticket = 0; h.delivered(h.call) || h.ticket == 0 {
			t.Fatal("a silent holder is not asked again")
		}
		h.clock.Advance(time.Second)
	}
	h.View.Addresses[first] = cluster.Address{IP: first, Holder: 2, Fixed: true, Home: "lost"}
	if !h.delivered(h.call) {
		t.Error("it waits for an address that is gone")
	}
}

func TestNothingIsWrittenToAConnectionThatAnHeirWouldNotAskAbout(t *testing.T) {
	var d delivery
	stored := cluster.CallSummary{Ends: []cluster.End{{Signal: first}}}
	if d.prepare([]call.Message{from(first, sip.TLS)}, &stored) {
		t.Error("a message for a stored end needs a save")
	}
	if !d.prepare([]call.Message{from(second, sip.TLS)}, &stored) {
		t.Error("a message from another address needs no save")
	}
	stored = d.list(cluster.CallSummary{Ends: []cluster.End{{Signal: second}}})
	if !slices.Equal(stored.Written, []netip.Addr{first}) || d.prepare([]call.Message{from(first, sip.TLS)}, &stored) {
		t.Errorf("once the first end has left, the summary has %v", stored.Written)
	}
}

func TestACallThatCannotBeHandedOverSoonHasItsAskerCome(t *testing.T) {
	h := newTwoHolders()
	h.send(h.call, from(first, sip.TLS))
	h.Outages = health.NewOutages(h.Env, func(time.Time) {})
	var summoned []peer.ToOwner
	h.Router = router.New(router.Config{Env: h.Env, Deliver: func(m peer.ToOwner) bool { summoned = append(summoned, m); return true }})
	h.call.busy, h.call.heir, h.call.yieldFor = true, 3, "pickup"
	for range 50 {
		if h.call.heir != 0 {
			h.delivered(h.call)
		}
		h.clock.Advance(10 * time.Millisecond)
	}
	if want := (peer.ToOwner{Call: "pickup", YieldTo: h.Self, Instead: true}); h.call.heir != 0 || len(summoned) != 1 || !reflect.DeepEqual(summoned[0], want) {
		t.Errorf("after half a second it is bound for server %d, and has sent %+v", h.call.heir, summoned)
	}
}

func TestAnHeirWritesToAnyConnectionOnlyUntilItsFirstSave(t *testing.T) {
	d, stored := delivery{anywhere: true}, cluster.CallSummary{}
	if d.prepare([]call.Message{from(first, sip.TLS)}, &stored) {
		t.Error("its first message needs a save")
	}
	if saving := d.list(stored); !slices.Equal(saving.Written, []netip.Addr{first}) {
		t.Errorf("its first save has %v", saving.Written)
	}
	if !d.prepare([]call.Message{from(second, sip.TLS)}, &stored) {
		t.Error("a message that follows that save needs none")
	}
}
