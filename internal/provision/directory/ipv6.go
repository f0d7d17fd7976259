package directory

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// bracketsHoldIPv6 reports whether any brackets in a text hold an IPv6 address.
func bracketsHoldIPv6(text string) bool {
	_, rest, bracketed := strings.Cut(text, "[")
	inside, _, _ := strings.Cut(rest, "]")
	ip, _ := netip.ParseAddr(inside)
	return !bracketed || ip.Unmap().Is6()
}

// narrow reports whether a network is no wider than one carrier's can be.
func narrow(source netip.Prefix) bool {
	if source.Addr().Is6() {
		return source.Bits() >= 28 && !source.Addr().Is4In6()
	}
	return source.Bits() >= 8
}

// firstIPv6 returns the path of the first trunk that names an IPv6 address, or "".
func (f *File) firstIPv6() string {
	for i, t := range f.Trunks {
		if strings.Contains(t.Host+t.Domain, "[") || strings.Contains(t.Address, ":") || slices.ContainsFunc(t.Sources, func(p netip.Prefix) bool { return p.Addr().Is6() }) {
			return fmt.Sprint("file.trunks.", i)
		}
	}
	return ""
}
