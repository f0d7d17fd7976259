package holder

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip"
)

func TestADrainWaitsItsWholeTimeForOneCallThatItWouldDrop(t *testing.T) {
	for name, pin := range map[string]func(*mover){
		"a fixed address": func(m *mover) {
			m.View.Addresses[m.ip] = cluster.Address{IP: m.ip, Holder: leaver, Epoch: 1, Fixed: true}
		},
		"heirs on another subnet": func(m *mover) {
			for _, inc := range []ident.Incarnation{firstHeir, secondHeir} {
				m.View.Servers[inc] = cluster.Server{Incarnation: inc, Name: "far", Segments: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}}
			}
		},
	} {
		m := newMover()
		pin(m)
		m.NoteInvite("ringing", sip.Flow{Local: netip.AddrPortFrom(m.ip, 5060)}, true)
		began := m.Now()
		for !m.Lull(m.ip) && m.Now().Sub(began) < time.Minute {
			m.loop.Advance(time.Second)
		}
		if waited := m.Now().Sub(began); waited != longestWait+time.Second {
			t.Errorf("with %s it waited for %v", name, waited)
		}
	}
}

func TestAMoveThatDropsNoCallWaitsForNone(t *testing.T) {
	m := newMover()
	if m.NoteInvite("ringing", sip.Flow{Local: netip.AddrPortFrom(m.ip, 5060)}, true); !m.Lull(m.ip) {
		t.Error("it waits")
	}
}

func TestAFixedAddressStaysForTheReinviteOfACallThatHasJustBeenAnswered(t *testing.T) {
	m := newMover()
	m.View.Addresses[m.ip] = cluster.Address{IP: m.ip, Holder: leaver, Epoch: 1, Fixed: true}
	for _, open := range []bool{true, false} {
		if m.NoteInvite("ringing", sip.Flow{Local: netip.AddrPortFrom(m.ip, 5060)}, open); m.Lull(m.ip) {
			t.Errorf("it leaves at once, with the INVITE open: %t", open)
		}
	}
	if m.loop.Advance(moveOffTime); !m.Lull(m.ip) {
		t.Error("it stays on")
	}
}
