package gate

import (
	"errors"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

const (
	// slotLinger keeps a slot well past its time, since the kernel's ticks may lag; its timeout only clears it away.
	slotLinger = time.Second
	// furthest bounds how far ahead slots are added.
	furthest = 3 * time.Second
)

// deadline is what the kernel has been told of one mark.
type deadline struct {
	mark     []byte
	nextSlot time.Duration // Since 1970: the first slot not yet added.
	offset   time.Duration // The wall clock less the boot clock, when slots were last added.
}

// tick is the step of the kernel's timeouts.
var tick = func() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &ts) // Fails only for an unknown clock.
	return time.Duration(ts.Nano())
}()

// sinceTick is how much of the kernel's present tick has passed.
func sinceTick() time.Duration {
	var exact, coarse unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &exact)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &coarse)
	return min(max(time.Duration(exact.Nano()-coarse.Nano()), 0), tick)
}

// timeouts are those that the rules can give, shortest first. Each is a whole number of ticks, rounded up to
// the milliseconds that the kernel takes and then rounds down again.
var timeouts = func() (all []time.Duration) {
	for t := tick; t <= furthest+tick; t += coarseness(t) {
		all = append(all, (t + time.Millisecond - 1).Truncate(time.Millisecond))
	}
	return all
}()

// coarseness is the step between the timeouts near a span: a tick or two, or a sixteenth of a long one.
func coarseness(span time.Duration) time.Duration { return max(span/16, slot, tick).Truncate(tick) }

// timeoutWithin rounds down. The shortest timeout ends at the next tick.
func timeoutWithin(span time.Duration) time.Duration {
	longer := sort.Search(len(timeouts), func(i int) bool { return timeouts[i].Truncate(tick) > span })
	return timeouts[max(longer-1, 0)]
}

// allowUntil returns until when the kernel is sure to let packets pass.
func (k *kernel) allowUntil(d *deadline, until clock.Boot) (clock.Boot, error) {
	// In this order, a pause between the two readings makes the deadline earlier.
	wall, now := time.Duration(time.Now().UnixNano()), clock.BootNow()
	span := min(until.Sub(now), furthest)
	return until.Add(-max(slot, coarseness(span+tick))), k.allow(d, wall, now, span)
}

// allow sets both conditions, for the span from the moment at which the clocks read wall and now.
func (k *kernel) allow(d *deadline, wall time.Duration, now clock.Boot, span time.Duration) error {
	if span <= 0 {
		return nil
	}
	began, offset := clock.BootNow(), wall-time.Duration(now)
	stepped := (offset - d.offset).Abs() > slot
	d.offset = offset
	current, last := wall&^(slot-1), (wall+span)&^(slot-1)-slot
	if stepped || d.nextSlot < current {
		d.nextSlot = current
	}
	addFrom := func(first time.Duration) error {
		// The last slot is sent even if it is there, for the sake of the timeout.
		for start := min(first, last); start <= last; start += slot {
			// The kernel counts whole ticks from the last one.
			left := span - clock.BootNow().Sub(began) + sinceTick()
			if err := k.send(renewal(d.mark, start, timeoutWithin(left))); err != nil {
				return err
			}
			d.nextSlot = max(d.nextSlot, start+slot)
		}
		return nil
	}
	first := d.nextSlot
	if err := addFrom(first); err != nil || first == current {
		return err
	}
	// Another process may have made a flushed table again, without the earlier slots.
	if err := k.send(inquiry(d.mark, min(first, last)-slot)); !errors.Is(err, errUnheeded) {
		return err
	}
	return addFrom(current)
}
