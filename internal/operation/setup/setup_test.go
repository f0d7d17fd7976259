package setup

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
)

var three = []string{"10.0.0.1", "10.0.0.2", "far=10.0.0.3:7500"}

func TestAnInvitationMakesEachMachineItsNode(t *testing.T) {
	nodes, err := Found(Options{Machines: three, Addresses: []string{"192.0.2.10-192.0.2.14", "192.0.2.20"}})
	if err != nil {
		t.Fatal(err)
	}
	secret := keys.NewSecret()
	text := Invitation{secret, nodes}.Text()
	invitation, err := ParseInvitation(" " + text + "\r\n")
	if err != nil || len(text) > 1000 {
		t.Fatal(len(text), err)
	}
	networks := []Network{{"inner", netip.MustParsePrefix("10.0.0.3/24")}, {"outer", netip.MustParsePrefix("192.0.2.3/24")}}
	path := filepath.Join(t.TempDir(), "etc", "node.yaml")
	if _, err := invitation.Install(path, networks[:1]); err == nil || !strings.Contains(err.Error(), "ARP cannot move them") {
		t.Errorf("without the subnet: %v", err)
	}
	if _, err := invitation.Install(path, networks[1:]); err == nil || !strings.Contains(err.Error(), "none of the addresses") {
		t.Errorf("on another machine: %v", err)
	}
	if _, err := invitation.Install(path, networks); err != nil {
		t.Fatal(err)
	}
	node, err := config.Load(path)
	if got := fmt.Sprint(node.Name, " ", node.Endpoint, node.Addresses.Own, len(node.Members), node.Addresses.Interface); err != nil || got != "far 10.0.0.3:7500 [192.0.2.14 192.0.2.20] 3outer" {
		t.Errorf("%s, %v", got, err)
	}
	if _, err := os.Stat(filepath.Join(node.SeatsDir(), "found-once")); err != nil {
		t.Errorf("the founder is not limited to one founding: %v", err)
	}
	if _, err := os.Stat(node.DataDir); err == nil {
		t.Error("something is in the data directory, which a new disk may yet replace")
	}
	if text, _ := os.ReadFile(path); strings.Contains(string(text), "found") {
		t.Errorf("the last release would refuse this file:\n%s", text)
	}
	if _, err := (Invitation{keys.NewSecret(), nodes}).Install(path, networks); err == nil {
		t.Error("a second invitation replaced the first")
	}
	info, _ := os.Stat(node.SecretFile)
	if stored, err := keys.Load(node.SecretFile); err != nil || stored != secret || info.Mode().Perm() != 0o600 {
		t.Errorf("the secret is wrong or open to others: %v", err)
	}
	if _, err := ParseInvitation(text[:len(text)-3]); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("a short invitation: %v", err)
	}
}

func TestExtendFollowsTheCluster(t *testing.T) {
	like := config.Node{MaxCalls: 500, KernelGate: config.GateOptional, SIP: config.SIP{Port: 5080}, Addresses: config.Addresses{Mode: config.ModeHook, Hook: []string{"move", "-q"}}}
	roster := Roster{Names: []ident.NodeName{"s1", "s3"}, IPs: []netip.Addr{netip.MustParseAddr("192.0.2.1")}}
	nodes, err := Extend(Options{Machines: []string{"10.0.0.4"}, Addresses: []string{"192.0.2.2"}}, like, false, roster)
	if err != nil || nodes[0].Name != "s2" || nodes[0].Member || nodes[0].SIP.Port != 5080 || len(nodes[0].Addresses.Hook) != 2 ||
		nodes[0].MaxCalls != 500 || nodes[0].KernelGate != config.GateOptional {
		t.Errorf("%+v, %v", nodes, err)
	}
	if _, err := Extend(Options{Machines: []string{"10.0.0.4"}, Addresses: []string{"192.0.2.1"}}, like, false, roster); err == nil {
		t.Error("an address was given out twice")
	}
}

func TestRefusedPlans(t *testing.T) {
	for want, options := range map[string]Options{
		"3 or 5 machines":        {Machines: three[:2], Fixed: true},
		"at least 3 spare":       {Machines: three},
		"10.0.0.2 is used twice": {Machines: three, Addresses: []string{"10.0.0.2-10.0.0.7"}},
		"as a range":             {Machines: three, Addresses: []string{"10.0.0.101-106"}},
		"as its IPv4 address":    {Machines: []string{"host.example"}, Fixed: true},
	} {
		if _, err := Found(options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestAnInvitedServerMovesAddressesAsTheOthersDo(t *testing.T) {
	for _, like := range []config.Addresses{
		{Mode: config.ModeHook, Hook: []string{"move"}, WithinSubnet: true, MoveTime: 9 * time.Second},
		{Mode: config.ModeARP, FlapWindow: time.Minute},
	} {
		want := like
		want.Own, like.Own, like.Interface = []netip.Addr{netip.MustParseAddr("192.0.2.2")}, []netip.Addr{netip.MustParseAddr("192.0.2.1")}, "eth7"
		nodes, err := Extend(Options{Machines: []string{"10.0.0.4"}, Addresses: []string{"192.0.2.2"}}, config.Node{Addresses: like}, false, Roster{})
		if err != nil || !reflect.DeepEqual(nodes[0].Addresses, want) {
			t.Errorf("%+v, %v", nodes, err)
		}
	}
}
