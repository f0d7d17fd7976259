package owner

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
)

// flushTime is how long a request waits for an earlier one's holder. The link to that may be the reason for the new way.
const flushTime = time.Second

// lane keeps one end's requests in order. Orders to one holder keep theirs, so a request for another holder waits until
// the last has said that it has sent all that it was given.
type lane struct {
	leg call.LegID
	// ip is that of the last request, and unset once its holder has answered a Flush.
	ip netip.Addr
	// unanswered is that request, until a response shows that it has left.
	unanswered []byte
	ticket     uint64            // Of the Flush that has no answer yet, else 0.
	asked      ident.Incarnation // For that.
	waiting    []func()
	timeout    loop.Timer
}

func (l *lane) waits() bool { return l.ticket != 0 }

// outdatedBy reports whether a response has a newer description than an INVITE that may not have left yet (RFC 3264 §8).
func (l *lane) outdatedBy(response call.Message) bool {
	return bytes.HasPrefix(l.unanswered, []byte("INVITE ")) && bytes.HasPrefix(response.Data, []byte("SIP/2.0 200")) &&
		!bytes.HasSuffix(response.Data, []byte("\r\n\r\n"))
}

func (c *hosted) findLane(match func(*lane) bool) *lane {
	if i := slices.IndexFunc(c.lanes, match); i >= 0 {
		return c.lanes[i]
	}
	return nil
}

// noteResponse finds its request by the branch.
func (c *hosted) noteResponse(res *sipgo.Response) {
	branch := append(make([]byte, 0, 128), res.Via().Params.GetOr("branch", "")...)
	for _, l := range c.lanes {
		if bytes.Contains(l.unanswered, branch) {
			l.unanswered = nil
		}
	}
}

// mayTrail reports whether the lane's last request may leave after one that is now sent from the address.
func (o *Owner) mayTrail(c *hosted, l *lane, ip netip.Addr) bool {
	last := o.View.Addresses[l.ip].Holder
	return l.waits() || last != o.View.Addresses[ip].Holder && o.View.Live(last) && o.viewFor(c).Reachable(l.ip)
}

func (o *Owner) sendInOrder(c *hosted, message call.Message) {
	ip := message.Flow.Local.Addr()
	// The answer to a stray message may end the dialog of any leg that has gone.
	ahead := c.findLane(func(l *lane) bool {
		return (l.leg == message.Leg && (message.Repeated || l.outdatedBy(message)) || message.Leg == 0 && (l.waits() || l.unanswered != nil)) && o.mayTrail(c, l, ip)
	})
	if ahead != nil {
		waiting := message // Only this copy is on the heap.
		o.afterFlush(c, ahead, func() { o.sendInOrder(c, waiting) })
		return
	}
	if message.Repeated {
		l := c.findLane(func(l *lane) bool { return l.leg == message.Leg })
		if l == nil {
			l = &lane{leg: message.Leg}
			c.lanes = append(c.lanes, l)
		}
		l.ip, l.unanswered = ip, message.Data
	}
	o.send(c, message)
}

// afterRequests runs then once no request of a call that is over can still be on its way to a holder. When the call has
// left the store, any server may answer a stray 200 with a BYE.
func (o *Owner) afterRequests(c *hosted, then func()) {
	ahead := o.laneAhead(c)
	if ahead == nil {
		then()
		return
	}
	o.afterFlush(c, ahead, func() { o.afterRequests(c, then) })
}

func (o *Owner) laneAhead(c *hosted) *lane {
	return c.findLane(func(l *lane) bool { return l.waits() || l.unanswered != nil && o.mayTrail(c, l, netip.Addr{}) })
}

func (o *Owner) afterFlush(c *hosted, l *lane, then func()) {
	if l.waiting = append(l.waiting, then); l.waits() {
		return
	}
	o.tickets++
	l.ticket, l.asked = o.tickets, o.View.Addresses[l.ip].Holder
	l.timeout.Start(o.Loop, flushTime, func() { o.flushed(c, l) })
	o.Orders.Submit(o.order(c, l.ip, peer.ToHolder{Flush: true, Ticket: l.ticket}))
}

func (o *Owner) awaitsTheLost(l *lane) bool { return l.waits() && !o.View.Live(l.asked) }

// stopAwaitingTheLost ends the waits for holders that will send nothing more.
func (o *Owner) stopAwaitingTheLost(c *hosted) {
	for _, l := range c.lanes {
		if o.awaitsTheLost(l) {
			l.timeout.Start(o.Loop, 0, func() { o.flushed(c, l) })
		}
	}
}

func (o *Owner) flushed(c *hosted, l *lane) {
	if !o.runs(c) {
		return
	}
	waiting := l.waiting
	l.timeout.Stop()
	l.ip, l.unanswered, l.ticket, l.waiting = netip.Addr{}, nil, 0, nil
	for _, then := range waiting {
		then()
	}
	if o.handOverSoon(c); c.joining != nil || o.joins[c.id] != nil {
		o.Loop.Post(func() { o.run(c) })
	}
}

// signReply names the owner's epoch in a response or an ACK. Any other message has it in its CSeq.
func signReply(data []byte, epoch ident.Epoch) []byte {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if epoch == 0 || end < 0 || !bytes.HasPrefix(data, []byte("SIP/2.0 ")) && !bytes.HasPrefix(data, []byte("ACK ")) {
		return data
	}
	return slices.Concat(data[:end], sip.AppendNumber(make([]byte, 0, 32), "\r\nOwner-Epoch: ", epoch), data[end:])
}

func (o *Owner) send(c *hosted, message call.Message) {
	packet := message.Packet
	if packet.Call = c.id; packet.Tagged == c.id {
		packet.Tagged, packet.Data = "", signReply(packet.Data, c.epoch)
	}
	if o.Trace != nil {
		o.Trace(c.id, max(c.epoch, 1), o.Now(), packet.Flow, true, packet.Data)
	}
	c.delivery.sent(message)
	o.Orders.Submit(o.order(c, packet.Flow.Local.Addr(), peer.ToHolder{Send: &packet, Repeated: message.Repeated}))
}
