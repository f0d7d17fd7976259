// Package memory is a store in one process's memory, for tests and the simulation.
package memory

import (
	"bytes"
	"slices"
	"sort"
	"strings"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// Core is the store's state. It has no lock, clock or goroutine, and the same calls give the same results,
// so a simulation can delay and reorder around it. The zero Core is an empty store.
type Core struct {
	rev      store.Revision
	entries  []store.Entry // In key order.
	log      []store.Entry // Every change, in order.
	now      time.Duration
	fleeting map[string]time.Duration // When each fleeting key may go.
}

// Rev returns the revision of the last change.
func (c *Core) Rev() store.Revision { return c.rev }

// Apply runs a transaction.
func (c *Core) Apply(txn store.Txn) store.Result {
	if err := txn.Check(); err != nil {
		return store.Result{Err: err}
	}
	result := store.Result{OK: !slices.ContainsFunc(txn.If, func(cond store.Cond) bool {
		entry, _ := c.Get(cond.Key)
		return entry.Rev != cond.Rev
	})}
	if result.OK {
		c.write(txn.Then)
	}
	result.Rev = c.rev
	for _, query := range txn.Reads {
		result.Pages = append(result.Pages, c.read(query))
	}
	return result
}

// ApplyAs runs a transaction of an incarnation's session: a write is refused once the incarnation is fenced.
func (c *Core) ApplyAs(writer ident.Incarnation, txn store.Txn) store.Result {
	if _, live := c.Get(store.WriterKey(writer)); !live && len(txn.Then) > 0 {
		return store.Result{Err: store.ErrFenced}
	}
	if len(txn.Then) > 0 {
		txn.Then = append(slices.Clip(txn.Then), store.Op{Key: store.WriterKey(writer)})
	}
	return c.Apply(txn)
}

// Get returns one key's entry.
func (c *Core) Get(key string) (store.Entry, bool) {
	if i, found := c.find(key); found {
		return c.entries[i], true
	}
	return store.Entry{}, false
}

// List returns the entries under a prefix, in key order.
func (c *Core) List(prefix string) []store.Entry {
	return c.read(store.Query{Key: prefix, Prefix: true}).Entries
}

// Changes returns the changes under a prefix that came after a revision, in order.
func (c *Core) Changes(prefix string, after store.Revision) []store.Entry {
	var changes []store.Entry
	for _, entry := range c.log[sort.Search(len(c.log), func(i int) bool { return c.log[i].Rev > after }):] {
		if strings.HasPrefix(entry.Key, prefix) {
			changes = append(changes, entry)
		}
	}
	return changes
}

// Advance lets time pass, and deletes the fleeting keys that are due.
func (c *Core) Advance(d time.Duration) {
	c.now += d
	var due []store.Op
	for key, at := range c.fleeting {
		if at <= c.now {
			due = append(due, store.Op{Key: key, Delete: true})
		}
	}
	slices.SortFunc(due, func(a, b store.Op) int { return strings.Compare(a.Key, b.Key) })
	c.write(due)
}

func (c *Core) write(ops []store.Op) {
	rev := c.rev + 1
	for _, op := range ops {
		i, found := c.find(op.Key)
		entry := store.Entry{Key: op.Key, Rev: rev, Deleted: op.Delete}
		delete(c.fleeting, op.Key)
		switch {
		case op.Delete && !found:
			continue
		case op.Delete:
			c.entries = slices.Delete(c.entries, i, i+1)
		default:
			entry.Value = bytes.Clone(op.Value)
			if !found {
				c.entries = slices.Insert(c.entries, i, entry)
			}
			c.entries[i] = entry
			if op.Fleeting {
				if c.fleeting == nil {
					c.fleeting = map[string]time.Duration{}
				}
				c.fleeting[op.Key] = c.now + store.FleetingLife
			}
		}
		c.rev, c.log = rev, append(c.log, entry)
	}
}

func (c *Core) read(query store.Query) store.Page {
	first, found := c.find(query.Key)
	end := first
	switch {
	case query.Prefix:
		end += sort.Search(len(c.entries)-first, func(i int) bool { return !strings.HasPrefix(c.entries[first+i].Key, query.Key) })
		above, _ := c.find(query.After + "\x00")
		first = min(max(first, above), end)
	case found:
		end++
	}
	if query.CountOnly {
		return store.Page{Count: end - first}
	}
	var page store.Page
	if query.Limit > 0 && end-first > query.Limit {
		end, page.More = first+query.Limit, true
	}
	page.Entries = append(page.Entries, c.entries[first:end]...)
	return page
}

func (c *Core) find(key string) (int, bool) {
	return slices.BinarySearchFunc(c.entries, key, func(e store.Entry, key string) int { return strings.Compare(e.Key, key) })
}
