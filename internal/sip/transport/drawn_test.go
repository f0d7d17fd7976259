package transport

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/sip/connection"
)

// takeOverSlowly has the network follow the address only after a move's time. It returns when it has.
func (r *crashRig) takeOverSlowly(move time.Duration) {
	var drawn atomic.Bool
	r.drawn = func(netip.Addr) bool { return drawn.Load() }
	r.succeed(r.crash())
	close(r.backup.mayFetch)
	time.Sleep(move)
	r.path.setDown(false)
	drawn.Store(true)
}

func TestAMessageIsDeliveredAsSoonAsItsAddressHasCome(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.sendOld(everything)
		r.path.setDown(true)
		r.path.lose(p.port, nil)
		r.takeOverSlowly(3200 * time.Millisecond) // The kernel's tries would be at 1, 3 and 5 s.
		p.want("old")
		if repeats := r.streamOf(p.flow).wire.info().Total_retrans; repeats > 0 {
			t.Errorf("it came only when the kernel had repeated %d segments", repeats)
		}
	})
}

func TestACallThatAPhoneHeldBackThroughAnyTakeoverIsHastenedAndDated(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		left, request := p.backOffForLong()
		back := time.Now()
		r.takeOver(left, func() {})
		if p.wantAnswered(request); time.Since(back) > longBackOff*3/4 {
			t.Errorf("the phone was unheard for %v", time.Since(back))
		}

		r.path.losesICMP.Store(true)
		left = r.crash()
		r.path.lose(p.port, phonesBytes)
		p.send(p.Invite("100"))
		r.takeOver(left, func() {})
		const heldFor = 3 * time.Second
		time.Sleep(heldFor)
		r.path.lose(p.port, nil)
		if age := time.Since(p.awaitRequest().at); age < heldFor-time.Second {
			t.Errorf("an INVITE from before the takeover counts as %v old", age)
		}
	})
}

func TestAPhoneThatIsCutOffFromItsHeirIsNotTakenForAGap(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		left, request := r.crash(), p.Register()
		r.path.lose(p.port, phonesBytes)
		p.send(request)
		r.takeOver(left, func() {})
		eventually(t, "the heir misses the request", func() bool {
			c := r.streamOf(p.flow)
			return c != nil && ask(c, (*connection.Machine).Suspected)
		})
		r.path.lose(p.port, everything)
		time.Sleep(gapCheckEvery)
		r.path.lose(p.port, phonesBytes) // It answers again, and its next try is far off.
		time.Sleep(2 * gapCheckEvery)
		r.path.lose(p.port, nil)
		if c := r.streamOf(p.flow); c != nil {
			hasten(c, 0)
		}
		p.wantAnswered(request)
	})
}
