package owner

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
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
		if m.ToHolder.Send != nil {
			h.sent = append(h.sent, string(m.ToHolder.Send.Data))
		} else if to == 2 {
			h.ticket = m.ToHolder.Ticket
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
