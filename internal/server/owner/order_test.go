package owner

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/nettest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/callstore"
	"stayline/internal/server/holder"
	"stayline/internal/server/part/parttest"
	"stayline/internal/sip"
)

// twoHolders is an owner of one call, whose ends are at servers 2 and 3.
type twoHolders struct {
	*Owner
	clock  *looptest.Loop
	call   *hosted
	sent   []string
	ticket uint64 // Of the last Flush for server 2.
}

var first, second = netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")

func newTwoHolders() *twoHolders {
	h, view := &twoHolders{clock: looptest.New(), call: &hosted{id: "call"}}, parttest.View(3)
	view.Addresses = map[netip.Addr]cluster.Address{first: {IP: first, Holder: 2}, second: {IP: second, Holder: 3}}
	env := parttest.Env(h.clock, view, 1, parttest.Dead)
	env.SendPeer = func(to ident.Incarnation, m peer.Message) {
		switch {
		case m.ToHolder.Send != nil:
			h.sent = append(h.sent, string(m.ToHolder.Send.Data))
		case to == 2:
			h.ticket = m.ToHolder.Ticket
		default: // Server 3 answers at once.
			h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: m.ToHolder.Ticket}})
		}
	}
	h.Owner = New(Config{Env: env, Orders: holder.NewOrders(holder.OrdersConfig{Env: env, Addresses: &holder.Addresses{}, Mover: &holder.Mover{}})})
	h.calls[h.call.id] = h.call
	return h
}

func (h *twoHolders) request(text string, leg call.LegID, from netip.Addr) {
	packet := sip.Packet{Flow: sip.Flow{Local: netip.AddrPortFrom(from, 5060)}, Data: []byte(text)}
	h.sendToEnd(h.call, call.Message{Packet: packet, Leg: leg, Repeated: leg != 0})
}

func TestResponsesAndAcksNameTheirOwnersEpoch(t *testing.T) {
	for line, header := range map[string]string{"SIP/2.0 200 OK": "\r\nOwner-Epoch: 3", "ACK sip:a SIP/2.0": "\r\nOwner-Epoch: 3", "BYE sip:a SIP/2.0": ""} {
		h := newTwoHolders()
		h.call.epoch = 3
		packet := sip.Packet{Flow: sip.Flow{Local: netip.AddrPortFrom(first, 5060)}, Data: []byte(line + "\r\n\r\nbody\r\n\r\n"), Tagged: h.call.id}
		if h.send(h.call, call.Message{Packet: packet}); h.sent[0] != line+header+"\r\n\r\nbody\r\n\r\n" {
			t.Errorf("it sends %q", h.sent)
		}
	}
}

func TestRequestWaitsForTheHolderOfTheOneBeforeIt(t *testing.T) {
	for name, answers := range map[string]bool{"it answers": true, "it cannot be reached": false} {
		t.Run(name, func(t *testing.T) {
			h := newTwoHolders()
			h.request("older", 1, first)
			h.request("newer", 1, second)
			h.request("copy", 1, second)
			h.request("stray", 0, first)
			h.request("other", 2, second)
			if h.clock.Advance(500 * time.Millisecond); fmt.Sprint(h.sent) != "[older other]" {
				t.Fatalf("before the first holder has answered, %v are sent", h.sent)
			}
			if answers {
				h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: h.ticket}})
			} else {
				h.clock.Advance(flushTime)
			}
			if fmt.Sprint(h.sent) != "[older other newer copy stray]" {
				t.Errorf("in the end, %v are sent", h.sent)
			}
		})
	}
}

func TestStrayByeWaitsForTheHolderOfTheLastProbe(t *testing.T) {
	h := newTwoHolders()
	h.request("OPTIONS", 1, first)
	if h.request("BYE", 0, second); len(h.sent) != 1 {
		t.Errorf("before the first holder has answered, %v are sent", h.sent)
	}
	h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: h.ticket}})
	if fmt.Sprint(h.sent) != "[OPTIONS BYE]" {
		t.Errorf("in the end, %v are sent", h.sent)
	}
}

// countedSaves is a store that answers nothing.
type countedSaves struct {
	Store
	saves int
}

func (s *countedSaves) Save([]callstore.Write, func([]callstore.Saved, error)) { s.saves++ }

func TestCallLeavesTheStoreOnlyAfterItsLastRequest(t *testing.T) {
	const via = "Via: SIP/2.0/UDP 192.0.2.2;branch=z9hG4bK1\r\n"
	for name, left := range map[string]func(*twoHolders){
		"its holder answers":           func(h *twoHolders) { h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: h.ticket}}) },
		"its holder cannot be reached": func(h *twoHolders) { h.clock.Advance(flushTime) },
		"its end has responded":        nil,
	} {
		t.Run(name, func(t *testing.T) {
			h, store := newTwoHolders(), &countedSaves{}
			h.Store = store
			h.request("OPTIONS sip:end SIP/2.0\r\n"+via, 1, first)
			if left == nil {
				res, err := sipgo.ParseMessage([]byte("SIP/2.0 200 OK\r\n" + via + "Content-Length: 0\r\n\r\n"))
				nettest.Must(t, err)
				h.call.noteResponse(res.(*sipgo.Response))
			}
			if h.apply(step{call: h.call, saves: true, effects: call.Effects{Done: true}}); left != nil {
				if store.saves != 0 {
					t.Error("the call was removed while its probe was on the way")
				}
				left(h)
			}
			if store.saves != 1 {
				t.Errorf("the call was removed %d times", store.saves)
			}
		})
	}
}

func TestAnswerWithADescriptionWaitsForTheHolderOfAnOlderInvite(t *testing.T) {
	h := newTwoHolders()
	h.request("INVITE ", 1, first)
	for _, data := range []string{"SIP/2.0 200 OK\r\n\r\nv=0\r\n", "SIP/2.0 200 OK\r\n\r\n"} {
		h.sendInOrder(h.call, call.Message{Packet: sip.Packet{Flow: sip.Flow{Local: netip.AddrPortFrom(second, 5060)}, Data: []byte(data)}, Leg: 1})
	}
	if len(h.sent) != 2 || strings.Contains(h.sent[1], "v=0") {
		t.Fatalf("before the first holder has answered, %q are sent", h.sent)
	}
	if h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: h.ticket}}); len(h.sent) != 3 {
		t.Errorf("in the end, %q are sent", h.sent)
	}
}

func TestRequestStopsWaitingForAHolderThatIsFenced(t *testing.T) {
	h := newTwoHolders()
	h.request("older", 1, first)
	h.request("newer", 1, second)
	before, after := h.View, parttest.View(3)
	after.Servers[2] = cluster.Server{Incarnation: 2, Fenced: true}
	after.Addresses = map[netip.Addr]cluster.Address{first: {IP: first, Holder: 3, Epoch: 1}, second: before.Addresses[second]}
	h.SetView(after)
	h.Repair(before)
	if h.clock.Advance(time.Millisecond); fmt.Sprint(h.sent) != "[older newer]" {
		t.Errorf("%v are sent", h.sent)
	}
}
