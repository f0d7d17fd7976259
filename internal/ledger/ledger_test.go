package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

var x, y = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")

func id(n int) ident.CallID { return ident.CallID(fmt.Sprintf("%024x", n)) }

func must[A any](answer A, err error) A {
	if err != nil {
		panic(err)
	}
	return answer
}

func save(s *ledger.Session, writes ...ledger.Write) ledger.Saved {
	return must(ledgertest.Submit(s, &ledger.Save{Writes: writes}))
}

func write(n int, serial ident.Serial, uses ...string) ledger.Write {
	return ledger.Write{Call: ledger.Call{ID: id(n), Serial: serial, Via: x, Uses: uses, Value: []byte("value")}}
}

func end(n int, serial ident.Serial) ledger.Write {
	return ledger.Write{Call: ledger.Call{ID: id(n), Serial: serial}, Record: []byte("record"), End: true}
}

func want[T comparable](t *testing.T, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Fatalf("%s is %v, want %v", what, got, wanted)
	}
}

func TestLimitsChangeWithTheCall(t *testing.T) {
	log := ledgertest.New()
	a, b := log.Session(t.Context(), 1), log.Session(t.Context(), 2)
	first := save(a, write(1, 0, "tenant", "trunk", "trunk"))
	want(t, "the counts", fmt.Sprint(first.Counts), "[[1 2 2]]")
	want(t, "a second admission", save(b, write(1, 0, "tenant")).Refusal, ledger.Taken)
	want(t, "a save by another server", save(b, write(1, first.Serial)).Refusal, ledger.Taken)
	want(t, "a pair with one stale write", save(a, write(2, 0, "tenant"), write(1, first.Serial-1)).Refusal, ledger.Taken)
	want(t, "the counts", fmt.Sprint(save(b, write(2, 0, "tenant")).Counts), "[[2]]")
	want(t, "the counts after an end", fmt.Sprint(save(a, end(1, first.Serial), write(3, 0, "tenant", "trunk")).Counts), "[[] [2 1]]")
	want(t, "the pending records", len(log.State.Pending(0)), 1)
}

func TestAnEndedIDIsRefusedForItsTime(t *testing.T) {
	log, uptime := ledgertest.New(), time.Duration(0)
	var sessions []*ledger.Session
	for self := range ident.Incarnation(5) {
		sessions = append(sessions, ledger.NewSession(t.Context(), ledger.SessionConfig{Log: log, Self: self + 1, Run: 1, Uptime: func() time.Duration { return uptime }}))
	}
	save(sessions[0], end(1, 0))
	uptime = time.Hour // An outage must not count: INVITEs wait through it too.
	seconds := 0
	for ; save(sessions[0], write(1, 0)).Refusal == ledger.Taken; seconds++ {
		uptime += time.Second
		for _, s := range sessions {
			must(ledgertest.Submit(s, &ledger.Alive{}))
		}
	}
	if seconds < ledger.EndedSeconds || seconds > 90 {
		t.Errorf("the id was refused for %d s", seconds)
	}
}

func TestClaimsNeedAFenceOrAnOffer(t *testing.T) {
	log := ledgertest.New()
	lost, b, c := log.Session(t.Context(), 1), log.Session(t.Context(), 2), log.Session(t.Context(), 3)
	offered := write(2, 0)
	offered.Offered = true
	serial := save(lost, write(1, 0), offered).Serial
	claim := &ledger.Claim{Bids: []ledger.Bid{{ID: id(1), Serial: serial}, {ID: id(2), Serial: serial}}}
	won := func(s *ledger.Session) string { return fmt.Sprintf("%s", must(ledgertest.Submit(s, claim)).Values) }
	list := func() ledger.Share { return ledger.Inspect(log.State, &ledger.ListShare{Of: 1, Via: []netip.Addr{x}}) }

	stale := list()
	want(t, "what is won before the fence", won(b), "[ value]")
	fresh := list()
	fenced := must(ledgertest.Submit(b, &ledger.Fence{Server: 1}))
	want(t, "the fence's word for a list from before the last change", fenced.LastChange == stale.LastChange, false)
	want(t, "the fence's word for a list from after it", fenced.LastChange == fresh.LastChange, true)
	if _, err := ledgertest.Submit(lost, &ledger.Save{Writes: []ledger.Write{write(1, serial)}}); !errors.Is(err, store.ErrFenced) {
		t.Fatalf("a fenced server's save: %v", err)
	}
	want(t, "what is won after the fence", won(c), "[value ]")
	want(t, "what is won a second time", won(b), "[ ]")
	want(t, "a later fence's answer", must(ledgertest.Submit(c, &ledger.Fence{Server: 1})), fenced)
	want(t, "the head", ledger.Inspect(log.State, &ledger.FindCall{ID: id(1)}), ledger.Head{Owner: 3, Epoch: 2})
	want(t, "none left", list().NoneLeft, true)
}

