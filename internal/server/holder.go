package server

import (
	"errors"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/sip"
)

const (
	maxParked = 1 << 16
	parkTime  = 2 * time.Second
)

// relaying is the work that a holder does for owners, itself included.
type relaying struct {
	// parked orders wait, oldest first, for an address that is between holders. When it is full, new ones are dropped.
	parked []parkedOrder
}

type parkedOrder struct {
	order peer.ToHolder
	until time.Time
}

// toHolder carries out an order, passes it to the address's holder, or keeps it until there is one.
func (s *Server) toHolder(order peer.ToHolder) {
	if s.dispatch(order) {
		return
	}
	if len(s.parked) >= maxParked {
		dropped.WithLabelValues("holder").Inc()
		return
	}
	s.parked = append(s.parked, parkedOrder{order, s.now().Add(parkTime)})
}

func (s *Server) retryParked() {
	waiting := s.parked
	s.parked = nil
	for _, parked := range waiting {
		switch {
		case s.now().After(parked.until):
			dropped.WithLabelValues("holder").Inc()
		case parked.order.Install != nil && parked.order.Epoch < s.epochOf(parked.order.Call): // The call has been claimed since.
		case !s.dispatch(parked.order):
			s.parked = append(s.parked, parked)
		}
	}
}

// dispatch returns false if the order has to wait.
func (s *Server) dispatch(order peer.ToHolder) bool {
	address := s.view.Addresses[order.IP]
	switch {
	case order.Repeated && order.Owner != s.self && address.Epoch > order.AddressEpoch:
		// Passed on, it could follow a later request that went straight to the new holder.
	case s.awaitsHeir(order):
		return false
	case s.holds(order.IP):
		s.obey(order)
	case order.Send != nil && address.Fixed && address.Epoch >= order.AddressEpoch && !s.view.Reachable(order.IP):
		// The call is about to leave the address. If that came back, the message would follow newer ones.
		dropped.WithLabelValues("holder").Inc()
	case address.Epoch < order.AddressEpoch || address.Holder == s.self || !s.view.Live(address.Holder):
		return false
	case order.Owner == s.self || order.Send != nil || order.Allocate != nil:
		// Another owner's Install or Remove is not passed on: it could overtake a newer one.
		order.AddressEpoch = address.Epoch
		s.cfg.SendPeer(address.Holder, peer.Message{ToHolder: &order})
	}
	return true
}

func (s *Server) obey(order peer.ToHolder) {
	if !s.accepts(order) {
		return
	}
	switch {
	case order.Send != nil:
		s.noteSent(*order.Send)
		s.cfg.SendSIP(*order.Send)
	case order.Remove != nil:
		s.cfg.Relay.Remove(*order.Remove, order.Call, order.Epoch)
	case order.Ask != nil:
		s.cfg.Relay.Ask(*order.Ask)
	case order.Install != nil:
		err := s.cfg.Relay.Install(*order.Install)
		if order.Ticket != 0 && !errors.Is(err, media.ErrStale) {
			s.answer(order, order.Install.Anchor, err)
		}
	case order.Allocate != nil:
		anchor, err := s.allocate(order.IP)
		s.answer(order, anchor, err)
	}
}

// accepts is the fence between servers: the one place where an order's incarnation and epoch are checked.
func (s *Server) accepts(order peer.ToHolder) bool {
	switch {
	case s.view.Fenced(order.Owner):
		staleRefused.WithLabelValues("fenced").Inc()
		return false
	case order.Call == "" || order.Epoch == ident.MaxEpoch && order.Remove != nil: // No call, or one that is gone.
		return true
	case order.Epoch < s.epochOf(order.Call) && order.Remove == nil: // The relay checks a removal against the anchor's own epoch.
		staleRefused.WithLabelValues("epoch").Inc()
		return false
	}
	if order.Epoch > 0 {
		s.learnOwner(order.Call, order.Owner, order.Epoch)
	}
	return true
}

func (s *Server) allocate(near netip.Addr) (anchor netip.AddrPort, err error) {
	err = media.ErrFull
	for _, ip := range s.usableAddresses(near) {
		if anchor, err = s.cfg.Relay.Allocate(ip); err == nil {
			break
		}
	}
	return anchor, err
}

func (s *Server) answer(order peer.ToHolder, anchor netip.AddrPort, err error) {
	answer := peer.Answer{Ticket: order.Ticket, Anchor: anchor}
	if err != nil {
		answer.Refusal = err.Error()
	}
	s.tell(order.Owner, peer.ToOwner{Call: order.Call, Answer: &answer})
}

// Report passes an anchor's report to the call's owner. An anchor that still names a lost one, after all its calls
// have been claimed, may be unknown to the heir, which then removes it.
func (s *Server) Report(report media.Report) {
	message := peer.ToOwner{Call: report.Call, Report: &report}
	switch _, listed := s.view.Servers[report.Owner]; {
	case s.view.Live(report.Owner):
		s.tell(report.Owner, message)
	case s.view.Fenced(report.Owner) && !listed:
		s.toOwner(message)
	}
}

// FlowFailed tells a call that one of its messages found no connection.
func (s *Server) FlowFailed(packet sip.Packet) {
	if packet.Call != "" {
		s.toOwner(peer.ToOwner{Call: packet.Call, FlowFailed: &packet.Flow})
	}
}

func (s *Server) tell(owner ident.Incarnation, message peer.ToOwner) {
	if owner == s.self {
		s.toOwner(message)
		return
	}
	if message.SIP != nil {
		message.SIP.Text()
		aged := *message.SIP
		aged.Age, message.SIP = s.now().Sub(aged.At), &aged
	}
	if message.SIP != nil && message.Hops == 0 {
		s.keepForReplay(message, owner)
	}
	message.Hops++
	s.cfg.SendPeer(owner, peer.Message{ToOwner: &message})
}

// reply sends a response that belongs to no call.
func (s *Server) reply(packet sip.Packet) {
	s.toHolder(peer.ToHolder{Owner: s.self, IP: packet.Flow.Local.Addr(), Send: &packet})
}
