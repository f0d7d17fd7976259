package marks

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
)

// cutApart has a server's port refuse another server.
func (w *world) cutApart(inc, from ident.Incarnation) {
	own, refused := w.view.Servers[inc].Endpoint, w.view.Servers[from].Endpoint.Addr()
	front := ident.Endpoint{AddrPort: netip.AddrPortFrom(own.Addr(), own.Port()+100)}
	listener, err := net.Listen("tcp4", front.For(ident.Marks).String())
	nettest.Must(w.t, err)
	w.t.Cleanup(func() { _ = listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if netip.MustParseAddrPort(client.RemoteAddr().String()).Addr() == refused {
				_ = client.Close()
			} else if server, err := net.Dial("tcp4", own.For(ident.Marks).String()); err == nil {
				go pass(client, server)
				go pass(server, client)
			}
		}
	}()
	w.change(inc, func(s *cluster.Server) { s.Endpoint = front })
}

func TestAnHeirFetchesMarksFromBeyondACutByWayOfAMember(t *testing.T) {
	t.Parallel()
	for _, standing := range []cluster.Standing{cluster.Parted, cluster.Steady} {
		fetchFromBeyondACut(t, standing)
	}
}

func fetchFromBeyondACut(t *testing.T, standing cluster.Standing) {
	const holder, backup, heir, tiebreaker = 1, 2, 3, 4
	w := newWorld(t, tiebreaker, patience)
	w.end()
	w.view.Members.List = []cluster.Member{{Endpoint: w.view.Servers[tiebreaker].Endpoint}}
	w.cutApart(backup, heir)
	w.change(tiebreaker, func(s *cluster.Server) { s.Fenced = true })
	w.change(heir, func(s *cluster.Server) { s.Draining = true }) // So neither is a backup.
	w.pass(holder, 2)
	w.awaitNamed(backup)
	var want []string
	for connection := uint64(2 * batchSize); connection > 0; connection-- {
		want = append(want, fmt.Sprint(connection))
		w.wantConfirmed(w.put(connection, fmt.Sprint(connection)))
	}
	w.crash(holder)
	w.change(backup, func(s *cluster.Server) { s.Fenced, s.Standing = true, standing })
	w.pass(heir, 3)
	w.wantInherited(want...)
}

func TestMarksOutliveTheirSiteThoughTheOtherIsSetAside(t *testing.T) {
	t.Parallel()
	const holder, near, far, tiebreaker = 1, 2, 3, 4
	for name, setAside := range map[string]func(*world){
		"drained": func(w *world) { w.change(far, func(s *cluster.Server) { s.Draining = true }) },
		"beyond a cut": func(w *world) {
			w.cutApart(far, holder)
			w.change(far, func(s *cluster.Server) { s.Standing = cluster.Parted })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, tiebreaker, patience)
			w.end()
			w.view.Members.List = []cluster.Member{{Endpoint: w.view.Servers[tiebreaker].Endpoint}}
			w.fence(tiebreaker)
			w.change(far, func(s *cluster.Server) { s.Place.Site = "far" })
			setAside(w)
			w.pass(holder, 2)
			w.awaitNamed(far)
			w.wantConfirmed(w.put(1, "kept"))
			w.crash(holder, near)
			w.pass(far, 3)
			w.wantInherited("kept")
		})
	}
}

func TestPhonesDoNotWaitForABackupBeyondACut(t *testing.T) {
	for standing, waits := range map[cluster.Standing]bool{cluster.Steady: true, cluster.Parted: false} {
		view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{2: {Place: cluster.Place{Site: "west"}, Standing: standing}}}
		if got := new(appointer).awaitsFar(view, nil); got != waits {
			t.Errorf("with a far server that is %v, they wait: %t", standing, got)
		}
	}
}
