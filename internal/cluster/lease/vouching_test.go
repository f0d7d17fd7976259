package lease

import (
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

// In each fault machine 1 has no lease for 5 s, the store takes no writes, and machine 0 is dead by the end.
func TestGrantorsVouchForALapseOnlyIfNoMajorityCanHaveReportedIt(t *testing.T) {
	const lapse = 5 * time.Second
	cutOff := func(b *bench) {
		b.cut = func(from, to int) bool { return (from == 1) != (to == 1) }
		b.run(lapse)
		b.freeze(true, 0)
		b.cut = func(int, int) bool { return false }
	}
	for name, c := range map[string]struct {
		fault   func(*bench)
		vouched bool
	}{
		"nobody had a lease": {func(b *bench) {
			b.freeze(true, 0, 2)
			b.run(lapse)
			b.freeze(false, 2)
		}, true},
		"it was cut off": {cutOff, false},
		"a grantor has forgotten that": {func(b *bench) {
			cutOff(b)
			m := b.machines[2]
			m.grantor = NewGrantorCore(m.name(), 7, b.now)
			b.change(func(*cluster.View) {})
		}, false},
	} {
		b := newBench(t, 3, 3, Default)
		b.change(func(v *cluster.View) { v.Level = level.Five })
		b.storeHangs = true
		b.run(2 * time.Second)
		c.fault(b)
		b.run(time.Second)
		if m := b.machines[1]; m.until <= b.now || (m.vouched > LongLapse) != c.vouched {
			t.Errorf("%s: its lease runs for %v, and %v of its lapse were vouched for", name, m.until.Sub(b.now), m.vouched)
		}
	}
}
