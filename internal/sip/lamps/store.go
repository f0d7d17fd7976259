package lamps

import (
	"cmp"
	"errors"
	"fmt"

	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
)

// pageSize keeps an heir's reading from holding up the calls' commands.
const pageSize = 500

const errandPrefix = "errand/"

var errSuperseded = errors.New("the address has a later epoch")

// Ledger is the Store of a real server.
type Ledger struct{ *ledger.Session }

func subscriptionsOf(address cluster.Address) string {
	return "subscription/" + address.IP.String() + "/"
}

// mailboxKey differs for a later tenant of the same name. It ends with a slash, which no tenant or extension holds, so that it is the prefix of no other.
func mailboxKey(dir directory.Directory, mailbox Phone) string {
	return fmt.Sprintf("mailbox/%s/%d/%s/", mailbox.Tenant, dir.DeletedAt(mailbox.Tenant).UnixMilli(), mailbox.Extension)
}

func epochOf(address cluster.Address) ledger.Hold {
	return ledger.Hold{Address: address.IP, Since: address.Since()}
}

func (l Ledger) put(under ledger.Hold, note ledger.Note, done func(error)) {
	ledger.Submit(l.Session, ledger.Usual, &ledger.PutNote{Under: under, Note: note}, func(noted ledger.Noted, err error) {
		if noted.Superseded {
			err = cmp.Or(err, errSuperseded)
		}
		done(err)
	})
}

// PutSubscription implements Store.
func (l Ledger) PutSubscription(address cluster.Address, id string, value []byte, done func(error)) {
	l.put(epochOf(address), ledger.Note{Key: subscriptionsOf(address) + id, Value: value}, done)
}

// Subscriptions implements Store. Before the first page it shuts out the address's earlier holders.
func (l Ledger) Subscriptions(address cluster.Address, cursor string, done func([][]byte, string, error)) {
	list := func(_ ledger.Done, err error) {
		if err != nil {
			done(nil, "", err)
			return
		}
		l.page(subscriptionsOf(address), cursor, done)
	}
	if cursor == "" {
		ledger.Submit(l.Session, ledger.Usual, new(epochOf(address)), list)
	} else {
		list(ledger.Done{}, nil)
	}
}

// PutMailbox implements Store.
func (l Ledger) PutMailbox(key, summary string, done func(error)) {
	l.put(ledger.Hold{}, ledger.Note{Key: key, Value: []byte(summary)}, done)
}

// Mailbox implements Store.
func (l Ledger) Mailbox(key string, done func(string, error)) {
	ledger.Ask(l.Session, ledger.Usual, &ledger.ListNotes{Prefix: key, Limit: 1}, func(page ledger.NotePage, err error) {
		if len(page.Notes) == 0 {
			done("", err)
		} else {
			done(string(page.Notes[0].Value), err)
		}
	})
}

// PutErrand implements Store.
func (l Ledger) PutErrand(key string, value []byte, done func(error)) {
	l.put(ledger.Hold{}, ledger.Note{Key: errandPrefix + key, Value: value}, done)
}

// Errands implements Store.
func (l Ledger) Errands(cursor string, done func([][]byte, string, error)) {
	l.page(errandPrefix, cursor, done)
}

func (l Ledger) page(prefix, cursor string, done func([][]byte, string, error)) {
	ledger.Ask(l.Session, ledger.Usual, &ledger.ListNotes{Prefix: prefix, From: cursor, Limit: pageSize}, func(page ledger.NotePage, err error) {
		values := make([][]byte, len(page.Notes))
		for i, note := range page.Notes {
			values[i] = note.Value
		}
		done(values, page.Next, err)
	})
}
