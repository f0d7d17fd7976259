package owner

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
)

// flushTime is how long a request waits for an earlier one's holder. The link to that may be the reason for the new way.
const flushTime = time.Second

// lane keeps one end's requests in order. Orders to one holder keep theirs, so a request for another holder waits until
// the last has said that it has sent all that it was given.
type lane struct {
	leg     call.LegID
	ip      netip.Addr // Of the last request.
	ticket  uint64     // Of the Flush that has no answer yet, else 0.
	waiting []call.Message
	timeout loop.Timer
}

func (l *lane) waits() bool { return l.ticket != 0 }

func (c *hosted) findLane(match func(*lane) bool) *lane {
	if i := slices.IndexFunc(c.lanes, match); i >= 0 {
		return c.lanes[i]
	}
	return nil
}

func (o *Owner) sendInOrder(c *hosted, message call.Message) {
	if l := c.findLane((*lane).waits); l != nil && message.Leg == 0 { // It may end the dialog of a leg that has just gone.
		l.waiting = append(l.waiting, message)
		return
	}
	if !message.Repeated {
		o.send(c, message)
		return
	}
	ip := message.Flow.Local.Addr()
	l := c.findLane(func(l *lane) bool { return l.leg == message.Leg })
	if l == nil {
		l = &lane{leg: message.Leg, ip: ip}
		c.lanes = append(c.lanes, l)
	}
	switch last := o.View.Addresses[l.ip].Holder; {
	case l.waits():
		l.waiting = append(l.waiting, message)
	case last != o.View.Addresses[ip].Holder && o.View.Live(last) && o.View.Reachable(l.ip):
		o.tickets++
		l.ticket, l.waiting = o.tickets, []call.Message{message}
		l.timeout.Start(o.Loop, flushTime, func() { o.flushed(c, l) })
		o.Orders.Submit(o.order(c, l.ip, peer.ToHolder{Flush: true, Ticket: l.ticket}))
	default:
		l.ip = ip
		o.send(c, message)
	}
}

func (o *Owner) flushed(c *hosted, l *lane) {
	if !o.runs(c) {
		return
	}
	waiting := l.waiting
	l.timeout.Stop()
	l.ip, l.ticket, l.waiting = waiting[0].Flow.Local.Addr(), 0, nil
	for _, message := range waiting {
		o.sendInOrder(c, message)
	}
	o.handOverSoon(c)
}

func (o *Owner) send(c *hosted, message call.Message) {
	packet := message.Packet
	packet.Call = c.id
	if o.Trace != nil {
		o.Trace(c.id, max(c.epoch, 1), o.Now(), packet.Flow, true, packet.Data)
	}
	o.Orders.Submit(o.order(c, packet.Flow.Local.Addr(), peer.ToHolder{Send: &packet, Repeated: message.Repeated}))
}
