package call_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
)

// promptTime is the length of every prompt.
const promptTime = 2 * time.Second

// player is the part of an anchor that plays, listens and records.
type player struct {
	listener uint64
	presses  []media.Press
}

// tellOfPlayer adds to a report, and says whether the call has yet to act on any of that.
func (w *world) tellOfPlayer(a *anchor, spec media.Spec, r *media.Report) (news bool) {
	now := media.InstantOf(w.now)
	if begun := w.prompts[spec.Remote]; spec.Prompt.Number != 0 && !slices.Contains(begun, spec.Prompt) {
		w.note("%s hears %s", spec.Remote, spec.Prompt.Sounds)
		w.prompts[spec.Remote] = append(begun, spec.Prompt)
	}
	if spec.Prompt.Number != 0 && now.Sub(spec.Prompt.At) >= promptTime {
		r.Played = spec.Prompt.Number
		for kind := range spec.Prompt.Sounds.All {
			r.Unplayed = r.Unplayed || kind == media.IsFile && w.books.unreadable
		}
	}
	if keys := spec.Keys; keys.On {
		for a.listener == 0 {
			a.listener = w.random.Uint64()
		}
		if keys.Listener != a.listener || int(keys.Count) < len(a.presses) {
			r.Keyed = &media.Keyed{Listener: a.listener, Follows: keys.Listener, Presses: a.presses}
		}
	} else {
		a.player = player{}
	}
	if tap := spec.Tap; tap.File != "" {
		r.Taped = &media.Taped{File: tap.File, Done: tap.Until != 0}
		if !a.heardAt.IsZero() {
			r.Taped.Spoke = max(0, media.InstantOf(a.heardAt).Sub(tap.From))
		}
		if w.books.taped[tap.File] = now.Sub(tap.From); w.books.full {
			r.Taped.Lost = 2 * time.Second
		}
	}
	return r.Played != 0 || r.Keyed != nil || r.Taped != nil && (r.Taped.Done || r.Taped.Lost > 0)
}

// press sends keys by RFC 4733. One that no anchor hears is lost.
func (w *world) press(c *calltest.Call, keys string) {
	for _, key := range []byte(keys) {
		w.note("%s presses %c", c.Audio, key)
		for _, h := range w.calls() {
			for _, spec := range h.anchors {
				if spec.Anchor == c.Server.Anchor && spec.Keys.On {
					a := w.hear(h, spec)
					a.presses = append(a.presses, media.Press{Key: key, Timestamp: uint32(w.now.UnixMilli())})
				}
			}
		}
		w.pass(150 * time.Millisecond)
	}
}

// pass is wait for a caller, who does not notice that the cluster is down.
func (w *world) pass(d time.Duration) {
	over := false
	w.after(d, func() { over = true })
	for !over {
		next := w.timers[0]
		w.timers, w.now = w.timers[1:], next.at
		next.f()
	}
}

// signal sends keys by INFO, without waiting for the responses.
func (w *world) signal(c *calltest.Call, keys string) {
	for _, key := range keys {
		c.Request(sipgo.INFO, "Content-Type: application/dtmf-relay\r\n", "Signal="+string(key)+"\r\nDuration=100\r\n")
		w.pass(150 * time.Millisecond)
	}
}

// said returns the prompts that an end has been played.
func (w *world) said(c *calltest.Call) (all []string) {
	for _, prompt := range w.prompts[c.Audio] {
		all = append(all, prompt.Sounds.String())
	}
	return all
}

func (w *world) lastSaid(c *calltest.Call) string {
	if said := w.said(c); len(said) > 0 {
		return said[len(said)-1]
	}
	return ""
}

// told waits until an end can hear, and its last prompt has the words.
func (w *world) told(c *calltest.Call, words string) {
	w.t.Helper()
	if !w.until(3*patience, func() bool {
		spec, open := w.anchorOf(c)
		return open && !spec.Mute && spec.Codecs.Play != media.NoCodec && strings.Contains(w.lastSaid(c), words)
	}) {
		w.allowDrop()
		w.failf("waited in vain for %q", words)
	}
}

// enter answers a prompt as a person would: again if asked again, until something else happens.
func (w *world) enter(c *calltest.Call, prompt, keys string, send func(*calltest.Call, string), taken func() bool) {
	w.t.Helper()
	for range 3 {
		w.told(c, prompt)
		before := len(w.said(c))
		send(c, keys)
		if w.until(2*patience, func() bool { return taken() || len(w.said(c)) > before && strings.Contains(w.lastSaid(c), prompt) }); taken() {
			return
		}
		if w.fault == none {
			break
		}
	}
	w.failf("%s was not taken", keys)
}

