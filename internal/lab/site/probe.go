package site

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/scenario"
)

// ProbeAfter is the time from a fault until its victims' idle phones are called.
func ProbeAfter(s *scenario.Scenario) time.Duration { return s.Network.Overrun() + 5*time.Second }

// maxProbes is the most that are called for one fault.
const maxProbes = 500

// Probes reports whether a fault promises that its victims' phones stay reachable.
func Probes(fault scenario.Fault) bool {
	return fault.Expect == scenario.Survive || fault.Expect == scenario.ExpectDrain
}

// ProbeOrder is one share's part in calling the phones that registered at the addresses.
func (l *Layout) ProbeOrder(fault scenario.Fault, addresses []netip.Addr, share int) endpoint.Order {
	shares := len(l.Shares)
	return endpoint.Order{Probe: addresses, Max: (maxProbes + shares - 1 - share) / shares, Tag: fault.ID}
}

// PhonesAt counts the phones that first connect to the addresses.
func (l *Layout) PhonesAt(population *scenario.Population, addresses []netip.Addr) (count int) {
	servers := l.Addresses()
	for _, phone := range population.Phones {
		if slices.Contains(addresses, phone.Address(servers)) {
			count++
		}
	}
	return count
}
