package trunk_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/limit"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/session"
	"stayline/internal/sip/trunk"
)

func TestATakeoverKeepsContactAndCallIDAndRaisesTheEpoch(t *testing.T) {
	w := newWorld(t, false, account)
	before := w.wantRegistered(100)
	if w.view.Trunks["main"].Rev != before.Rev || len(w.registers) > 22 {
		t.Errorf("%d requests in 100 s", len(w.registers))
	}
	w.killOwner()
	after := w.wantRegistered(100)
	if after.Contact != before.Contact || after.CallID != before.CallID || after.Epoch != before.Epoch+1 {
		t.Errorf("before %+v, after %+v", before, after)
	}
	if seq := w.registers[len(w.registers)-1].CSeq().SeqNo; seq>>16 != uint32(after.Epoch) {
		t.Errorf("CSeq %d under epoch %d", seq, after.Epoch)
	}
}

func TestALostFixedAddressChangesTheContact(t *testing.T) {
	pinned := account
	pinned.Address = ipOf(0).String()
	for i := range 4 {
		w := newWorld(t, true, []directory.Trunk{account, pinned}[i/2])
		w.countFirst = i%2 == 1
		before := w.wantRegistered(1)
		w.killOwner()
		for range 100 {
			w.Advance(delay)
			if flows := w.managers[servers-1].Flows("main"); len(flows) > 0 && flows[0] != w.last {
				t.Fatalf("calls would leave from %v while the carrier knows %v", flows[0].Local, w.last.Local)
			}
		}
		if after := w.wantRegistered(30); after.IP == before.IP {
			t.Errorf("still at %v", after.IP)
		}
	}
}

func TestTheOperatorMovesChangesAndRemovesATrunk(t *testing.T) {
	w, spec := newWorld(t, false, account), account
	w.wantRegistered(1)
	spec.Address = ipOf(2).String()
	w.provision(spec)
	if record := w.wantRegistered(30); record.IP != ipOf(2) {
		t.Errorf("at %v", record.IP)
	}
	spec.Username = "other"
	w.provision(spec)
	w.wantRegistered(30)
	w.provision()
	if w.Advance(time.Second); len(w.registered()) > 0 || len(w.view.Trunks) > 0 {
		t.Errorf("left: %q and %v", w.registered(), w.view.Trunks)
	}
}

func TestAReleasedTrunkSaysNothing(t *testing.T) {
	w := newWorld(t, false, account)
	record := w.wantRegistered(1)
	w.managers[record.Owner-1].Release(record.IP)
	before := len(w.registers)
	if w.Advance(time.Minute); len(w.registers) != before {
		t.Errorf("it sent:\n%s", w.registers[before])
	}
}

func TestAWrongPasswordBacksOffAndIsReported(t *testing.T) {
	spec := account
	spec.Password = "wrong"
	w := newWorld(t, false, spec)
	w.minimum = 120
	w.Advance(2 * time.Minute)
	if record := w.view.Trunks["main"]; record.Registered || record.Problem != "REGISTER is refused with 401" || len(w.registers) > 16 {
		t.Errorf("%+v after %d requests", record, len(w.registers))
	}
	w.provision(account)
	if record := w.wantRegistered(1); record.Problem != "" {
		t.Error(record.Problem)
	}
}

func TestNumbersNeverRunOut(t *testing.T) {
	w := newWorld(t, false, account)
	w.wantRegistered(1)
	w.Advance(100 * time.Hour) // 72,000 requests.
	worn := w.wantRegistered(1)
	if worn.Epoch != 2 {
		t.Errorf("epoch %d", worn.Epoch)
	}
	worn.Epoch = ident.MaxEpoch - 1
	w.put(worn)
	if record := w.wantRegistered(1); record.Epoch != 1 || record.CallID == worn.CallID {
		t.Errorf("%+v", record)
	}
}

func TestHostsFailOverAndComeBack(t *testing.T) {
	spec := account
	spec.Host = "carrier.test"
	w := newWorld(t, false, spec)
	wantHosts := func(wait time.Duration, want ...netip.AddrPort) {
		t.Helper()
		w.Advance(wait)
		for _, m := range w.managers {
			if flows := m.Flows("main"); !slices.EqualFunc(flows, want, func(f sip.Flow, remote netip.AddrPort) bool { return f.Remote == remote }) {
				t.Fatalf("flows %v, want %v", flows, want)
			}
		}
	}
	wantHosts(time.Second, primary, backup)
	w.dead[primary] = true
	wantHosts(24*time.Second, backup)
	w.wantRegistered(10)
	w.dead[backup] = true
	wantHosts(24 * time.Second)
	if flows := w.managers[0].AllFlows("main"); len(flows) != 2 {
		t.Fatalf("an emergency call would try %v", flows)
	}
	w.dead[primary] = false
	wantHosts(3*time.Second, primary)
	w.Advance(10 * time.Second)
	w.wantRegistered(10)
	w.dns = []netip.AddrPort{netip.MustParseAddrPort("203.0.113.3:5070")}
	wantHosts(time.Minute, w.dns...)
}

