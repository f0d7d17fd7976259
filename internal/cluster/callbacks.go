package cluster

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/store"
)

const callBackPrefix = Prefix + "call-back/"

// CallBack says that a disabled trunk has carried an emergency call, and so must let the service call its number back.
type CallBack struct {
	Trunk  string    `cbor:"1,keyasint" level:"5"`
	Number string    `cbor:"2,keyasint" level:"5"`
	Until  time.Time `cbor:"3,keyasint" level:"5"`

	Rev store.Revision `cbor:"-"`
}

// Key returns its key.
func (c CallBack) Key() string { return callBackPrefix + c.Trunk + "/" + c.Number }

// CallBacksUntil returns the time at which the last of some of them ends, or zero if there are none.
func (v *View) CallBacksUntil(counts func(CallBack) bool) (until time.Time) {
	for _, c := range v.callBacks {
		if counts(c) && c.Until.After(until) {
			until = c.Until
		}
	}
	return until
}

// AwaitCallBack returns the write of one, and the removals of those that have ended.
func (v *View) AwaitCallBack(next CallBack, now time.Time) []store.Txn {
	txns := []store.Txn{{Then: []store.Op{{Key: next.Key(), Value: codec.Encode(next)}}}}
	for _, key := range slices.Sorted(maps.Keys(v.callBacks)) {
		if c := v.callBacks[key]; now.After(c.Until) {
			txns = append(txns, store.Txn{If: []store.Cond{{Key: key, Rev: c.Rev}}, Then: []store.Op{{Key: key, Delete: true}}})
		}
	}
	return txns
}

func (v *View) applyCallBack(entry store.Entry) error {
	if entry.Deleted {
		delete(v.callBacks, entry.Key)
		return nil
	}
	c, err := codec.Decode[CallBack](entry.Value)
	c.Rev = entry.Rev
	v.callBacks[entry.Key] = c
	return err
}
