package interop

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip/siptest"
)

const (
	servers  = 3
	clients  = 4
	domain   = "acme.test"
	password = "open-sesame"
)

// site is a running cluster, and the network on which a test puts its clients.
type site struct {
	t        *testing.T
	dir      string
	domain   string
	net      *network.Network
	cluster  *localcluster.Cluster
	api      *api.Client
	nodes    [servers]*exec.Cmd // By host.
	nextHost network.Host
	senders  int    // How many SIPp runs send has started.
	repair   func() // Brings back the server that was last killed.
}

// isolated reports whether the test should go on in this process. Otherwise it has run in another.
func isolated(t *testing.T, programs ...string) bool {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			nettest.Lacks(t, "%s is not installed", program)
		}
	}
	t.Parallel()
	return nettest.Rerun(t, network.Isolate)
}

// lease outlasts the stalls of a virtual machine, so that the only takeovers are those that a test causes and counts.
// scripts/slow runs the tests again with the lease that is shipped.
func lease() time.Duration {
	if os.Getenv("SHIPPED_LEASE") != "" {
		return config.DefaultLease
	}
	return time.Second
}

func newSite(t *testing.T, mode config.AddressMode) *site {
	return newSiteOn(t, mode, network.Config{})
}

func newSiteOn(t *testing.T, mode config.AddressMode, layout network.Config, settings ...func(*config.Node)) *site {
	s := &site{t: t, dir: nettest.MemoryDir(t), domain: domain, nextHost: servers, repair: func() {}}
	artifacts := t.ArtifactDir()
	t.Cleanup(func() { // A phone that waits for a disk types late, so its files go there only at the end.
		if t.Failed() {
			t.Log("the phones' files are copied to", artifacts, os.CopyFS(artifacts, os.DirFS(s.dir)))
		}
	})
	var err error
	layout.Sites = make([]int, servers+clients)
	s.net, err = network.New(t.Context(), layout)
	nettest.Must(t, err)
	t.Cleanup(s.net.Close)

	nodes, err := localcluster.Plan(localcluster.Options{Servers: servers, Members: servers, Mode: mode, Lease: lease()})
	nettest.Must(t, err)
	names := []string{domain}
	for host := range network.Host(servers) {
		node := &nodes[host]
		node.Endpoint = ident.Endpoint{AddrPort: netip.AddrPortFrom(host.IP(), config.DefaultPort)}
		node.Members[host].Endpoint = node.Endpoint
		node.Addresses.Own, node.SIP.TLSCert, node.SIP.TLSKey = []netip.Addr{host.ServiceAddress(0)}, s.certificate(), filepath.Join(s.dir, "key.pem")
		names = append(names, host.ServiceAddress(0).String())
		if twin := network.IPv6(host.ServiceAddress(0)); layout.IPv6 {
			node.Addresses.Own, names = append(node.Addresses.Own, twin), append(names, twin.String())
		}
		for _, set := range settings {
			set(node)
		}
		if mode == config.ModeARP {
			node.Addresses.Interface = network.Interface
			node.Addresses.FlapWindow = time.Second // The tests strike one server again and again, and wait for its address to return.
		}
	}
	siptest.WriteCertificate(t, s.certificate(), nodes[0].SIP.TLSKey, names...)
	s.cluster, err = localcluster.Create(filepath.Join(nettest.MemoryDir(t), "cluster"), nodes)
	nettest.Must(t, err)
	t.Cleanup(func() { nettest.Must(t, localcluster.Panics(s.cluster.Dir)) })
	for host := range network.Host(servers) {
		s.boot(host)
	}
	s.api = s.cluster.Client()
	t.Cleanup(s.api.Close)
	s.whole()
	return s
}

// showTroubles adds to a failure what no log says, such as that a server gets no work because it is starved.
func (s *site) showTroubles() {
	if s.t.Failed() {
		status, err := s.api.Status(s.t.Context())
		s.t.Logf("the troubles (%v):", err)
		for _, node := range status.Nodes {
			if node.Self != nil {
				s.t.Log(node.Name, node.Standing, node.Self.Troubles)
			}
		}
	}
}

func (s *site) boot(host network.Host) {
	node := s.cluster.Nodes[host]
	var fixed []netip.Addr
	if node.Addresses.Mode == config.ModeFixed {
		fixed = node.Addresses.Own
	}
	nettest.Must(s.t, s.net.Boot(host, fixed))
	var err error
	s.nodes[host], err = s.cluster.Command(os.Getenv(binaryVariable), node.Name)
	nettest.Must(s.t, err)
	s.start(host, s.nodes[host], s.cluster.LogFile(node.Name))
}

// whole brings back a killed server, and waits until every server serves.
func (s *site) whole() {
	s.t.Helper()
	s.repair()
	s.repair = func() {}
	eventually(s.t, "every server serves", func() bool {
		status, err := s.api.Status(s.t.Context())
		// A node is ready before its member votes again.
		waiting := func(node api.Node) bool {
			return node.State != "serving" || node.Self == nil || node.Self.Waiting != ""
		}
		return err == nil && len(status.Nodes) == servers && !slices.ContainsFunc(status.Nodes, waiting) && !slices.ContainsFunc(s.cluster.Addresses(), func(address string) bool {
			return s.api.At(address).Ready(s.t.Context()) != nil
		})
	})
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
	s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: s.domain, CallerID: ourNumber, Phones: []directory.Phone{phone}}}})
}

func (s *site) hostOf(name ident.NodeName) network.Host {
	return network.Host(slices.IndexFunc(s.cluster.Nodes, func(node config.Node) bool { return node.Name == name }))
}

// answered waits until there are just so many calls, all answered.
func (s *site) answered(count int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(count, " calls are answered"), func() bool {
		calls, err := s.api.Calls(s.t.Context())
		return err == nil && len(calls) == count && !slices.ContainsFunc(calls, func(call api.Call) bool { return !call.Answered })
	})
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
