package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/sip"
)

// anchoring is an office that relays its carrier's audio, and whose neighbour always reaches that.
func anchoring(t *testing.T, transport sip.Transport, pings *bool) *office {
	o, others := newOffice(t, 6, 0), netip.MustParseAddr("192.0.2.200")
	o.View.Level, o.TrunkHost, o.Reach.Trunks = level.Four, func(string) string { return "" }, over{o, sip.Flow{Transport: transport, Local: netip.AddrPortFrom(others, 5060), Remote: carrier.Remote}}
	o.View.Trunks[""] = cluster.Trunk{IP: others, Hosts: o.View.Trunks[""].Hosts}
	edited(2, func(s *cluster.Server) { s.Reaches = []string{""} })(o.View)
	o.Ping = func(host netip.Addr, answered func()) {
		if *pings || host != carrier.Remote.Addr() {
			answered()
		}
	}
	loop.Every(o.loop, time.Second, func() { o.NoteAnchor("", four.Addr()) })
	return o
}

// over gives an office's trunk another flow.
type over struct {
	*office
	flow sip.Flow
}

func (o over) AllFlows(string) []sip.Flow { return []sip.Flow{o.flow} }

func (o *office) cutCarrier(cut bool) {
	o.silence(func(flow sip.Flow) bool { return cut && flow.Remote == carrier.Remote })
}

func TestACarrierIsMissedOnlyIfItHasAnsweredBefore(t *testing.T) {
	for _, transport := range []sip.Transport{sip.UDP, sip.TLS} {
		for _, answered := range []bool{true, false} {
			pings := answered
			o := anchoring(t, transport, &pings)
			o.cutCarrier(!answered)
			o.loop.Advance(5 * time.Second)
			o.cutCarrier(true)
			pings = false
			if o.loop.Advance(3500 * time.Millisecond); len(o.Entry.Misses) == 1 != answered {
				t.Errorf("%v, answered before: %t; it misses %v", transport, answered, o.Entry.Misses)
			}
		}
	}
}

// homeless has given up its only address.
type homeless struct{ Addresses }

func (homeless) Holds(netip.Addr) bool          { return false }
func (homeless) Usable(netip.Addr) []netip.Addr { return nil }

func TestAServerWithoutAnAddressTrustsAPingOnlyIfTheCutStoppedThose(t *testing.T) {
	for _, stopsPings := range []bool{true, false} {
		pings := true
		o := anchoring(t, sip.UDP, &pings)
		o.loop.Advance(5 * time.Second)
		o.cutCarrier(true)
		pings = !stopsPings
		o.loop.Advance(5 * time.Second)
		o.Addresses, o.Entry.LostTrunks, o.Entry.GaveUpAt = homeless{}, []string{""}, o.loop.Now()
		for _, c := range []struct {
			wait time.Duration
			lost bool
		}{{time.Minute, true}, {time.Minute, !stopsPings}, {awaitFor, false}} {
			if o.loop.Advance(c.wait); len(o.Entry.LostTrunks) == 1 != c.lost {
				t.Errorf("the cut stops pings: %t; after %v more it has lost %q", stopsPings, c.wait, o.Entry.LostTrunks)
			}
			pings = true
		}
	}
}

func TestACarrierThatHasAnsweredOnlyItsTrunksAddressIsNotMissedFromAnother(t *testing.T) {
	pings := false
	o := anchoring(t, sip.UDP, &pings)
	elsewhere := o.Reach.Trunks
	o.Reach.Trunks = over{o, sip.Flow{Local: four, Remote: carrier.Remote}}
	o.loop.Advance(5 * time.Second)
	o.Reach.Trunks = elsewhere
	o.cutCarrier(true)
	if o.loop.Advance(5 * time.Second); len(o.Entry.Misses) > 0 {
		t.Errorf("it misses %v", o.Entry.Misses)
	}
}
