package delivery

import (
	"context"
	"slices"
	"time"

	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/voicemail/mailbox"
)

// expireEvery is how often the leader looks at the mailboxes of the tenants that limit how long messages are kept.
const expireEvery = 10 * time.Second

// after sorts after every key with the same prefix.
const after = "\xff"

// expirer deletes the notes of deleted tenants, and messages that are past their time, while the member leads.
type expirer struct {
	Config
	expiredAt time.Time
}

func (e *expirer) round(ctx context.Context) error {
	if !e.Leads() {
		return nil
	}
	due := time.Since(e.expiredAt) >= expireEvery
	for from := ""; ; {
		page, err := e.Copy.Find(ctx, notes.Query{Prefix: notes.TenantPrefix, From: from, Limit: 1})
		if err != nil || len(page.Notes) == 0 {
			if due && err == nil {
				e.expiredAt = time.Now()
			}
			return err
		}
		tenant, _, ok := notes.ParseKey(page.Notes[0].Key)
		dir := e.Directory()
		settings, _ := dir.Tenant(tenant.Name)
		switch from = tenant.Key(after); {
		case !ok:
			from = page.Notes[0].Key + after
		case tenant.Deleted(dir):
			err = e.drop(ctx, tenant)
		case due && settings.MessageDays > 0:
			err = e.expire(ctx, tenant, settings.MessageDays)
		}
		if err != nil {
			return err
		}
	}
}

func (e *expirer) drop(ctx context.Context, tenant notes.Tenant) error {
	var txns []notes.Txn
	for note, err := range ledger.EachNote(ctx, e.Copy, tenant.Key("")) {
		if err != nil {
			return err
		}
		txns = append(txns, mailbox.Drop(note))
	}
	return e.commitAll(ctx, txns)
}

// expire reads no further in a mailbox than its first message that may stay.
func (e *expirer) expire(ctx context.Context, tenant notes.Tenant, days int) error {
	const pageSize = 16
	var txns []notes.Txn
	limit, prefix := e.Now().AddDate(0, 0, -days), mailbox.TenantsMessages(tenant)
	for from := prefix; from != ""; {
		page, err := e.Copy.Find(ctx, notes.Query{Prefix: prefix, From: from, Limit: pageSize})
		if err != nil {
			return err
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
	if len(txns) == 0 {
		return nil
	}
	reading, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	dir, err := e.Latest(reading) // The limit may have been lifted.
	if err != nil {
		return err
	}
	if settings, _ := dir.Tenant(tenant.Name); settings.MessageDays != days {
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
