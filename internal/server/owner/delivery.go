package owner

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
)

// A holder that still has a message gives no answer, and is asked again.
const firstAskAgain, lastAskAgain = 20 * time.Millisecond, 640 * time.Millisecond

// joinPatience is the wait between questions at which a transfer or a pickup stops waiting for their answer.
const joinPatience = 160 * time.Millisecond

// delivery holds the rule that no message of this owner's reaches an end once the call has another. The holders of all
// addresses to which it has written must say that they have nothing left. An owner that hands the call over asks them
// itself, and runs the call until they have answered. For one that is lost, package takeover asks those of the stored summary.
type delivery struct {
	written []writtenAddress
	// anywhere says that an heir would ask every holder. It lasts from a claim until the first save is made.
	anywhere bool
	askAgain loop.Timer
	askAfter time.Duration
}

type writtenAddress struct {
	ip          netip.Addr
	connected   bool   // One of the messages was for a connection.
	undelivered bool   // Its holder may have a message.
	ticket      uint64 // Of the question that followed the last message; 0 if none has.
}

func (d *delivery) at(ip netip.Addr) *writtenAddress {
	i := slices.IndexFunc(d.written, func(w writtenAddress) bool { return w.ip == ip })
	if i < 0 {
		i, d.written = len(d.written), append(d.written, writtenAddress{ip: ip})
	}
	return &d.written[i]
}

// prepare comes before a step's save. It reports whether a message is for a connection of which an heir would not know.
func (d *delivery) prepare(messages []call.Message, stored *cluster.CallSummary) (unlisted bool) {
	for _, m := range messages {
		ip := d.at(m.Flow.Local.Addr()).ip
		unlisted = unlisted || m.Flow.Transport.Reliable() && !stored.Signals(ip) && !slices.Contains(stored.Written, ip)
	}
	return unlisted && !d.anywhere
}

// list completes a summary that is to be stored.
func (d *delivery) list(summary cluster.CallSummary) cluster.CallSummary {
	d.anywhere = false
	for _, w := range d.written {
		if !summary.Signals(w.ip) {
			summary.Written = append(summary.Written, w.ip)
		}
	}
	return summary
}

func (d *delivery) sent(message call.Message) {
	w := d.at(message.Flow.Local.Addr())
	w.connected, w.undelivered, w.ticket = w.connected || message.Flow.Transport.Reliable(), true, 0
}

// answered reports whether the ticket was one of its own.
func (d *delivery) answered(ticket uint64) bool {
	i := slices.IndexFunc(d.written, func(w writtenAddress) bool { return w.ticket == ticket && ticket != 0 })
	if i >= 0 {
		d.written[i].undelivered = false
	}
	return i >= 0
}

// delivered reports whether the call may be handed over, and otherwise sees to it that it will be run again.
func (o *Owner) delivered(c *hosted) bool {
	d := &c.delivery
	again := !d.askAgain.Running()
	for i := range d.written {
		w := &d.written[i]
		if !o.awaits(*w) || w.ticket != 0 && !again {
			continue
		}
		if w.ticket == 0 {
			o.tickets++
			w.ticket = o.tickets
		}
		o.Orders.Submit(o.order(c, w.ip, peer.ToHolder{Flush: true, Delivered: w.connected, Ticket: w.ticket}))
	}
	if !slices.ContainsFunc(d.written, o.awaits) {
		return true
	}
	if again {
		d.askAfter = min(max(2*d.askAfter, o.Allow(firstAskAgain, 1)), lastAskAgain)
		d.askAgain.Start(o.Loop, d.askAfter, func() {
			if d.askAfter >= o.Allow(joinPatience, 4) {
				o.summonAsker(c)
			}
			o.run(c)
		})
	}
	return false
}

// AwaitsEnds reports whether the server runs calls, and each has long waited for its messages to be delivered. That can last
// until an end's connection is given up.
func (o *Owner) AwaitsEnds() bool {
	for _, c := range o.calls {
		if c.delivery.askAfter < lastAskAgain || !slices.ContainsFunc(c.delivery.written, o.awaits) {
			return false
		}
	}
	return len(o.calls) > 0
}

// awaits leaves out an address that is gone, and one whose holder only another owner can reach.
func (o *Owner) awaits(w writtenAddress) bool {
	return w.undelivered && o.View.Reachable(w.ip) && !o.View.Blocked(o.Self, o.View.Addresses[w.ip].Holder)
}
