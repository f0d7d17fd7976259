package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/marks"
)

func phonesBytes(s segment) bool { return !s.toPhone && len(s.data) > 0 }

func (c *stream) holdsNothingBack() bool {
	return c.isOpen() && ask(c, func(m *connection.Machine) bool { return !m.Suspected() && !m.Stalled() }) && c.wire.read.Load() == 0
}

// sendUnacknowledged sends a request that gets into a mark, while nothing reaches the phone.
func (p *crashPhone) sendUnacknowledged() {
	p.r.path.lose(p.port, func(s segment) bool { return s.toPhone })
	p.send(p.Register())
	p.awaitMark("the request", hasRequest)
}

func TestAnInviteThatFollowsAnOutageIsAsOldAsWhatWentUnacknowledgedInIt(t *testing.T) {
	const outage = 2 * pauseTime
	r := newRig(t, someIP(), Config{})
	stalled, idle := r.dial("tcp"), r.dial("tcp")
	r.lastOutage()
	r.shut.Store(true)
	stalled.send(stalled.Invite("101"))
	first := await(t, r.arrivals).at
	time.Sleep(outage)
	reopened := clock.Now()
	r.shut.Store(false)
	stalled.send(stalled.Invite("102"))
	if later := await(t, r.arrivals).at.Sub(first); later > outage/2 {
		t.Errorf("the second is dated %v after the first", later)
	}
	idle.send(idle.Invite("103"))
	if age := reopened.Sub(await(t, r.arrivals).at); age > outage/2 {
		t.Errorf("one that nothing held back is %v old", age)
	}
}

func TestAnHeirDatesTheInvitesThatWaitedThroughAnOutage(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	stalled, read, idle := r.newPhone("stalled", nil), r.newPhone("read", nil), r.newPhone("idle", nil)
	read.send(read.Invite("101"))
	read.awaitMark("the INVITE", func(p connection.Mark) bool { return len(p.Unhandled) > 0 })
	r.path.lose(stalled.port, phonesBytes)
	stalled.send(stalled.Invite("101"))
	stalled.send(stalled.Invite("102"))
	left, sent := r.crash(), clock.Now()
	time.Sleep(2 * time.Second)
	r.afterOutage = true
	r.takeOver(left, func() {})
	read.awaitMark("the INVITE", func(p connection.Mark) bool { return len(p.Unhandled) > 0 })
	await(t, r.site(nearEnd).arrivals.settled)
	r.afterOutage = false
	r.takeOver(r.crash(), func() {}) // The next knows of no outage.
	eventually(t, "the idle phone has been heard", func() bool {
		c := r.streamOf(idle.flow)
		return c != nil && c.holdsNothingBack()
	})
	r.path.lose(stalled.port, nil)
	for _, p := range []*crashPhone{read, stalled, stalled} {
		if late := p.awaitRequest().at.Sub(sent); late > time.Second {
			t.Errorf("%s: an INVITE is dated %v after it was sent", p.name, late)
		}
	}
	sent = clock.Now()
	idle.send(idle.Invite("101"))
	if early := sent.Sub(idle.awaitRequest().at); early > time.Second {
		t.Errorf("a new INVITE is dated %v before it was sent", early)
	}
}

func TestAnHeirAcknowledgesWhatCameInAnOutageWithoutBeingAsked(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.sendUnacknowledged()
		left := r.crash()
		r.path.lose(p.port, phonesBytes) // Its next try is far off.
		r.afterOutage = true
		r.takeOver(left, func() {})
		(&client{Conn: p.tcp, t: t}).awaitAcknowledged()
	})
}

func TestAPhoneThatBacksOffAfterAnOutageIsNotTakenForAGap(t *testing.T) { backOffThrough(t, 1) }

func TestAPhoneThatBacksOffIsNotTakenForAGapByASecondHeir(t *testing.T) { backOffThrough(t, 2) }

func backOffThrough(t *testing.T, heirs int) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		left := r.crash()
		for i := range left {
			left[i].Age += time.Minute
		}
		r.path.lose(p.port, phonesBytes) // Its next try is far off.
		request := p.Register()
		p.send(request)
		r.takeOver(left, func() {})
		for range heirs - 1 {
			await(t, r.site(nearEnd).arrivals.settled)
			r.takeOver(r.crash(), func() {})
		}
		time.Sleep(2*gapCheckEvery + time.Second)
		r.path.lose(p.port, nil)
		p.wantAnswered(request)
	})
}

func TestAPhoneThatBacksOffInASlowMoveIsNotTakenForAGap(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		left, drawn := r.crash(), make(chan bool, 1)
		r.path.lose(p.port, phonesBytes)
		request := p.Register()
		p.send(request)
		r.drawn = func(netip.Addr) bool { return len(drawn) > 0 }
		r.takeOver(left, func() {})
		time.Sleep(2*gapCheckEvery + time.Second)
		drawn <- true
		r.path.lose(p.port, nil)
		p.wantAnswered(request)
	})
}

// backOffForLong has the phone send a request that is lost with its holder, and returns once its next try is far off.
func (p *crashPhone) backOffForLong() (left []marks.Mark, request []byte) {
	raw, _ := p.tcp.(*net.TCPConn).SyscallConn()
	left, request = p.r.crash(), p.Register()
	p.send(request)
	eventually(p.t, "the phone has backed off", func() (far bool) {
		nettest.Must(p.t, rawconn.Control(raw, func(fd int) error {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			far = err == nil && time.Duration(info.Rto)*time.Microsecond > longBackOff
			return err
		}))
		return far
	})
	return left, request
}

const longBackOff = 10 * time.Second

func (p *crashPhone) wantHeardSoonAfterAnOutage() {
	left, request := p.backOffForLong()
	p.r.afterOutage = true
	back := time.Now()
	p.r.takeOver(left, func() {})
	if p.wantAnswered(request); time.Since(back) > longBackOff*3/4 {
		p.t.Errorf("BUG: the phone was unheard for %v", time.Since(back))
	}
}

func TestAPhoneWhoseBytesWereLostInAnOutageIsHeardSoonAfterIt(t *testing.T) {
	withPhone(t, func(_ *crashRig, p *crashPhone) { p.wantHeardSoonAfterAnOutage() })
}

func TestARepeatedSegmentLeavesNoDoubtOnLaterInvites(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.sendUnacknowledged()
		r.afterOutage = true
		r.takeOver(r.crash(), func() {})
		eventually(t, "the phone has sent its request again", func() bool {
			if c := r.streamOf(p.flow); c != nil {
				return c.isOpen() && c.wire.info().Data_segs_in > 0
			}
			return false
		})
		r.path.lose(p.port, nil)
		eventually(t, "it is known to hold nothing back", r.streamOf(p.flow).holdsNothingBack)
	})
}