func TestEachDealtCallIsInOneSurvivorsList(t *testing.T) {
	const calls = 60
	log, among, listed := ledgertest.New(), cluster.Deal{2, 3, 4}, 0
	lost := log.Session(t.Context(), 1)
	for n := range calls {
		save(lost, write(n, 0))
	}
	for _, to := range among {
		for _, call := range must(ledger.Get(t.Context(), log, &ledger.ListDealt{ListShare: ledger.ListShare{Of: 1}, Dealt: []netip.Addr{x}, Among: among, To: to})).Calls {
			listed++
			want(t, "the survivor", among.To(call.ID), to)
		}
	}
	want(t, "the calls listed", listed, calls)
}

func TestBindingsUnderAnOldEpochAreRefused(t *testing.T) {
	log := ledgertest.New()
	s := log.Session(t.Context(), 1)
	bind := func(under ledger.Hold, serial ident.Serial) ledger.Bound {
		phone := ledger.Phone{Path: "acme/1", Serial: serial, Bindings: []ledger.Binding{{Address: under.Address, ID: "a"}}}
		return must(ledgertest.Submit(s, &ledger.Bind{Under: under, Phone: phone}))
	}
	serial := bind(ledger.Hold{Address: x, Since: 5}, 0).Phone.Serial
	want(t, "a conflict's serial", bind(ledger.Hold{Address: y, Since: 1}, 0).Phone.Serial, serial)
	must(ledgertest.Submit(s, &ledger.Hold{Address: x, Since: 6}))
	want(t, "superseded", bind(ledger.Hold{Address: x, Since: 5}, serial).Superseded, true)
	want(t, "a move", bind(ledger.Hold{Address: y, Since: 1}, serial).OK, true)
	want(t, "the census", fmt.Sprint(ledger.Inspect(log.State, &ledger.Count{}).Bindings), "map[2001:db8::1:1]")
	want(t, "the notices", len(ledger.Inspect(log.State, &ledger.ListNotices{Addresses: []netip.Addr{x}, Limit: 9}).Notices), 1)
}

func TestAForkOrAGapFencesTheWriter(t *testing.T) {
	log := ledgertest.New()
	s := log.Session(t.Context(), 1)
	var early bytes.Buffer
	save(s, write(1, 0))
	must(0, log.State.Snapshot()(&early))
	save(s, write(2, 0))
	must(0, log.State.Restore(&early))
	if _, err := ledgertest.Submit(s, &ledger.Alive{}); !errors.Is(err, store.ErrFenced) {
		t.Errorf("after a lost batch: %v", err)
	}
	s = log.Session(t.Context(), 2)
	save(s, write(3, 0))
	log.State.Fork(0, "forced")
	if _, err := ledgertest.Submit(s, &ledger.Alive{}); !errors.Is(err, store.ErrFenced) {
		t.Errorf("after a fork: %v", err)
	}
}

// unruly applies batches late, applies old ones again, and moves to a restored snapshot while it goes on.
type unruly struct {
	replica.Log
	rand            *rand.Rand
	state, straight *ledger.State // The second never has a copy or a snapshot.
	waiting, old    [][]byte
	done            []func([]byte, error)
}

func (u *unruly) Propose(_ context.Context, batch []byte, _ bool, done func([]byte, error)) {
	u.waiting, u.done = append(u.waiting, batch), append(u.done, done)
}

func snapshot(write func(io.Writer) error) []byte {
	var buffer bytes.Buffer
	must(0, write(&buffer))
	return buffer.Bytes()
}

func (u *unruly) step(t *testing.T) {
	batches, done := u.waiting, u.done
	u.waiting, u.done = nil, nil
	before, late := snapshot(u.straight.Snapshot()), u.state.Snapshot()
	var results [][]byte
	for _, batch := range batches {
		results = append(results, u.straight.Apply(0, batch))
		u.state.Apply(0, batch)
		u.old = append(u.old, batch)
		u.state.Apply(0, u.old[u.rand.IntN(len(u.old))])
	}
	if !bytes.Equal(before, snapshot(late)) {
		t.Fatal("a snapshot shows a copy's effect, or what was applied after it was taken")
	}
	must(0, u.state.Restore(bytes.NewReader(snapshot(u.state.Snapshot()))))
	for i, batch := range batches {
		if !bytes.Equal(u.state.Apply(0, batch), results[i]) {
			t.Fatal("a copy has another result")
		}
	}
	for i := range batches {
		done[i](results[i], nil)
	}
}

