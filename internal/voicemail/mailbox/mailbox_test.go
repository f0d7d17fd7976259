package mailbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

var box, start = mailbox.Box{Tenant: notes.Tenant{Name: "acme"}, Extension: "101"}, time.Date(2030, time.May, 1, 0, 0, 0, 0, time.UTC)

type book struct {
	*testing.T
	ledger.Notebook
}

func newBook(t *testing.T) book { return book{t, ledger.Notebook{Log: ledgertest.New()}} }

func (b book) do(txn notes.Txn) bool {
	results, err := b.Commit(b.Context(), txn)
	nettest.Must(b.T, err)
	return results[0].Done
}

func (b book) find(query notes.Query) notes.Page {
	page, err := b.Find(b.Context(), query)
	nettest.Must(b.T, err)
	return page
}

// stored gives a value as a call has it after a takeover.
func stored[T any](value T) T {
	value, _ = codec.Decode[T](codec.Encode(value))
	return value
}

func (b book) state() mailbox.State { return stored(box.Read(b.find(box.Query()))) }

func (b book) folder(folder mailbox.Folder) (all []mailbox.Message) {
	for after := ""; ; after = all[len(all)-1].Key() {
		next := mailbox.ReadMessages(b.find(box.Next(folder, after)))
		if len(next) == 0 {
			return all
		}
		all = append(all, stored(next[0]))
	}
}

// Every transaction is made from a state that may be stale, and any earlier one may come again.
func TestCountsAndFilesAlwaysMatchTheMessages(t *testing.T) {
	const room = 12
	for seed := range uint64(30) {
		b, random := newBook(t), rand.New(rand.NewPCG(seed, 0))
		var made []notes.Txn
		for step := range 150 {
			id := sounds.ID{Call: ident.CallID(fmt.Sprintf("%024x", step))}
			draft := mailbox.Draft{Box: box, ID: id, At: start.Add(time.Duration(random.IntN(1e6)) * 500 * time.Microsecond), Greeting: random.IntN(8) == 0}
			file, all := sounds.NewFile(id, make([]byte, 1+random.IntN(99))), append(b.folder(mailbox.New), b.folder(mailbox.Saved)...)
			switch begun := b.do(draft.Begin(room, 1e9)); {
			case begun != (draft.Greeting || len(all) < room):
				t.Fatalf("seed %d: with %d messages a draft gets %v", seed, len(all), begun)
			case draft.Greeting:
				made = append(made, b.state().SetGreeting(&file))
			case begun:
				made = append(made, stored(draft).Deliver(file), draft.Deliver(file))
			}
			if len(all) > 0 {
				m := all[random.IntN(len(all))]
				made = append(made, []notes.Txn{m.Move(1 - m.Folder), m.Delete()}[random.IntN(2)])
			}
			for range 3 {
				b.do(made[max(0, len(made)-1-random.IntN(8))])
			}
			b.check()
		}
	}
}

func (b book) check() {
	state, unheard, saved := b.state(), b.folder(mailbox.New), b.folder(mailbox.Saved)
	var used int64
	var want, kept []string
	for _, m := range append(unheard, saved...) {
		used, want = used+int64(m.File.Samples), append(want, m.File.Name())
	}
	if state.Greeting != nil {
		used, want = used+int64(state.Greeting.Samples), append(want, state.Greeting.Name())
	}
	for _, note := range b.find(notes.Query{Prefix: sounds.FilePrefix, Limit: 999}).Notes {
		kept = append(kept, note.Key[len(sounds.FilePrefix):])
	}
	slices.Sort(want)
	key := mailbox.UsedKey(box.Tenant)
	if counted := notes.Count(b.find(notes.Named(key)).Value(key)); state.New != len(unheard) || state.Saved != len(saved) || counted != used || !slices.Equal(want, kept) {
		b.Fatalf("%+v counts %d bytes and keeps %d files, but has %d+%d messages, %d bytes and %d files", state, counted, len(kept), len(unheard), len(saved), used, len(want))
	}
}

func TestAQuotaOrAnUnavailableStoreRefusesOnlyNewDrafts(t *testing.T) {
	b := newBook(t)
	draft := func(take uint32) mailbox.Draft {
		return mailbox.Draft{Box: box, ID: sounds.ID{Call: "0123456789abcdef01234567", Take: take}, At: start}
	}
	deliver := func(take uint32) bool {
		return b.do(draft(take).Deliver(sounds.NewFile(draft(take).ID, make([]byte, 100))))
	}
	got := fmt.Sprint(b.do(draft(1).Begin(9, 100)), b.do(draft(2).Begin(9, 100)), deliver(1), b.do(draft(3).Begin(9, 100)))
	b.do(notes.Txn{Put: []notes.Note{{Key: sounds.UnavailableKey, Value: []byte{1}}}})
	if got += fmt.Sprint(" ", b.do(draft(4).Begin(9, 1e6)), deliver(2), deliver(3)); got != "true true true false false true false" {
		t.Error(got)
	}
}

func TestGuessesAreLimitedAcrossCalls(t *testing.T) {
	b, now := newBook(t), start.Add(123456789)
	var resets uint32
	guess := func(pin, provisioned string) mailbox.Verdict {
		verdict, txn := b.state().Guess(pin, mailbox.Provisioned{PIN: provisioned, Resets: resets}, now)
		if !b.do(txn) {
			t.Fatal("a guess on a fresh state fails")
		}
		return verdict
	}
	want := func(what string, got, wanted mailbox.Verdict) {
		if t.Helper(); got != wanted {
			t.Errorf("%s gets verdict %d", what, got)
		}
	}
	want("nothing, without a PIN", guess("", ""), mailbox.Wrong)
	_, first := b.state().Guess("0000", mailbox.Provisioned{PIN: "4711"}, now)
	if _, second := b.state().Guess("4711", mailbox.Provisioned{PIN: "4711"}, now); !b.do(first) || b.do(second) {
		t.Error("two calls guess on one count")
	}
	for range mailbox.MaxGuesses - 1 {
		want("a wrong PIN", guess("0000", "4711"), mailbox.Wrong)
	}
	want("the right PIN, too late", guess("4711", "4711"), mailbox.Locked)
	now = now.Add(6 * time.Minute)
	want("a wrong PIN after the lock", guess("0000", "4711"), mailbox.Wrong)
	now = now.Add(6 * time.Minute)
	want("the right PIN in the second lock", guess("4711", "4711"), mailbox.Locked)
	want("a newly provisioned PIN", guess("1234", "1234"), mailbox.Right)
	b.do(box.SetPIN("9999", mailbox.Provisioned{PIN: "1234"}))
	want("the replaced PIN", guess("1234", "1234"), mailbox.Wrong)
	want("the PIN set by phone", guess("9999", "1234"), mailbox.Right)
	want("that PIN after a reset", guess("9999", "5678"), mailbox.Wrong)
	resets = 2
	want("that PIN once the former one is provisioned again", guess("9999", "1234"), mailbox.Wrong)
	want("the one that is provisioned again", guess("1234", "1234"), mailbox.Right)
}
