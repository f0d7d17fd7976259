package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

// expireEvery is how often the leader looks at the mailboxes of the tenants that limit how long messages are kept.
const expireEvery = 10 * time.Second

const unexpired trouble.Kind = "expiry_failing"

// after sorts after every key with the same prefix.
const after = "\xff"

// expirer deletes the notes of deleted tenants, and messages and recordings that are past their time, while the member leads.
type expirer struct {
	Config
	expiredAt time.Time
	relit     map[mailbox.Box]bool
	found     directory.Directory // The provisioning with which the member first led.
}

func (e *expirer) round(ctx context.Context) (failure error) {
	if !e.Leads() {
		return nil
	}
	if e.found == nil {
		reading, cancel := context.WithTimeout(ctx, ledgerPatience)
		defer cancel()
		found, err := e.Latest(reading)
		if err != nil {
			return err
		}
		e.found = found
	}
	due := time.Since(e.expiredAt) >= expireEvery
	for from := ""; ; {
		page, err := e.Copy.Find(ctx, notes.Query{Prefix: notes.TenantPrefix, From: from, Limit: 1})
		if err != nil || len(page.Notes) == 0 || !e.Leads() {
			if due && err == nil {
				e.expiredAt = time.Now()
			}
			return cmp.Or(err, failure)
		}
		tenant, _, ok := notes.ParseKey(page.Notes[0].Key)
		if from = tenant.Key(after); !ok {
			from = page.Notes[0].Key + after
		} else if err := e.guard(func() error { return e.tend(ctx, tenant, due) }); err != nil && e.Leads() {
			failure = fmt.Errorf("the old messages and recordings of %s are not deleted: %w", tenant.Name, err)
			e.Troubles.Raise(unexpired, failure.Error())
		}
	}
}

func (e *expirer) tend(ctx context.Context, tenant notes.Tenant, due bool) error {
	dir := e.Directory()
	if tenant.Deleted(dir) {
		return e.drop(ctx, tenant)
	} else if !due {
		return nil
	}
	settings, _ := dir.Tenant(tenant.Name)
	e.checkQuota(ctx, tenant, settings)
	return errors.Join(
		e.relightClosed(ctx, tenant),
		e.expire(ctx, tenant, func(t directory.Tenant) int { return int(t.MessageDays) }, e.expiredMessages),
		e.expire(ctx, tenant, func(t directory.Tenant) int { return int(t.RecordingDays) }, e.expiredRecordings))
}

func (e *expirer) drop(ctx context.Context, tenant notes.Tenant) error {
	var txns []notes.Txn
	for note, err := range ledger.EachNote(ctx, e.Copy, tenant.Key("")) {
		if err != nil {
			return err
		}
		txns = append(txns, voicemail.Drop(note))
	}
	return e.commitAll(ctx, txns)
}

// expiredMessages reads no further in a mailbox than its first message that may stay.
func (e *expirer) expiredMessages(ctx context.Context, tenant notes.Tenant, limit time.Time) (txns []notes.Txn, _ error) {
	const pageSize = 16
	prefix := mailbox.TenantsMessages(tenant)
	for from := prefix; from != ""; {
		page, err := e.Copy.Find(ctx, notes.Query{Prefix: prefix, From: from, Limit: pageSize})
		if err != nil {
			return nil, err
		}
		from = page.Next
		for _, m := range mailbox.ReadMessages(page) {
			if !m.At.Before(limit) {
				from = m.Box.Messages() + after
				break
			}
			txns = append(txns, m.Delete())
		}
	}
	return txns, nil
}

// expire deletes one kind of thing, if the tenant limits for how many days that is kept.
func (e *expirer) expire(ctx context.Context, tenant notes.Tenant, daysOf func(directory.Tenant) int, before func(context.Context, notes.Tenant, time.Time) ([]notes.Txn, error)) error {
	known, _ := e.Directory().Tenant(tenant.Name)
	days := daysOf(known)
	if found, _ := e.found.Tenant(tenant.Name); days == 0 || days == daysOf(found) && e.MayBeOld() { // The limit may have been raised since.
		return nil
	}
	txns, err := before(ctx, tenant, e.Now().AddDate(0, 0, -days))
	if len(txns) == 0 {
		return err
	}
	reading, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	dir, err := e.Latest(reading) // The limit may have been lifted.
	if err != nil {
		return err
	}
	if settings, _ := dir.Tenant(tenant.Name); daysOf(settings) != days {
		return nil
	}
	return e.commitAll(ctx, txns)
}

func (e *expirer) commitAll(ctx context.Context, txns []notes.Txn) error {
	for batch := range slices.Chunk(txns, batchSize) {
		if _, err := e.commit(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}
