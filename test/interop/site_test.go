package interop

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"stayline/internal/admin/api"
	"stayline/internal/config"
	"stayline/internal/directory"
	"stayline/internal/ident"
	"stayline/internal/lab/network"
	"stayline/internal/lab/network/networktest"
	"stayline/internal/localcluster"
	"stayline/internal/nettest"
	"stayline/internal/records"
	"stayline/internal/sip/siptest"
)

const (
	// Five servers are all members, so that a test may lose two.
	servers  = 5
	clients  = 5
	domain   = "acme.test"
	password = "open-sesame"
)

// site is a running cluster, and the network on which a test puts its clients.
type site struct {
	t        *testing.T
	dir      string
	net      *network.Network
	cluster  *localcluster.Cluster
	api      *api.Client
	nodes    []*exec.Cmd // By host.
	nextHost network.Host
}

// isolated reports whether the test should go on in this process. Otherwise it has run in another.
func isolated(t *testing.T, programs ...string) bool {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	t.Parallel()
	return networktest.Inside(t)
}

func newSite(t *testing.T, mode config.AddressMode) *site {
	s := &site{t: t, dir: t.ArtifactDir(), nextHost: servers}
	var err error
	s.net, err = network.New(t.Context(), network.Config{Sites: make([]int, servers+clients)})
	nettest.Must(t, err)
	t.Cleanup(s.net.Close)

	nodes, err := localcluster.Plan(localcluster.Options{Servers: servers, Members: servers, Mode: mode})
	nettest.Must(t, err)
	names := []string{domain}
	for host := range network.Host(servers) {
		node := &nodes[host]
		node.Endpoint = ident.Endpoint{AddrPort: netip.AddrPortFrom(host.IP(), config.DefaultPort)}
		node.Members[host].Endpoint = node.Endpoint
		node.Addresses.Own, node.SIP.TLSCert, node.SIP.TLSKey = []netip.Addr{host.ServiceAddress(0)}, s.certificate(), filepath.Join(s.dir, "key.pem")
		names = append(names, host.ServiceAddress(0).String())
		if mode == config.ModeFixed {
			nettest.Must(t, s.net.Boot(host, node.Addresses.Own))
		} else {
			node.Addresses.Interface = network.Interface
			nettest.Must(t, s.net.Boot(host, nil))
		}
	}
	siptest.WriteCertificate(t, s.certificate(), nodes[0].SIP.TLSKey, names...)
	s.cluster, err = localcluster.Create(filepath.Join(s.dir, "cluster"), nodes)
	nettest.Must(t, err)
	for host, node := range nodes {
		cmd, err := s.cluster.Command(os.Getenv(binaryVariable), node.Name)
		nettest.Must(t, err)
		s.start(network.Host(host), cmd, s.cluster.LogFile(node.Name))
		s.nodes = append(s.nodes, cmd)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	nettest.Must(t, s.cluster.WaitReady(ctx))
	s.api = s.cluster.Client()
	t.Cleanup(s.api.Close)
	return s
}

func (s *site) certificate() string { return filepath.Join(s.dir, "certificate.pem") }

// start runs a program until the test ends, and shows the end of its log if the test has failed.
func (s *site) start(host network.Host, cmd *exec.Cmd, log string) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	nettest.Must(s.t, s.net.Start(host, cmd))
	s.t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
		if text, _ := os.ReadFile(log); s.t.Failed() {
			s.t.Logf("%s ends:\n%s", log, text[max(0, len(text)-2500):])
		}
	})
}

func (s *site) apply(file directory.File) {
	_, err := s.api.Change(s.t.Context(), directory.Change{File: file})
	nettest.Must(s.t, err)
}

func (s *site) addPhone(phone directory.Phone) {
	phone.Password = password
	s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: domain, CallerID: ourNumber, Phones: []directory.Phone{phone}}}})
}

func (s *site) hostOf(name ident.NodeName) network.Host {
	return network.Host(slices.IndexFunc(s.cluster.Nodes, func(node config.Node) bool { return node.Name == name }))
}

// holder waits until a live server holds the address.
func (s *site) holder(ip netip.Addr) (host network.Host) {
	eventually(s.t, fmt.Sprint(ip, " has a holder"), func() bool {
		status, _ := s.api.Status(s.t.Context())
		i := slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.Alive && slices.Contains(node.Addresses, ip) })
		if i >= 0 {
			host = s.hostOf(status.Nodes[i].Name)
		}
		return i >= 0
	})
	return host
}

// answered waits until there are just so many calls, all answered, and returns them.
func (s *site) answered(count int) (calls []api.Call) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(count, " calls are answered"), func() bool {
		var err error
		calls, err = s.api.Calls(s.t.Context())
		return err == nil && len(calls) == count && !slices.ContainsFunc(calls, func(call api.Call) bool { return !call.Answered })
	})
	return calls
}

// recorded waits until no call is left, and checks that there are just so many records. They come in order of end.
func (s *site) recorded(count int) (all []records.Record) {
	s.t.Helper()
	s.answered(0)
	eventually(s.t, fmt.Sprint(count, " calls are recorded"), func() bool {
		var err error
		all, err = s.api.Records(s.t.Context())
		return err == nil && len(all) >= count
	})
	if len(all) != count {
		s.t.Fatalf("%d records for %d calls: %+v", len(all), count, all)
	}
	return all
}

// fault happens to a server.
type fault func(*site, network.Host)

// lose takes the machine away without a reset or any other sign.
func lose(s *site, host network.Host) {
	_, err := s.net.Cut(network.Cut{Hosts: []network.Host{host}, Cluster: true, Endpoints: true, Incoming: true, Outgoing: true, Loss: 1})
	nettest.Must(s.t, err)
	nettest.Must(s.t, s.nodes[host].Process.Kill())
}

func freeze(s *site, host network.Host) {
	nettest.Must(s.t, s.nodes[host].Process.Signal(syscall.SIGSTOP))
	time.Sleep(2 * time.Second)
	nettest.Must(s.t, s.nodes[host].Process.Signal(syscall.SIGCONT))
}

// partition leaves the server in reach of phones and carriers.
func partition(s *site, host network.Host) {
	heal, err := s.net.Cut(network.Cut{Hosts: []network.Host{host}, Cluster: true, Incoming: true, Outgoing: true, Loss: 1})
	nettest.Must(s.t, err)
	time.Sleep(4 * time.Second)
	nettest.Must(s.t, heal())
}

// takeOver strikes the owner of the only call, and waits until another server has it.
func (s *site) takeOver(strike fault) {
	s.t.Helper()
	before := s.answered(1)[0]
	strike(s, s.hostOf(before.Owner))
	eventually(s.t, "the call has a new owner", func() bool {
		after := s.answered(1)[0]
		return after.ID == before.ID && after.Epoch > before.Epoch
	})
}
