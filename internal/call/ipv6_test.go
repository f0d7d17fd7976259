package call_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"stayline/internal/sip"
)

func twin(at netip.AddrPort) netip.AddrPort {
	b := at.Addr().As4()
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 12: b[0], b[1], b[2], b[3]}), at.Port())
}

// home6 returns home's twin, if the cluster has it.
func (w *world) home6() netip.AddrPort {
	if _, known := w.view.Addresses[twin(w.home).Addr()]; known {
		return twin(w.home)
	}
	return w.home
}

// useIPv6 gives each server a twin of its address, and moves the ends to those.
func (w *world) useIPv6(ends ...*end) {
	for server := 1; server <= 3; server++ {
		other := w.view.Addresses[address(server).Addr()]
		other.IP = twin(address(server)).Addr()
		w.view.Addresses[other.IP] = other
	}
	for _, e := range ends {
		if e.Flow.Local, e.Flow.Remote = twin(e.Flow.Local), twin(e.Flow.Remote); e.flows != nil {
			e.flows = []sip.Flow{e.Flow}
		}
	}
}

func TestEachEndKeepsToItsFamilyThroughACrash(t *testing.T) {
	script := func(w *world) {
		mobile, desk := w.phone("100"), w.phone("101")
		w.useIPv6(mobile)
		a, b := w.connect(mobile, "101", desk)
		w.steadily("audio in each end's family", func() bool {
			return w.hears(a, b) && w.hears(b, a) && strings.Contains(a.Server.Text, "c=IN IP6 2001:db8:") && b.Server.Anchor.Addr().Is4()
		})
	}
	for at := range play(t, none, -1, script).steps {
		play(t, crashSaved, at, script)
		play(t, crashUnsaved, at, script)
	}
}

func TestAnAnswerHasTheFamilyOfItsOfferOrTheCallEnds(t *testing.T) {
	for _, hasIPv6 := range []bool{true, false} {
		scripted(t, func(w *world) {
			carrier, desk := w.carrier("first"), w.phone("100")
			if w.namesHost(carrier, "2001:db8::7"); hasIPv6 {
				w.useIPv6()
			}
			a := carrier.Dial(reception)
			w.rings(desk).Answer()
			if w.wait(time.Second); !hasIPv6 {
				expect(w, "the cause", w.recordOf(a).Cause, "audio_lost")
				return
			}
			a.Audio = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::7"), a.Audio.Port())
			spec, aimed := w.anchorOf(a)
			expect(w, "audio over IPv6", aimed && spec.Anchor.Addr().Is6(), true)
		})
	}
}
