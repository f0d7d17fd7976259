package storetest

import (
	"context"
	"encoding/binary"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/store/replica"
)

// Journal is a machine for tests of the log. It gives each batch the next place, from 1, so that a batch that is
// lost, applied twice or out of order shows in the results.
type Journal struct{ state JournalState }

// JournalState is the answer to a query.
type JournalState struct {
	Length  uint64
	Forks   []string
	Gaps    int                 // Batches that came before their writer's previous one.
	Writers map[uint64][]uint64 // The places of each writer's batches. Only snapshots have them.
	Ballast []byte              // The last batch that asked to be kept.
}

const journalHeader = 17

// NewJournal returns an empty journal.
func NewJournal() *Journal { return &Journal{JournalState{Writers: map[uint64][]uint64{}}} }

// Apply implements replica.Machine.
func (j *Journal) Apply(_ replica.Index, batch []byte) []byte {
	writer, number := binary.BigEndian.Uint64(batch), binary.BigEndian.Uint64(batch[8:])
	places := j.state.Writers[writer]
	switch {
	case number > uint64(len(places)):
		j.state.Gaps++
		return make([]byte, 8)
	case number == uint64(len(places)):
		j.state.Length++
		places = append(places, j.state.Length)
		if j.state.Writers[writer] = places; batch[16] == 1 {
			j.state.Ballast = slices.Clone(batch)
		}
	}
	return binary.BigEndian.AppendUint64(nil, places[number])
}

// Vet implements replica.Machine.
func (*Journal) Vet(batch []byte) (needs level.Level, refusal []byte) {
	if len(batch) <= 16 {
		refusal = []byte("unreadable")
	}
	return level.Base, refusal
}

// Fork implements replica.Machine.
func (j *Journal) Fork(_ replica.Index, name string) { j.state.Forks = append(j.state.Forks, name) }

// Read implements replica.Machine. A query is the least length at which to answer.
func (j *Journal) Read(query []byte) []byte {
	if j.state.Length < binary.BigEndian.Uint64(query) {
		return nil
	}
	return codec.Encode(JournalState{Length: j.state.Length, Forks: j.state.Forks, Gaps: j.state.Gaps})
}

// Snapshot implements replica.Machine.
func (j *Journal) Snapshot() func(io.Writer) error {
	state := j.state
	state.Writers = maps.Clone(state.Writers) // Their slices are only appended to.
	return func(w io.Writer) error {
		_, err := w.Write(codec.Encode(state))
		return err
	}
}

// Restore implements replica.Machine.
func (j *Journal) Restore(snapshot io.Reader) error {
	data, err := io.ReadAll(snapshot)
	if err == nil {
		j.state, err = codec.Decode[JournalState](data)
	}
	return err
}

// Writer numbers the batches of one writer to a Journal.
type Writer struct{ id, sent uint64 }

// NewWriter returns a writer that has sent nothing.
func NewWriter() *Writer { return &Writer{id: rand.Uint64()} }

// Next returns the next batch. If it is kept, it becomes the journal's ballast.
func (w *Writer) Next(filling []byte, kept bool) []byte {
	header := make([]byte, journalHeader)
	binary.BigEndian.PutUint64(header, w.id)
	binary.BigEndian.PutUint64(header[8:], w.sent)
	if w.sent++; kept {
		header[16] = 1
	}
	return slices.Concat(header, filling)
}

// Place reads a batch's result.
func Place(result []byte) uint64 { return binary.BigEndian.Uint64(result) }

// Query asks for a Journal's state once it is this long.
func Query(least uint64) []byte { return binary.BigEndian.AppendUint64(nil, least) }

// Await makes a request of a replica.Log, and waits for its outcome.
func Await(ctx context.Context, request func(context.Context, []byte, bool, func([]byte, error)), data []byte, urgent bool) (result []byte, err error) {
	done := make(chan struct{})
	request(ctx, data, urgent, func(answer []byte, failure error) {
		result, err = answer, failure
		close(done)
	})
	<-done
	return result, err
}

// Append adds a batch to a Journal and returns its place, or fails the test.
func Append(t testing.TB, log replica.Log, filling []byte) uint64 {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	result, err := Await(ctx, log.Propose, NewWriter().Next(filling, len(filling) > 0), false)
	if err != nil {
		t.Fatal(err)
	}
	return Place(result)
}

// ReadJournal reads a Journal's state, or fails the test.
func ReadJournal(t testing.TB, log replica.Log) JournalState {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	answer, err := Await(ctx, log.Read, Query(0), false)
	if err != nil {
		t.Fatal(err)
	}
	state, err := codec.Decode[JournalState](answer)
	if err != nil {
		t.Fatal(err)
	}
	return state
}
