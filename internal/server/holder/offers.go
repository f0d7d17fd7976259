package holder

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

// An INVITE without an offer gets ours in the 200, and the call's audio then waits for the answer in the ACK. A move would hold
// that ACK up for as long as it takes the end to send it again. So an address leaves only while no such ACK is due, and
// once it is leaving, such a 200 waits for the heir.

// ackTime is how long an ACK counts as due. The distance to the backups of a connection adds to it.
const ackTime = 500 * time.Millisecond

type callAt struct {
	id ident.CallID
	ip netip.Addr
}

func callOf(packet *sip.Packet) callAt {
	return callAt{cmp.Or(packet.Tagged, packet.Call), packet.Flow.Local.Addr()}
}

// lateOffer is an INVITE that had no offer, until its ACK. offeredAt is when its 200 was first sent.
type lateOffer struct{ askedAt, offeredAt time.Time }

func (m *Mover) noteRequest(id ident.CallID, flow sip.Flow, request *sipgo.Request) {
	key := callAt{id, flow.Local.Addr()}
	switch offer, known := m.lateOffers[key]; {
	case request.IsInvite() && len(request.Body()) == 0 && !known:
		m.lateOffers[key] = lateOffer{askedAt: m.Now()}
	case request.IsAck() && (len(request.Body()) > 0 || offer.offeredAt.IsZero()):
		delete(m.lateOffers, key)
	}
}

// makesOffer reports whether the packet is the 200 of an INVITE that had no offer.
func (m *Mover) makesOffer(packet *sip.Packet) bool {
	_, late := m.lateOffers[callOf(packet)]
	return late && bytes.HasPrefix(packet.Data, []byte("SIP/2.0 200 ")) && bytes.Contains(packet.Data, []byte(" INVITE\r\n"))
}

func (m *Mover) noteOffer(packet *sip.Packet) {
	if key := callOf(packet); m.makesOffer(packet) && m.lateOffers[key].offeredAt.IsZero() {
		m.lateOffers[key] = lateOffer{m.lateOffers[key].askedAt, m.Now()}
	}
}

// awaitsAnswer reports whether an ACK is due at the address, on which a call's audio depends.
func (m *Mover) awaitsAnswer(ip netip.Addr) bool {
	for key, offer := range m.lateOffers {
		if key.ip == ip && m.Now().Sub(offer.offeredAt) < m.Allow(ackTime, 2) {
			return true
		}
	}
	return false
}
