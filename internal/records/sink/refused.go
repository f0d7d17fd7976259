package sink

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
	"stayline/internal/store"
)

var refusedGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "stayline_records_refused", Help: "Call records that the webhook refused, and that are set aside.",
})

// Resend gives a record that is set aside another try, at whichever member first sees it. It reports false if there
// is no such record.
func Resend(ctx context.Context, client store.Client, id ident.CallID) (bool, error) {
	for {
		found, err := client.Do(ctx, store.Txn{Reads: []store.Query{{Key: records.RefusedKey(id)}}})
		if err != nil || len(found.Pages[0].Entries) == 0 {
			return false, err
		}
		entry := found.Pages[0].Entries[0]
		refused, err := codec.Decode[records.Refused](entry.Value)
		if err != nil {
			return false, err
		}
		refused.Resending, refused.Claimed = true, false
		if result, err := client.Do(ctx, replace(entry, refused)); err != nil || result.OK {
			return true, err
		}
	}
}

func replace(entry store.Entry, refused records.Refused) store.Txn {
	return store.Txn{If: []store.Cond{{Key: entry.Key, Rev: entry.Rev}}, Then: []store.Op{{Key: entry.Key, Value: codec.Encode(refused)}}}
}

// These keep a receiver that refuses everything from filling the store. Past either, records wait as in an outage.
const (
	maxRefused      = 10_000
	maxRefusedBytes = 64 << 20
)

// setAside keeps a whole copy, which any member can list and resend.
func (w *Webhook) setAside(ctx context.Context, record records.Record, reason error) error {
	counted, err := w.store.Do(ctx, store.Txn{Reads: []store.Query{{Key: records.RefusedPrefix, Prefix: true, CountOnly: true}}})
	if err != nil {
		return err
	}
	if counted.Pages[0].Count >= maxRefused || w.refusedBytes.Load() >= maxRefusedBytes {
		return fmt.Errorf("%d records are set aside already: %w", counted.Pages[0].Count, reason)
	}
	refused := records.Refused{Record: record, Reason: reason.Error(), At: clock.Now().UTC()}
	_, err = w.store.Do(ctx, store.Txn{Then: []store.Op{{Key: records.RefusedKey(record.ID), Value: codec.Encode(refused)}}})
	return err
}

// tendRefused counts the records that are set aside, and sends those that an operator asks for, until ctx ends.
func (w *Webhook) tendRefused(ctx context.Context) {
	known := map[string]int{} // The size of each.
	w.store.Mirror(ctx, records.RefusedPrefix, func(_ store.Revision, changes []store.Entry) {
		for _, entry := range changes {
			w.refusedBytes.Add(int64(len(entry.Value) - known[entry.Key]))
			if known[entry.Key] = len(entry.Value); entry.Deleted {
				delete(known, entry.Key)
			} else if refused, err := codec.Decode[records.Refused](entry.Value); err == nil && refused.Claimed {
				time.AfterFunc(2*webhookPatience, func() { w.resend(ctx, entry, refused) }) // In case that member has died.
			} else if err == nil && refused.Resending {
				w.resend(ctx, entry, refused)
			}
		}
		refusedGauge.Set(float64(len(known)))
	})
}

// resend does nothing unless this member is the first to claim the entry as it stands.
func (w *Webhook) resend(ctx context.Context, entry store.Entry, refused records.Refused) {
	refused.Claimed = true
	claim, err := w.store.Do(ctx, replace(entry, refused))
	if entry.Rev = claim.Rev; err != nil || !claim.OK {
		return
	}
	txn := store.Txn{Then: []store.Op{{Key: entry.Key, Delete: true}}}
	if err := w.postAtItsPace(ctx, refused.Record, longestPace); err != nil {
		txn = replace(entry, records.Refused{Record: refused.Record, Reason: err.Error(), At: clock.Now().UTC()})
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, _ = w.store.Do(ctx, txn) // The record stays listed, and can be sent again.
}