func TestACarrierThatIgnoresProbesStillGetsCalls(t *testing.T) {
	w := newWorld(t, false, directory.Trunk{Name: "main", Host: "203.0.113.1"})
	w.dead[primary] = true
	if w.Advance(5 * time.Minute); len(w.managers[0].Flows("main")) != 1 {
		t.Error(w.view.Trunks)
	}
}

func TestCallsThroughATrunkWithAnyAddressLeaveFromTheirOwnServer(t *testing.T) {
	w := newWorld(t, false, directory.Trunk{Name: "main", Host: "203.0.113.1", Address: directory.AnyAddress})
	w.Advance(time.Minute)
	for i, m := range w.managers {
		if flows := m.Flows("main"); len(flows) != 1 || flows[0].Local.Addr() != ipOf(i) {
			t.Errorf("server %d calls on %v", i, flows)
		}
		if flows := m.AllFlows("main"); len(flows) != 1 || flows[0].Local.Addr() != w.view.Trunks["main"].IP {
			t.Errorf("server %d makes emergency calls on %v", i, flows)
		}
	}
	if problem := w.view.Trunks["main"].Problem; problem != "" {
		t.Error(problem)
	}
	registering := account
	registering.Address = directory.AnyAddress
	if _, err := directory.Build(directory.File{Trunks: []directory.Trunk{registering}}); err == nil {
		t.Error("a trunk that registers may have any address")
	}
}

func TestTrunksAreSpreadAndShareTheirRate(t *testing.T) {
	var trunks []directory.Trunk
	for i := range 12 {
		trunks = append(trunks, directory.Trunk{Name: fmt.Sprint("t", i), Host: "203.0.113.1", ReinvitesPerSecond: limit.Positive(10*i + 3)})
	}
	w := newWorld(t, false, trunks...)
	w.Advance(time.Second)
	owned := map[ident.Incarnation]int{}
	for _, spec := range trunks {
		owned[w.view.Trunks[spec.Name].Owner]++
		w.reinviting = reinviting{}
		for server := range servers {
			w.reinvite(server, spec, session.Patient, 200)
		}
		w.wantRate(spec, 1.25)
	}
	if owned[1] != 4 || owned[2] != 4 || owned[3] != 4 {
		t.Error(owned)
	}
}

// zone answers lookups from a table.
type zone struct{}

func (zone) LookupSRV(_ context.Context, service, proto, name string) (string, []*net.SRV, error) {
	switch service + "." + proto + "." + name {
	case "sip.udp.carrier.test":
		return "", []*net.SRV{{Target: "b.test", Port: 2, Priority: 2}, {Target: "gone.test", Priority: 1}, {Target: "a.test", Port: 1, Priority: 1}}, nil
	case "sips.tcp.carrier.test":
		return "", []*net.SRV{{Target: "b.test", Port: 3}}, nil
	case "sips.tcp.a.test":
		return "", nil, &net.DNSError{Err: "server misbehaving", IsTemporary: true}
	case "sip.tcp.a.test":
		return "", nil, &net.DNSError{IsTimeout: true}
	}
	return "", nil, &net.DNSError{IsNotFound: true}
}

func (zone) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if ips := map[string][]netip.Addr{"a.test": {ipOf(1), ipOf(0)}, "b.test": {ipOf(2)}}[host]; ips != nil {
		return ips, nil
	}
	return nil, &net.DNSError{IsNotFound: true}
}

func TestDNS(t *testing.T) {
	dns := trunk.NewDNS(t.Context(), zone{})
	for _, c := range []struct {
		host      string
		transport sip.Transport
		want      string
	}{
		{"carrier.test", sip.UDP, "[192.0.2.1:1 192.0.2.2:1 192.0.2.3:2] true"},
		{"carrier.test", sip.TLS, "[192.0.2.3:3] true"},
		{"b.test", sip.TLS, "[192.0.2.3:5061] true"},
		{"b.test:9", sip.UDP, "[192.0.2.3:9] true"},
		{"192.0.2.9", sip.TCP, "[192.0.2.9:5060] true"},
		{"a.test", sip.TCP, "[] false"},
		{"a.test", sip.TLS, "[] false"},
		{"gone.test", sip.UDP, "[] false"},
	} {
		got := make(chan string, 1)
		dns.Resolve(c.host, c.transport, func(remotes []netip.AddrPort, err error) { got <- fmt.Sprint(remotes, err == nil) })
		if got := <-got; got != c.want {
			t.Errorf("%s over %v: %s, want %s", c.host, c.transport, got, c.want)
		}
	}
}

func (w *world) wantHealth(want cluster.Health) {
	w.t.Helper()
	if host := w.view.Trunks["main"].Hosts[0]; host.Health != want {
		w.t.Fatalf("%+v, want the health %d", host, want)
	}
}

