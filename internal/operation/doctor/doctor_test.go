package doctor

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

func TestFindings(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	up := func(member bool) api.Node { return api.Node{Name: "s1", Alive: true, Member: member, Incarnation: 1} }
	for want, run := range map[string]func(*exam){
		"failure: the running node may open only 1024": func(e *exam) { e.running.OpenFiles = 1024; e.openFiles() },
		"ok: the running node may open 1048576":        func(e *exam) { e.running.OpenFiles = 1 << 20; e.openFiles() },
		"leaves too little of a lease":                 func(e *exam) { e.judgeRoundTrips("", "", []time.Duration{400 * time.Millisecond}, nil) },
		"against a lease of 200ms":                     func(e *exam) { e.judgeRoundTrips("", "", []time.Duration{80 * time.Millisecond}, nil) },
		"against a lease of 1m0s":                      func(e *exam) { e.node.Lease = time.Minute; e.roundTrip(t.Context(), "", listener.Addr().String()) },
		"failure: the running node has none":           func(e *exam) { e.status.Nodes = []api.Node{up(true)}; e.kernelGate(false) },
		"warning: not checked":                         func(e *exam) { e.kernelGate(false) },
		"failure: the store has no majority":           func(e *exam) { e.status.Nodes = []api.Node{up(true)}; e.cluster() },
		"is called old, not s1": func(e *exam) {
			e.node.Member, e.node.Endpoint = true, ident.Endpoint{AddrPort: netip.MustParseAddrPort("192.0.2.1:7400")}
			e.status.Nodes = []api.Node{{Name: "old", Member: true, Admin: e.node.Endpoint.For(ident.Admin).String()}}
			e.cluster()
		},
		"warning: with 1 members": func(e *exam) {
			e.status = api.Status{Majority: true, Nodes: []api.Node{up(true), up(false)}}
			e.cluster()
		},
		"warning: s1 does not vote: the ledger: the disk is full": func(e *exam) {
			e.status = api.Status{Majority: true, Nodes: []api.Node{up(true), up(true), up(true)}}
			e.status.Nodes[0].Self = &api.Self{Waiting: "the ledger: the disk is full"}
			e.cluster()
		},
		"check sip.tls_cert": func(e *exam) { e.node.SIP.TLSCert = t.TempDir(); e.certificate() },
		"failure: 192.0.2.1 is not on the subnet": func(e *exam) {
			e.node.Addresses = config.Addresses{Mode: config.ModeARP, Interface: "lo", Own: []netip.Addr{netip.MustParseAddr("192.0.2.1")}}
			e.addresses()
		},
	} {
		e := &exam{node: config.Node{Name: "s1", Server: true}.WithDefaults(), running: new(api.Self)}
		if run(e); len(e.findings) != 1 || !strings.Contains(string(e.findings[0].Level)+": "+e.findings[0].Message, want) {
			t.Errorf("want %q, got %+v", want, e.findings)
		}
	}
}
