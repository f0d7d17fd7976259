package sim

import (
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
)

// link is a connection between two servers. It keeps order, and the kernel goes on with what it has been
// given for as long as the sender's gate lets it.
type link struct {
	from, to *incarnation
	queue    [][]byte
	stuck    time.Duration // How long it has delivered nothing.
}

func (in *incarnation) sendPeer(to ident.Incarnation, message peer.Message) {
	data := codec.Encode(message)
	copying := message.Copy != nil || message.Copied != nil || message.Withdraw != nil // It goes on without calls, too.
	in.act(!copying && message.Lamps == nil && (message.ToOwner == nil || message.ToOwner.Report == nil), func() {
		receiver := in.world.incarnations[to]
		if receiver == nil || !in.open() {
			return
		}
		in.world.judge.acted(in)
		if in.links[to] == nil {
			in.links[to] = &link{from: in, to: receiver}
		}
		l := in.links[to]
		if l.queue = append(l.queue, data); len(l.queue) == 1 {
			l.transmit()
		}
	})
}

func (l *link) transmit() {
	w := l.from.world
	switch {
	case l.to.loop.ended || l.from.loop.ended && !l.from.open():
	case !l.from.open() || !l.from.node.reaches(l.to.node) || l.from.node.noSignallingTo[l.to.node] != 0:
		l.stuck += retransmit
		w.after(retransmit, l.transmit)
	case l.stuck > stuckTime:
		l.queue, l.stuck = nil, 0
		l.from.loop.Post(func() { l.from.server.Gap(l.to.self.Incarnation) })
	default:
		l.stuck = 0
		sent := len(l.queue)
		w.after(w.delay(lateCommit), func() {
			arrived := l.queue[:sent]
			w.after(max(l.from.node.lagUntil-w.now, l.from.node.way(l.to.node)), func() { l.deliver(arrived) })
			if l.queue = l.queue[sent:]; len(l.queue) > 0 {
				l.transmit()
			}
		})
	}
}

func (l *link) deliver(messages [][]byte) {
	for _, data := range messages {
		message, to := decode[peer.Message](data), l.to
		post := to.loop.Post
		if message.Urgent() {
			post = to.loop.Hurry
		}
		post(func() {
			if message.Lamps != nil {
				to.lamps.FromPeer(l.from.self.Incarnation, *message.Lamps)
				return
			}
			if message.ToHolder != nil {
				to.obeying = message.ToHolder.Owner
			}
			to.server.FromPeer(l.from.self.Incarnation, message)
			to.obeying = 0
		})
	}
}
