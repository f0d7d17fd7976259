package delivery

import (
	"context"

	"stayline/internal/ledger/notes"
	"stayline/internal/voicemail/mailbox"
)

// relightClosed has the phones of mailboxes told that were closed or reopened with new messages. Each leader does that once.
func (e *expirer) relightClosed(ctx context.Context, tenant notes.Tenant) error {
	prefix := mailbox.TenantsMessages(tenant)
	for from := prefix; ; {
		page, err := e.Copy.Find(ctx, notes.Query{Prefix: prefix, From: from, Limit: 1})
		if err != nil || len(page.Notes) == 0 {
			return err
		}
		box, _ := mailbox.BoxOf(page.Notes[0].Key)
		closed := box.Closed(e.Directory())
		if from = max(box.Messages()+after, page.Notes[0].Key+after); closed == e.relit[box] {
			continue
		}
		state, err := e.Copy.Find(ctx, box.Query())
		if err == nil && box.Read(state).New > 0 {
			_, err = e.commit(ctx, box.Relight())
		}
		if err != nil {
			return err
		}
		e.relit[box] = closed
	}
}
