package setup

import (
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/config"
)

func TestAHookIsBoundToItsSubnetOnlyIfItsSettingsSaySo(t *testing.T) {
	networks := []Network{{"eth0", netip.MustParsePrefix("10.0.1.5/24")}}
	hook := config.Addresses{Mode: config.ModeHook, Interface: "eth0", Own: []netip.Addr{netip.MustParseAddr("10.0.1.101")}}
	if got := Segments(hook, networks); got != nil {
		t.Errorf("by default it is bound to %v", got)
	}
	hook.WithinSubnet = true
	if got := Segments(hook, networks); !slices.Equal(got, []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24")}) {
		t.Errorf("it is bound to %v", got)
	}
}
