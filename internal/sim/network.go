package sim

import (
	"bytes"
	"fmt"
	"net/netip"
	"time"

	"stayline/internal/sip"
)

// datagram is one that entered the network.
type datagram struct {
	at   time.Duration
	data []byte
	from *party // Nil for the cluster's.
	// lost is also set for one that went to a fixed address which was out of service, if it is a REFER, of which nobody
	// can then learn, or if the address was not yet home from an outage.
	lost bool
	// unserved says that it came while its address was between two holders.
	unserved bool
}

// cross takes a datagram between a party and the cluster, in either direction.
func (s *street) cross(p *party, data []byte, direction string, at netip.AddrPort, deliver func()) *datagram {
	w := s.world
	lost := w.mishap(0.04) && !s.lost[string(data)] || s.dropped != "" && bytes.HasPrefix(data, []byte(s.dropped))
	s.trace(p, data, direction, at, lost)
	d := &datagram{at: w.now, data: data, lost: lost}
	if s.datagrams = append(s.datagrams, d); lost {
		s.lost[string(data)] = true
		return d
	}
	if s.detain != nil && s.detain(data, deliver) {
		return d
	}
	w.after(p.rtt/2+w.delay(100*time.Millisecond), deliver)
	if w.mishap(0.02) {
		w.after(w.between(p.rtt, time.Second), deliver)
	}
	return d
}

func (s *street) trace(p *party, data []byte, direction string, at netip.AddrPort, lost bool) {
	w := s.world
	fmt.Fprint(w.digest, w.now, len(data))
	if w.trace != nil {
		w.note("%s@%s %s %v lost=%v %s", p.User, p.Domain, direction, at.Addr(), lost, summary(data))
	}
}

func summary(data []byte) (text string) {
	for i, line := range bytes.Split(data, []byte("\r\n")) {
		for _, start := range []string{"CSeq", "Call-ID", "o=", "c=", "m=", "a=sendonly", "a=recvonly", "SIP/2.0 "} {
			if i == 0 || bytes.HasPrefix(line, []byte(start)) {
				text += " | " + string(line)
				break
			}
		}
	}
	return text
}

// carry takes a server's packet to its endpoint.
func (s *street) carry(packet sip.Packet) {
	p, from := s.parties[packet.Flow.Remote], packet.Flow.Local
	if p == nil {
		s.world.fail("a message went to %v, where nobody is", packet.Flow.Remote)
		return
	}
	s.cross(p, packet.Data, "<-", from, func() { p.take(packet.Data, from, p) })
}
