package router

import (
	"net/netip"
	"os"
	"strings"
	"testing"
)

func TestTheManualGivesTheFilesThatAreUsed(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/bgp.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range []Kind{BIRD, FRR} {
		text, err := Config{
			Kind: kind, ID: netip.MustParseAddr("10.0.0.12"), Rack: netip.MustParsePrefix("192.0.2.0/24"),
			Services: netip.MustParsePrefix("203.0.113.0/24"), Password: "PASSWORD", Routers: []netip.Addr{netip.MustParseAddr("10.0.0.13")},
		}.Text()
		if err != nil || !strings.Contains(string(page), text) {
			t.Errorf("%v; docs/reference/bgp.md lacks:\n%s", err, text)
		}
	}
}
