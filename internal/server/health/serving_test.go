package health

import (
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
	"stayline/internal/sip"
)

// drawn is a Service in which no step fails.
type drawn struct{ Addresses }

func (drawn) Holds(netip.Addr) bool { return true }
func (drawn) Drawn(netip.Addr) bool { return true }
func (drawn) Mend(netip.Addr) error { return nil }
func (drawn) Unfit() error          { return nil }

func TestAnAddressWhoseIdlePhonesAreSilentAfterATakeoverIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		phones, refusals        int
		planned, heard, givesUp bool
	}{
		"after a crash":           {phones: cutOffEnds, givesUp: true},
		"after a refusal":         {phones: cutOffEnds, planned: true, refusals: 1, givesUp: true},
		"after too many refusals": {phones: cutOffEnds, planned: true, refusals: silentTries},
		"after a drain":           {phones: cutOffEnds, planned: true},
		"with few phones":         {phones: cutOffEnds - 1},
		"with one that answers":   {phones: cutOffEnds, heard: true},
	} {
		clock, view, ip, gaveUp := looptest.New(), parttest.View(2), netip.MustParseAddr("192.0.2.1"), false
		view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Home: "lost", Holder: 1, Epoch: 2, Planned: c.planned, Refusals: c.refusals}}
		env := parttest.Env(clock, view, 1, parttest.Dead)
		outages := NewOutages(env, nil)
		outages.SetLeased(true)
		s := NewServing(ServingConfig{
			Env: env, Outages: outages, Addresses: drawn{}, Service: drawn{}, Raise: func(trouble.Kind, string) {},
			Silence: func(netip.Addr) (time.Duration, int) { return 0, 0 }, GiveUp: func(netip.Addr, ident.Incarnation) { gaveUp = true },
		})
		loop.Every(clock, ProbeEvery, s.Check)
		for i := range 2 * c.phones {
			s.NoteProbe(sip.Flow{Local: netip.AddrPortFrom(ip, 5060), Remote: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(i%c.phones))})
		}
		flow := sip.Flow{Transport: sip.TCP, Local: netip.AddrPortFrom(ip, 5060)}
		s.NoteMessage(flow, sipgo.NewRequest(sipgo.BYE, sipgo.Uri{})) // The last holder may have read it.
		if c.heard {
			s.NoteAnswer(flow)
		}
		if clock.Advance(2 * answerTime); gaveUp != c.givesUp {
			t.Errorf("%s, it gave up: %t", name, gaveUp)
		}
	}
}
