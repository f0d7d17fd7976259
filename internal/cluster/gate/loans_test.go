package gate

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

func TestKernelStopsAStandbyWhoseLeaseOutlastsItsLoan(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k, lent := newKeeper(t), netip.MustParseAddr("127.0.0.9")
	standby := newSender(t, net.Dialer{Control: control(k), LocalAddr: &net.UDPAddr{IP: lent.AsSlice()}})
	borrow := func(span time.Duration) clock.Boot {
		until := clock.BootNow().Add(span)
		_, err := k.Borrow(lent, until)
		nettest.Must(t, err)
		return until
	}
	expect := func(s sender, passes bool, when string) {
		t.Helper()
		openFor(k, long)
		s.expect(passes, when)
	}
	sleepUntil(borrow(short))
	expect(standby, false, "after the loan")
	expect(marked(t, k), true, "from its own address")
	nettest.Must(t, k.withKernel(k.kernel.reinstall))
	expect(standby, false, "after the table is made again")
	nettest.Must(t, k.Keep(lent))
	expect(standby, true, "as the holder")
	borrow(long)
	expect(standby, true, "under another loan")
	nettest.Must(t, k.Close())
	expect(standby, false, "under a loan, without a lease")
}
