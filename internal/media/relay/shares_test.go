package relay

import (
	"net/netip"
	"testing"

	"stayline/internal/cluster"
)

func TestSuccessiveHoldersShareNoPortUntilHalfAreUsed(t *testing.T) {
	s := newSite(t)
	ip, used := s.server().ip, map[netip.AddrPort]bool{}
	for range 2 {
		holder := s.server()
		s.change(move(ip, holder, false))
		check(t, holder.Hold(ip))
		for holder.FreePercent(ip) > 60 {
			at := must(holder.Allocate(ip, "call"))
			if used[at] {
				t.Fatalf("%s was given out again", at)
			}
			used[at] = true
		}
		holder.Close()
	}
}

func TestAnHeirTakesItsPredecessorsQuarterLast(t *testing.T) {
	s := newSite(t)
	ip, used := s.server().ip, map[netip.AddrPort]bool{}
	for _, count := range []int{200, 700} {
		holder := s.server(func(c *Config) { c.Media.FirstPort, c.Media.LastPort = 20000, 21999 })
		s.change(move(ip, holder, false))
		check(t, holder.Hold(ip))
		for range count {
			at := must(holder.Allocate(ip, "call"))
			if used[at] {
				t.Fatalf("%s was given out again", at)
			}
			used[at] = true
		}
		holder.Close()
	}
}

func TestAFixedAddressThatReturnsSharesNoPortWithItsLastTenure(t *testing.T) {
	s := newSite(t)
	ip, used := s.server().ip, map[netip.AddrPort]bool{}
	for range 2 {
		holder := s.server(func(c *Config) { c.Media.FirstPort, c.Media.LastPort = 20000, 21999 })
		s.change(move(ip, s.server(), false))
		s.change(func(v *cluster.View) {
			move(ip, holder, false)(v)
			address := v.Addresses[ip]
			address.Fixed = true
			v.Addresses[ip] = address
		})
		check(t, holder.Hold(ip))
		for range 400 {
			at := must(holder.Allocate(ip, "call"))
			if used[at] {
				t.Fatalf("%s was given out again", at)
			}
			used[at] = true
		}
		holder.Close()
	}
}
