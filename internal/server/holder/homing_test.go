package holder

import (
	"testing"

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
