package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const good = `name: s1
data_dir: data
secret_file: /etc/stayline/secret
endpoint: 192.0.2.1:7400
server: true
members:
  - {name: s1, endpoint: "192.0.2.1:7400"}
addresses:
  mode: arp
  interface: eth0
  own:
    - 192.0.2.101
`

func load(t *testing.T, text string) (Node, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestDefaultsAndRoundTrip(t *testing.T) {
	node, err := load(t, "\uFEFF"+strings.ReplaceAll(good, "\n", "\r\n"))
	if err != nil || node.Lease != DefaultLease || node.KernelGate != GateRequired || node.SIP.Port != 5060 || !filepath.IsAbs(node.DataDir) {
		t.Fatalf("%+v, %v", node, err)
	}
	path := filepath.Join(t.TempDir(), "again.yaml")
	if err := node.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !reflect.DeepEqual(again, node) {
		t.Errorf("%+v, %v", again, err)
	}
}

func TestMistakesNameTheLineAndTheFix(t *testing.T) {
	swap := func(old, wrong string) string { return strings.Replace(good, old, wrong, 1) }
	for want, text := range map[string]string{
		`:13: unknown field "leese"; did you mean "lease"?`:    good + "leese: 1s\n",
		":13: lease must be a duration with its unit":          good + "lease: 160\n",
		":13: lease: 1ms is not between":                       good + "lease: 1ms\n",
		":13: server is already set on line 5":                 good + "server: false\n",
		":14: port must be a whole number up to 65535":         good + "sip:\n  port: 70000\n",
		":13: a second document":                               good + "---\nname: s2\n",
		":4: endpoint must be an IP address and a port":        swap("192.0.2.1:7400", "192.0.2.1"),
		":12: each item of own must be an IP address":          swap("2.101", "2.301"),
		":12: addresses.own.0: 192.0.2.1 is the node's own":    swap("2.101", "2.1"),
		":13: addresses.own.0: 192.0.2.101 is the own address": swap("addresses:", "  - {name: s2, endpoint: \"192.0.2.101:7400\"}\naddresses:"),
		":9: addresses.mode: write arp, bgp, hook":             swap("arp", "vrrp"),
		":8: addresses.interface: name the interface":          swap("  interface: eth0\n", ""),
		":7: members.0.endpoint: s1 at 192.0.2.2:7400 clashes": swap(`"192.0.2.1:7400"`, `"192.0.2.2:7400"`),
		":5: server must be true or false":                     swap("true", "maybe"),
		"check the indentation":                                swap("  mode", "\tmode"),
		"the file is empty":                                    "",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "node.yaml") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestASettingMayBeAppendedAgainWithTheSameValue(t *testing.T) {
	if node, err := load(t, "max_calls: 500\n"+good+"max_calls: 500\r\n"); err != nil || node.MaxCalls != 500 {
		t.Errorf("%+v, %v", node, err)
	}
}

func TestAHooksRelativePathStartsAtTheFile(t *testing.T) {
	for written, beside := range map[string]bool{"./move": true, "move": false, "/bin/move": false} {
		node, err := load(t, strings.Replace(good, "mode: arp", "mode: hook\n  hook: ["+written+"]", 1))
		want := written
		if beside {
			want = filepath.Join(node.DataDir, "../move")
		}
		if err != nil || node.Addresses.Hook[0] != want {
			t.Errorf("%s gives %q, %v", written, node.Addresses.Hook, err)
		}
	}
}
