package address

import (
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

func TestAStandbyAnswersItsNeighboursOnlyWhileItsLoanRuns(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	nettest.Must(t, netlink.AddrAdd(l.near, &netlink.Addr{IPNet: &net.IPNet{IP: own6.AsSlice(), Mask: net.CIDRMask(64, 128)}, Flags: unix.IFA_F_NODAD}))
	eventually(t, "address added", func() bool { return isLocal(own6) })
	conn := l.listenOverIPv6()
	keeper, mover := l.incarnation()
	defer mover.Close()
	lend := func(span time.Duration) {
		keeper.Extend(clock.BootNow().Add(3 * time.Second))
		_, err := keeper.Borrow(service, clock.BootNow().Add(span))
		nettest.Must(t, err)
		_, err = keeper.Borrow(service6, clock.BootNow().Add(span))
		nettest.Must(t, err)
	}
	lend(0)
	mover.(Ahead).StandIn(service, 2)
	mover.(Ahead).StandIn(service6, 2)
	answers, announcements := l.ask(service)
	if answered, announced := l.solicit(conn); answers+announcements > 0 || answered || announced {
		t.Fatalf("after the loan: %d answers and %d announcements; over IPv6, %t and %t", answers, announcements, answered, announced)
	}
	eventually(t, "an answer to ARP", func() bool {
		lend(3 * time.Second)
		answers, _ := l.ask(service)
		return answers > 0
	})
	eventually(t, "an answer to a solicitation", func() bool {
		lend(3 * time.Second)
		answered, _ := l.solicit(conn)
		return answered
	})
	if answers, _ := l.ask(service.Next()); answers > 0 || l.has(service.String()) {
		t.Error("it answers for another address, or has put the borrowed one on its interface")
	}
}
