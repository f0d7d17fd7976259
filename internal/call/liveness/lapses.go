package liveness

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

// keptLapses bounds a list. Past it the second is joined to the third, since only the first and the last date a bill.
const keptLapses = 16

// Outage is a time in which a fault kept an end from the call's owner.
type Outage struct {
	From time.Time `cbor:"1,keyasint,omitzero"`
	To   time.Time `cbor:"2,keyasint,omitzero"`
}

// lapse is a time in which the end could not be heard at one of its addresses.
type lapse struct {
	Outage
	kind lapseKind
}

type lapseKind uint8

const (
	brief lapseKind = iota
	// unexplained has no known beginning. From is only when it was noticed.
	unexplained
	// inherited was dated by an earlier owner, which knew its own faults better than its heir does.
	inherited
	// moved gave an anchor a new holder, which reports no stop of an end that it never hears.
	moved
	// long leaves the end missing until it gives a sign.
	long
)

// lapses are those of one address, in the order of their beginnings.
type lapses []lapse

// add leaves the same list whatever the order of the lapses, and however often each is told. Of those that had ended by
// the given time, it keeps only the last.
func (list *lapses) add(next lapse, past time.Time) {
	i, known := slices.BinarySearchFunc(*list, next, func(a, b lapse) int {
		return cmp.Or(a.From.Compare(b.From), a.To.Compare(b.To), cmp.Compare(a.kind, b.kind))
	})
	if known {
		return
	}
	all := slices.Insert(*list, i, next)
	back := all.end()
	all = slices.DeleteFunc(all, func(l lapse) bool { return !l.To.After(past) && l.To.Before(back) })
	if len(all) > keptLapses {
		all[2].Outage, all[2].kind = Outage{all[1].From, txn.Latest(all[1].To, all[2].To)}, max(all[1].kind, all[2].kind)
		all = slices.Delete(all, 1, 2)
	}
	*list = all
}

// end returns when the last was over, or zero.
func (list *lapses) end() (back time.Time) {
	for _, l := range *list {
		back = txn.Latest(back, l.To)
	}
	return back
}

// endOfThoseBefore is end for those that began before the given time.
func (list *lapses) endOfThoseBefore(at time.Time) time.Time {
	earlier := slices.DeleteFunc(slices.Clone(*list), func(l lapse) bool { return !l.From.Before(at) })
	return earlier.end()
}

// first returns the one that dates the run of those that count.
func (list *lapses) first(counts func(lapse) bool) (first lapse, found bool) {
	for _, l := range *list {
		if counts(l) && (!found || l.kind == inherited) {
			first, found = l, true
		}
	}
	return first, found
}
