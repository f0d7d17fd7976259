package trial

import (
	"slices"
	"strings"
	"testing"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

func run(t *testing.T, link string, want ...Outcome) []Result {
	t.Helper()
	results := Run(t.Context(), config.Node{Addresses: config.Addresses{Interface: link}})
	if !slices.EqualFunc(results, want, func(r Result, o Outcome) bool { return r.Outcome == o }) {
		t.Fatalf("got %+v, want the outcomes %v", results, want)
	}
	return results
}

func TestMergingIsFoundBelowTheInterface(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, _ := nettest.Wire(t, "near", "far")
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "above"}}
	nettest.Must(t, netlink.LinkAdd(bridge))
	nettest.Must(t, netlink.LinkSetMaster(near, bridge))
	run(t, "above", Passed, Passed, Passed)
	tool, err := ethtool.NewEthtool()
	nettest.Must(t, err)
	defer tool.Close()
	nettest.Must(t, tool.Change("near", map[string]bool{"rx-gro": true, "rx-udp-gro-forwarding": true}))
	if message := run(t, "above", Passed, Passed, Failed)[2].Message; !strings.Contains(message, "ethtool -K near rx-udp-gro-forwarding off") {
		t.Errorf("the fix is not in %q", message)
	}
	run(t, "far", Passed, Passed, Passed)
}

func TestAnAdoptionThatDoesNotWorkIsFound(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.NFT(t, "table ip host { chain out { type filter hook output priority 0; tcp flags & psh == psh drop; }; }")
	run(t, "", Passed, Doubtful)
}

func TestWithoutPrivilegeNothingIsJudged(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.DropCapabilities(t)
	run(t, "", Forbidden, Forbidden)
}