// choose is enter for keys that lead to another prompt.
func (w *world) choose(c *calltest.Call, prompt, keys, next string) {
	w.t.Helper()
	w.told(c, prompt)
	before := len(w.said(c))
	w.enter(c, prompt, keys, w.press, func() bool {
		return slices.ContainsFunc(w.said(c)[before:], func(said string) bool { return strings.Contains(said, next) })
	})
}

// books is the ledger's notes and the store of sounds.
type books struct {
	notes    map[string][]byte
	last     map[ident.CallID]call.Committed
	taped    map[string]time.Duration
	appended []notes.Note
	// full loses what is recorded, and hung fails every question.
	full, hung bool
	unreadable bool // No file can be played.
}

func newBooks() books {
	return books{notes: map[string][]byte{}, last: map[ident.CallID]call.Committed{}, taped: map[string]time.Duration{}}
}

func (b *books) commit(id ident.CallID, txn *notes.Txn) {
	if txn != nil && b.last[id].Number != txn.Number {
		b.last[id] = call.Committed{Number: txn.Number, Result: b.transact(txn)}
		if !b.last[id].Result.Done {
			return
		}
		b.hold(id, txn)
		for _, name := range txn.Taken() {
			b.notes[notes.HoldKey(name)] = []byte(id)
		}
	}
}

// anyTurn is every ticket's. Their times set them in order.
var anyTurn = strings.Repeat("0", notes.TurnLength)

// hold is for a transaction whose conditions are met.
func (b *books) hold(id ident.CallID, txn *notes.Txn) {
	maps.DeleteFunc(b.notes, func(key string, value []byte) bool {
		name, holder := notes.Note{Key: key, Value: value}.Holder()
		return holder == id && (slices.Contains(txn.Release, name) || slices.Contains(txn.Release, strings.Replace(name, anyTurn, notes.Turn, 1)))
	})
	for _, name := range txn.Hold {
		name = strings.Replace(name, notes.Turn, anyTurn, 1)
		if b.notes[notes.HoldKey(name)] == nil {
			b.notes[notes.HoldKey(name)], b.last[id] = []byte(id), call.Committed{Number: txn.Number, Result: notes.Result{Done: true, Held: name}}
			return
		}
	}
}

func (b *books) transact(txn *notes.Txn) notes.Result {
	for _, c := range txn.If {
		value := b.notes[c.Key]
		if !map[notes.Test]bool{
			notes.Equals: bytes.Equal(value, c.Value), notes.Begins: value != nil && bytes.HasPrefix(value, c.Value), notes.Below: notes.Count(value) < c.N,
			notes.Fewer: len(b.read(notes.Query{Prefix: c.Key, Limit: int(c.N)}).Notes) < int(c.N), notes.Takes: b.notes[notes.HoldKey(c.Key)] == nil,
		}[c.Test] {
			return notes.Result{Failed: c.Key}
		}
	}
	for _, note := range txn.Put {
		if _, appends := note.Appends(); appends {
			b.appended = append(b.appended, note)
		} else {
			b.notes[note.Key] = note.Value
		}
	}
	for _, add := range txn.Add {
		b.notes[add.Key] = binary.AppendVarint(nil, notes.Count(b.notes[add.Key])+add.N)
	}
	maps.DeleteFunc(b.notes, func(_ string, value []byte) bool { return value == nil })
	return notes.Result{Done: true}
}

func (b *books) read(q notes.Query) (page notes.Page) {
	for _, key := range slices.Sorted(maps.Keys(b.notes)) {
		if strings.HasPrefix(key, q.Prefix) && key >= q.From && (!q.Exact || key == q.Prefix) && bytes.HasPrefix(b.notes[key], q.Begins) && len(page.Notes) < q.Limit {
			page.Notes = append(page.Notes, notes.Note{Key: key, Value: b.notes[key]})
		}
	}
	return page
}

func (w *world) answer(ask call.Ask) call.Replied {
	replied := call.Replied{Serial: ask.Serial}
	switch {
	case w.books.hung:
		replied.Err = errors.New("no answer")
	case ask.Set != nil:
		next, _, err := w.dir.(*directory.Snapshot).With(directory.Change{Settings: []directory.Setting{*ask.Set}})
		if replied.Refused = err != nil; err == nil {
			w.dir = next
		}
	case ask.Count != nil: // Nobody is ahead.
	case ask.Notes != nil:
		replied.Page = w.books.read(*ask.Notes)
	default:
		replied.File = sounds.File{ID: *ask.Seal, Samples: int(w.books.taped[ask.Seal.String()].Seconds() * media.SampleRate), Sum: "sum"}
	}
	return replied
}
