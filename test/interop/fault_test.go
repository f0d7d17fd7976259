package interop

import (
	"slices"
	"syscall"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/operation/admin/api"
)

// fault happens to a server.
type fault func(*site, network.Host)

func kill(s *site, host network.Host) {
	nettest.Must(s.t, s.nodes[host].Process.Kill())
	_ = s.nodes[host].Wait() // Until then its ports and files are taken.
	s.repair = func() { s.boot(host) }
}

// lose takes the machine away without a reset or any other sign.
func lose(s *site, host network.Host) {
	heal := s.cut(host, true)
	kill(s, host)
	s.repair = func() {
		s.boot(host)
		heal()
	}
}

func freeze(s *site, host network.Host) {
	nettest.Must(s.t, s.nodes[host].Process.Signal(syscall.SIGSTOP))
	time.Sleep(2 * time.Second)
	nettest.Must(s.t, s.nodes[host].Process.Signal(syscall.SIGCONT))
}

// partition leaves the server in reach of phones and carriers, and lasts until 3 s after its fence.
func partition(s *site, host network.Host) {
	heal, survivor := s.cut(host, false), s.api.At(s.cluster.Addresses()[(host+1)%servers])
	eventually(s.t, "the server is fenced", func() bool {
		status, err := survivor.Status(s.t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return s.hostOf(node.Name) == host && node.Incarnation != 0 })
	})
	time.Sleep(3 * time.Second)
	heal()
}

func (s *site) cut(host network.Host, fromClients bool) (heal func()) {
	cut := network.Cut{Hosts: []network.Host{host}, Cluster: true, Endpoints: fromClients, Incoming: true, Outgoing: true, Loss: 1}
	undo, err := s.net.Cut(cut)
	nettest.Must(s.t, err)
	return func() { nettest.Must(s.t, undo()) }
}

// takeOver strikes the owner of the oldest call, and waits until another server has that call.
func (s *site) takeOver(strike fault) {
	s.t.Helper()
	s.whole()
	calls, err := s.api.Calls(s.t.Context())
	if err != nil || len(calls) == 0 {
		s.t.Fatalf("there is no call to take over: %v", err)
	}
	before := slices.MinFunc(calls, func(a, b api.Call) int { return a.StartedAt.Compare(b.StartedAt) })
	strike(s, s.hostOf(before.Owner))
	eventually(s.t, "the call has a new owner", func() bool {
		calls, _ := s.api.Calls(s.t.Context())
		return slices.ContainsFunc(calls, func(after api.Call) bool { return after.ID == before.ID && after.Epoch > before.Epoch })
	})
}

func drain(s *site, host network.Host) {
	nettest.Must(s.t, s.api.Drain(s.t.Context(), s.cluster.Nodes[host].Name, nil))
}
