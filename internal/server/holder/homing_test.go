package holder

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestAServerThatWasCutOffGetsItsAddressBackOnlyWhenSteadyThoughNoOtherIs(t *testing.T) {
	for _, ends := range []cluster.Ends{cluster.InTouch, cluster.ManySilent} {
		m := newMover()
		goesTo := func(home cluster.Server) bool {
			view := *m.View
			address := view.Addresses[m.ip]
			address.Home, home.Name = "home", "home"
			view.Addresses[m.ip] = address
			view.Servers = map[ident.Incarnation]cluster.Server{m.Self: {Incarnation: m.Self, Name: "self"}, home.Incarnation: home}
			m.SetView(&view)
			clear(m.departures)
			m.NoteView()
			m.SendHome(false)
			return len(m.departures) > 0
		}
		goesTo(cluster.Server{Incarnation: 8, Fenced: true, Ends: ends})
		if atOnce := goesTo(cluster.Server{Incarnation: 9}); atOnce == ends.Silent() {
			t.Errorf("cut off: %t; it goes home on probation: %t", ends.Silent(), atOnce)
		} else if !atOnce && !goesTo(cluster.Server{Incarnation: 9, Standing: cluster.Steady}) {
			t.Error("it does not go home to a steady server")
		}
	}
}

func TestAnAddressThatFaultsKeepMovingRestsBeforeItGoesHome(t *testing.T) {
	const home ident.Incarnation = 9
	for _, mode := range []config.AddressMode{config.ModeARP, config.ModeBGP} {
		m := newMover()
		m.addresses.Move = config.Addresses{Mode: mode}.Move()
		move := func(to ident.Incarnation, planned bool) {
			view := *m.View
			address := view.Addresses[m.ip]
			address.Home, address.Holder, address.Planned, address.Epoch = "home", to, planned, address.Epoch+1
			view.Addresses[m.ip] = address
			view.Servers = map[ident.Incarnation]cluster.Server{
				m.Self: {Incarnation: m.Self, Name: "self", Standing: cluster.Steady},
				home:   {Incarnation: home, Name: "home", Standing: cluster.Steady},
			}
			m.SetView(&view)
			m.NoteView()
		}
		goesHomeAfter := func(wait time.Duration) bool {
			m.loop.Advance(wait)
			clear(m.departures)
			m.SendHome(false)
			return len(m.departures) > 0
		}
		move(home, true) // The first view that it sees.
		if move(m.Self, false); !goesHomeAfter(5 * time.Second) {
			t.Errorf("%s: it stays after one fault", mode)
		}
		move(home, true)
		m.Mover = NewMover(m.addresses, m, m.flaps) // The heir is cut off too, and comes back as another incarnation.
		m.NoteView()
		if move(m.Self, false); goesHomeAfter(170*time.Second) != (mode == config.ModeBGP) {
			t.Errorf("%s: after two faults it takes the wrong way", mode)
		}
		if !goesHomeAfter(6 * time.Second) {
			t.Errorf("%s: it stays when the first fault is three minutes old", mode)
		}
	}
}

func TestAnAddressRestsWhereverAFaultIsAmongItsLastMoves(t *testing.T) {
	drain, crash, refusal := cluster.Address{Planned: true}, cluster.Address{}, cluster.Address{Planned: true, Refusals: 1}
	for name, c := range map[string]struct {
		moves    []cluster.Address
		standing cluster.Standing
		rests    bool
	}{
		"drains alone":           {[]cluster.Address{drain, drain, drain}, cluster.Steady, false},
		"a drain after a crash":  {[]cluster.Address{crash, drain, drain}, cluster.Steady, true},
		"it is not served":       {[]cluster.Address{drain, drain, refusal}, cluster.Steady, true},
		"its phones are cut off": {[]cluster.Address{drain, drain, drain}, cluster.Unanswered, true},
	} {
		v4 := netip.MustParseAddr("192.0.2.1")
		var flaps Flaps
		var address cluster.Address
		now := time.Unix(1000, 0)
		for i, move := range append([]cluster.Address{drain}, c.moves...) {
			address, address.IP, address.Holder, address.Epoch = move, v4, 1, ident.Epoch(i+1)
			flaps.note(&cluster.View{
				Servers: map[ident.Incarnation]cluster.Server{1: {Standing: c.standing}}, Addresses: map[netip.Addr]cluster.Address{v4: address},
			}, now)
		}
		if flaps.mustRest(address, now.Add(-time.Minute)) != c.rests {
			t.Errorf("%s: it rests: %t", name, !c.rests)
		}
	}
}
