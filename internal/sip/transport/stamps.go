package transport

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/sip/connection"
)

// A message is as old as its arrival at the machine. A process that was frozen or starved reads it much later, and its
// sender may have given it up by then.

const (
	// wakeEvery is how often the process checks that it runs. One that has not for pauseTime may have left bytes unread.
	wakeEvery = connection.OutageError
	pauseTime = 500 * time.Millisecond
	// stepSize is the least change of the machine's wall clock that counts as a step.
	stepSize = 50 * time.Millisecond
)

// stampSize holds a datagram's control message, which is a struct __kernel_timespec.
var stampSize = unix.CmsgSpace(16)

// stamps turns the kernel's times of arrival on one UDP socket into ages. Those times are on the machine's wall clock,
// which may be set while a datagram waits.
type stamps struct {
	// ahead is how far the wall clock was ahead of the boot clock, for the last datagram.
	ahead time.Duration
}

func wallAhead(wall time.Time, boot clock.Boot) time.Duration {
	return time.Duration(wall.UnixNano()) - time.Duration(boot)
}

// stampIn returns the time in a datagram's control message, or zero.
func stampIn(control []byte) time.Time {
	if len(control) < stampSize {
		return time.Time{}
	}
	data := control[unix.CmsgLen(0):]
	return time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
}

// age takes a stamp and both clocks' readings. After a step the stamp may be on either side of it, and the younger
// age that is possible counts.
func (s *stamps) age(stamp, wall time.Time, boot clock.Boot) time.Duration {
	if stamp.IsZero() {
		return 0
	}
	ahead, age := wallAhead(wall, boot), wall.Sub(stamp)
	if step := ahead - s.ahead; step.Abs() > stepSize && age-step > -stepSize && (step > 0 || age < -stepSize) {
		return max(0, age-step)
	}
	s.ahead = ahead
	return max(0, age)
}

// pauses finds the times in which the process did not run. It is safe for concurrent use.
type pauses struct {
	mu              sync.Mutex
	awake, from, to clock.Boot
}

func (t *Transport) watchClock() {
	var followed clock.Boot
	for running := true; running; running = clock.Pause(t.ctx, wakeEvery) {
		t.pauses.last(clock.BootNow())
		if from, to, over := t.lastOutage(); over && to != followed && to.Sub(from) >= backOffMatters {
			followed = to
			t.group.Go(func() { t.findBackOffs(from) })
		}
		if from := t.cuts.note(t.cfg.CutOff != nil && t.cfg.CutOff(), clock.BootNow()); from != 0 {
			t.group.Go(func() { t.findBackOffs(from) })
		}
	}
}

// last returns the last pause, which may be ending now.
func (p *pauses) last(now clock.Boot) (from, to clock.Boot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.awake != 0 && now.Sub(p.awake) > pauseTime {
		p.from, p.to = p.awake, now
	}
	p.awake = max(p.awake, now)
	return p.from, p.to
}

// receipt is when the bytes of a connection's last read arrived. The kernel keeps only the time of the newest.
type receipt struct {
	oldest, newest clock.Boot
	// drainedAt is when a read last left the socket empty. more says that the last read may not have.
	drainedAt clock.Boot
	more      bool
}

// note follows a read. It asks the kernel only for the first read, and for those that a pause has held up.
func (r *receipt) note(fd int, more bool, pauses *pauses) {
	now := clock.BootNow()
	r.oldest, r.newest, r.more = now, now, more
	if from, to := pauses.last(now); r.drainedAt == 0 || r.drainedAt < to {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			r.newest = clock.BootNow().Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
		}
		if r.oldest = r.newest; r.newest < to {
			r.oldest = min(from, r.newest)
		}
	}
	if !more {
		r.drainedAt = now
	}
}

// arrival dates a message. One that other bytes have followed may be as old as the pause in which they came.
func (r *receipt) arrival(followed bool) time.Time {
	switch {
	case r.newest == 0: // It came in a mark.
		return clock.Now()
	case followed || r.more:
		return r.oldest.Time()
	}
	return r.newest.Time()
}
