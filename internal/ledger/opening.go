package ledger

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/store/replica"
)

// Import fills a ledger that is not open yet with what the root store held in format 1. It may be repeated, by any
// number of members, and does nothing after Open.
type Import struct {
	Calls   []Call
	Ended   []ident.CallID
	Phones  []Phone
	Notices []Notice
	Records []Record
	// Beats has each server's last heartbeat.
	Beats []Beat
}

// Beat is one server's heartbeat.
type Beat struct {
	Server ident.Incarnation
	Alive
}

func (b *Beat) code(c *coder) {
	number(c, &b.Server)
	b.Alive.code(c)
}

func (im *Import) code(c *coder) {
	structs(c, &im.Calls)
	list(c, &im.Ended, text)
	structs(c, &im.Phones)
	structs(c, &im.Notices)
	structs(c, &im.Records)
	structs(c, &im.Beats)
}

func (im *Import) apply(s *State, _ ident.Incarnation) Done {
	if s.open {
		return Done{}
	}
	for _, call := range im.Calls {
		s.replace(call.ID, s.calls.get(call.ID), &call)
	}
	for _, id := range im.Ended {
		s.ended.add(id, s.seconds)
	}
	for _, phone := range im.Phones {
		s.rebind(s.phone(phone.Path), phone)
	}
	for _, notice := range im.Notices {
		s.addNotice(notice)
	}
	for _, record := range im.Records {
		s.records.add(record)
	}
	for _, beat := range im.Beats {
		beat.apply(s, beat.Server)
	}
	return Done{}
}

const openPoll = 20 * time.Millisecond

// AwaitOpen returns the ledger's status once it is open.
func AwaitOpen(ctx context.Context, log replica.Log) (Status, error) {
	for {
		if status, err := Get(ctx, log, &GetStatus{}); status.Open || err != nil {
			return status, err
		}
		clock.Pause(ctx, openPoll)
	}
}

// Open ends the importing. Only the first has any effect.
type Open struct {
	// Serial is where the serials go on: above any that an archive or a sink may know.
	Serial ident.Serial
	// Forks are the histories of the root store, if the records were kept there until now, up to the revision Shared.
	Forks           []Fork
	Shared, Trimmed ident.Serial
}

func (o *Open) code(c *coder) {
	number(c, &o.Serial)
	structs(c, &o.Forks)
	number(c, &o.Shared)
	number(c, &o.Trimmed)
}

func (o *Open) apply(s *State, _ ident.Incarnation) Done {
	if s.open {
		return Done{}
	}
	own := s.status().Fork()
	s.open, s.serial, s.forks = true, max(s.serial, o.Serial), slices.Concat(o.Forks, []Fork{{own, o.Shared}})

	order := func(a, b Record) int { return cmp.Or(cmp.Compare(a.Serial, b.Serial), bytes.Compare(a.Body, b.Body)) }
	imported := slices.SortedFunc(slices.Values(s.records.records), order)
	s.records = pending{trimmed: o.Trimmed}
	for _, record := range slices.CompactFunc(imported, func(a, b Record) bool { return order(a, b) == 0 }) {
		s.records.add(record)
	}
	return Done{}
}
