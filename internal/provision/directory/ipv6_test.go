package directory

import (
	"net/netip"
	"testing"

	"stayline/internal/base/level"
)

func TestTrunksOnIPv6AreCheckedAndNeedTheirLevel(t *testing.T) {
	from := func(network string) *Trunk {
		return &Trunk{Host: "carrier.test", Sources: []netip.Prefix{netip.MustParsePrefix(network)}}
	}
	for trunk, valid := range map[*Trunk]bool{
		{Host: "[2001:db8::1]"}: true, {Host: "[2001:db8::1]:5070"}: true, {Host: "carrier.test", Address: "2001:db8::2"}: true, from("2001:db8::/32"): true,
		{Host: "2001:db8::1"}: false, {Host: "[2001:db8]"}: false, {Host: "[192.0.2.1]"}: false, from("2000::/8"): false, from("::ffff:0:0/96"): false,
	} {
		trunk.Name = "main"
		change := Change{File: File{Trunks: []Trunk{*trunk}}}
		if _, err := Build(change.File); (err == nil) != valid || valid && (change.Fits(level.One) == nil || change.Fits(level.Two) != nil) {
			t.Errorf("%+v: %v; at level 1: %v", trunk, err, change.Fits(level.One))
		}
	}
}
