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

func TestRequestWaitsForTheHolderOfTheOneBeforeIt(t *testing.T) {
	for name, answers := range map[string]bool{"it answers": true, "it cannot be reached": false} {
		t.Run(name, func(t *testing.T) {
			clock, view := looptest.New(), parttest.View(3)
			first, second := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
			view.Addresses = map[netip.Addr]cluster.Address{first: {IP: first, Holder: 2}, second: {IP: second, Holder: 3}}
			env := parttest.Env(clock, view, 1, parttest.Dead)
			var sent []string
			var ticket uint64
			env.SendPeer = func(to ident.Incarnation, m peer.Message) {
				if m.ToHolder.Send != nil {
					sent = append(sent, string(m.ToHolder.Send.Data))
				} else if to == 2 {
					ticket = m.ToHolder.Ticket
				}
			}
			orders := holder.NewOrders(holder.OrdersConfig{Env: env, Addresses: &holder.Addresses{}, Mover: &holder.Mover{}})
			o, c := New(Config{Env: env, Orders: orders}), &hosted{id: "call"}
			o.calls[c.id] = c
			request := func(text string, leg call.LegID, from netip.Addr) {
				o.sendToEnd(c, call.Message{Packet: sip.Packet{Flow: sip.Flow{Local: netip.AddrPortFrom(from, 5060)}, Data: []byte(text)}, Leg: leg, Repeated: leg != 0})
			}
			request("older", 1, first)
			request("newer", 1, second)
			request("copy", 1, second)
			request("stray", 0, first)
			request("other", 2, second)
			if clock.Advance(500 * time.Millisecond); fmt.Sprint(sent) != "[older other]" {
				t.Fatalf("before the first holder has answered, %v are sent", sent)
			}
			if answers {
				o.Deliver(peer.ToOwner{Call: c.id, Answer: &peer.Answer{Ticket: ticket}})
			} else {
				clock.Advance(flushTime)
			}
			if fmt.Sprint(sent) != "[older other newer copy stray]" {
				t.Errorf("in the end, %v are sent", sent)
			}
		})
	}
}