func TestCopiesAndSnapshotsChangeNothing(t *testing.T) {
	u := &unruly{rand: rand.New(rand.NewPCG(1, 2)), state: ledgertest.New().State, straight: ledgertest.New().State}
	var uptime time.Duration
	s := ledger.NewSession(t.Context(), ledger.SessionConfig{Log: u, Self: 1, Run: 1, Uptime: func() time.Duration { return uptime }})
	ended := 0
	for n := range 600 {
		uptime += 300 * time.Millisecond
		first := write(n, 0, "tenant")
		if n%2 == 0 {
			first.OpenSince = time.Unix(1, 0)
		}
		ledger.Submit(s, ledger.Usual, &ledger.Save{Writes: []ledger.Write{first}}, func(saved ledger.Saved, _ error) {
			if n%3 > 0 {
				ledger.Submit(s, ledger.Urgent, &ledger.Save{Writes: []ledger.Write{end(n, saved.Serial)}}, func(ledger.Saved, error) { ended++ })
			}
		})
		under := ledger.Hold{Address: []netip.Addr{x, y}[n%2]}
		phone := ledger.Inspect(u.straight, &ledger.GetPhone{Path: fmt.Sprint(n % 31)})
		phone.Bindings = []ledger.Binding{{Address: under.Address, ID: "a", Value: []byte{byte(n)}}}
		ledger.Submit(s, ledger.Usual, &ledger.Bind{Under: under, Phone: phone}, func(ledger.Bound, error) {})
		if n%7 == 0 {
			u.step(t)
		}
	}
	for len(u.waiting) > 0 {
		u.step(t)
	}
	want(t, "the ended calls", ended, 400)
	want(t, "the records", len(u.state.Pending(0)), 400)
	want(t, "the calls without a record", fmt.Sprint(slices.Collect(maps.Values(ledger.Inspect(u.state, &ledger.Count{}).Calls))), "[100]")
	want(t, "the census", fmt.Sprint(ledger.Inspect(u.state, &ledger.Count{})), fmt.Sprint(ledger.Inspect(u.straight, &ledger.Count{})))

	var listed []ident.CallID
	for query, more := (ledger.ListCalls{Limit: 7}), true; more; query.After = listed[len(listed)-1] {
		page := ledger.Inspect(u.state, &query)
		for _, call := range page.Calls {
			listed = append(listed, call.ID)
		}
		more = page.More
	}
	want(t, "the listed calls", len(listed), 200)
	want(t, "the different ones", len(slices.Compact(slices.Sorted(slices.Values(listed)))), 200)
}

func FuzzApply(f *testing.F) {
	u := &unruly{}
	s := ledger.NewSession(f.Context(), ledger.SessionConfig{Log: u, Self: 1, Run: 1, Uptime: func() time.Duration { return 0 }})
	ledger.Submit(s, ledger.Usual, &ledger.Save{Writes: []ledger.Write{write(1, 0, "tenant")}}, nil)
	for cut := range len(u.waiting[0]) + 1 {
		f.Add(u.waiting[0][:cut])
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		state := ledgertest.New().State
		_, refusal := state.Vet(batch)
		if (len(state.Apply(0, batch)) == 0) == (len(refusal) == 0) || len(state.Read(batch)) == 0 {
			t.Fatal("no result, or both a result and a refusal")
		}
		must(0, state.Restore(bytes.NewReader(snapshot(state.Snapshot()))))
	})
}

// BenchmarkCall is a call's four writes, in batches of one, beside 250,000 live calls.
func BenchmarkCall(b *testing.B) {
	log := ledgertest.New()
	s, value := log.Session(b.Context(), 1), make([]byte, 1500)
	run := func(n, writes int) (serial ident.Serial) {
		for range writes {
			w := write(n, serial, "tenant/acme", "trunk/carrier")
			w.Value = value
			serial = save(s, w).Serial
		}
		return serial
	}
	n := 0
	for ; n < 250_000; n++ {
		run(n, 1)
	}
	for ; b.Loop(); n++ {
		save(s, end(n, run(n, 3)))
	}
}

func TestALoneCommandWaitsUntilTheLedgerIsOpen(t *testing.T) {
	log := ledgertest.Unopened()
	refused := log.Inspect(func(replica.Index) {})
	go func() {
		<-refused
		must(ledger.Do(t.Context(), log, &ledger.Open{}))
	}()
	added, err := ledger.Do(t.Context(), log, &ledger.AddRecords{Bodies: [][]byte{[]byte("record")}})
	if err != nil || !added.OK {
		t.Fatal(added, err)
	}
}