func TestAHostsHealthOutlivesItsTrunksOwner(t *testing.T) {
	for _, before := range []time.Duration{0, 30 * time.Second} {
		w := newWorld(t, false, directory.Trunk{Name: "main", Host: "203.0.113.1"})
		w.Advance(20 * time.Second)
		w.dead[primary] = true
		w.Advance(before)
		w.killOwner()
		w.Advance(time.Minute)
		w.wantHealth(cluster.HostDown)
		w.dead[primary] = false
		w.killOwner()
		w.Advance(time.Second)
		w.wantHealth(cluster.HostUp)
	}
}

func TestSilenceWhileTheServerCannotSendIsNotTheCarriers(t *testing.T) {
	for _, before := range []time.Duration{14 * time.Second, 15*time.Second + 4*delay} {
		w := newWorld(t, false, account)
		w.Advance(before)
		pause := func(paused bool) {
			w.dead[primary] = paused
			for _, m := range w.managers {
				m.SetPaused(paused)
			}
		}
		pause(true)
		w.Advance(40 * time.Second)
		if record := w.view.Trunks["main"]; !record.Registered || record.Problem != "" {
			t.Errorf("%+v", record)
		}
		w.wantHealth(cluster.HostUp)
		pause(false)
		w.wantRegistered(30)
	}
}

func TestAnOldAccountIsFreedBeforeItsTrunkMoves(t *testing.T) {
	w, spec := newWorld(t, false, account), account
	spec.Address = ipOf(0).String()
	w.provision(spec)
	old := w.wantRegistered(1).Contact
	spec.Address, spec.Username, w.registers = ipOf(2).String(), "other", nil
	w.provision(spec)
	w.wantRegistered(1)
	if first := w.registers[0]; first.To().Address.User != "me" || !strings.Contains(first.String(), "<"+old+">;expires=0") {
		t.Errorf("the first request is\n%s", first)
	}
}

func TestATrunkRegistersAnewWhenItsRegistrarLeavesDNS(t *testing.T) {
	spec := account
	spec.Host, spec.RegisterSeconds = "carrier.test", 600
	w := newWorld(t, false, spec)
	w.grant, w.dns = "600", []netip.AddrPort{primary}
	w.Advance(time.Second)
	w.dns = []netip.AddrPort{backup}
	w.Advance(61 * time.Second)
	if flows := w.managers[0].AllFlows("main"); w.last.Remote != backup || len(flows) != 2 || flows[0].Remote != backup {
		t.Errorf("registered at %v, with the flows %v; the old host may still send calls", w.last.Remote, flows)
	}
	if w.Advance(11 * time.Minute); len(w.view.Trunks["main"].Hosts) != 1 {
		t.Errorf("the hosts are still %v", w.view.Trunks["main"].Hosts)
	}
}

func TestATrunkRegistersAnewWhenItsConnectionIsLost(t *testing.T) {
	spec := account
	spec.Transport, spec.RegisterSeconds = "tcp", 600
	w := newWorld(t, false, spec)
	w.grant = "600"
	owner := w.managers[w.wantRegistered(1).Owner-1]
	before := len(w.registers)
	for second := range 20 { // Each attempt is two requests.
		owner.ConnectionLost(w.last)
		if w.Advance(time.Second); len(w.registers)-before != 2+2*(second/15) {
			t.Fatalf("%d requests after %d s", len(w.registers)-before, second+1)
		}
	}
}

func TestRetryAfterIsKept(t *testing.T) {
	for status, want := range map[int]int{503: 2, 480: 1} {
		spec := account
		spec.Host = "carrier.test"
		w := newWorld(t, false, spec)
		w.overloaded = map[netip.AddrPort]int{primary: status, backup: status}
		if w.Advance(119 * time.Second); len(w.registers) != want {
			t.Errorf("after %d, two hosts got %d requests", status, len(w.registers))
		}
		w.overloaded = nil
		w.Advance(2 * time.Second)
		w.wantRegistered(1)
	}
}

func TestOnlyOurOwnContactSetsTheRefresh(t *testing.T) {
	const other = "<sip:me@198.51.100.9>;expires=4, "
	for name, c := range map[string]struct {
		lists   func(ours string) string
		seconds int
	}{
		"as it was sent":        {func(ours string) string { return other + "<" + ours + ">;expires=40" }, 20},
		"without its parameter": {func(ours string) string { return other + "<" + strings.Split(ours, ";")[0] + ">;expires=40" }, 20},
		"at another address":    {func(string) string { return other + "<sip:me@198.51.100.1;trunk=main>;expires=40" }, 20},
		"beyond recognition":    {func(string) string { return other + "<sip:me@198.51.100.1>;expires=40" }, 2},
	} {
		w := newWorld(t, false, account)
		w.lists = c.lists
		w.Advance(time.Second)
		w.registers = nil
		if w.Advance(40 * time.Second); len(w.registers) != 2*40/c.seconds { // Each is challenged.
			t.Errorf("listed %s: %d requests in 40 s", name, len(w.registers))
		}
	}
}
