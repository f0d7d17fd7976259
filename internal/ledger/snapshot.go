package ledger

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
)

// These keep a backlog of records from needing one huge buffer. A frame ends with the record that reaches either.
const (
	recordsPerFrame = 4096
	bytesPerFrame   = 8 << 20
)

// A snapshot is a series of frames, each with its length first: the head, each slot, the pending records and
// the notes. An empty frame ends each of the last two.

// head is all of a snapshot that is not in slots or records.
type head struct {
	level     level.Level
	open      bool
	serial    ident.Serial
	forks     []Fork
	seen      store.Revision
	seconds   uint64
	trimmed   ident.Serial
	writers   []writer
	addresses []address
	ended     []generation
	history   history
}

func (h *head) code(c *coder) {
	// The level counts the format on, so that no build takes a snapshot from above its own.
	version := format + h.level
	number(c, &version)
	if h.level = version - format; h.level > level.Highest {
		c.fail()
	}
	c.flag(&h.open)
	number(c, &h.serial)
	structs(c, &h.forks)
	number(c, &h.seen)
	number(c, &h.seconds)
	number(c, &h.trimmed)
	structs(c, &h.writers)
	structs(c, &h.addresses)
	structs(c, &h.ended)
	h.history.code(c)
}

type slot struct {
	calls  []*Call
	phones []*Phone
}

func (s *slot) code(c *coder) {
	list(c, &s.calls, pointed[Call])
	list(c, &s.phones, pointed[Phone])
}

func pointed[T any, P pointerTo[T]](c *coder, value **T) {
	if c.reading {
		*value = new(T)
	}
	P(*value).code(c)
}

type recordFrame []Record

func (f *recordFrame) code(c *coder) { structs(c, (*[]Record)(f)) }

func writeRecords(out *frameWriter, records []Record) {
	first, size := 0, 0
	for i, record := range records {
		if size += len(record.Body); size >= bytesPerFrame || i+1-first == recordsPerFrame || i+1 == len(records) {
			out.write(new(recordFrame(records[first : i+1])))
			first, size = i+1, 0
		}
	}
	out.write(new(recordFrame))
}

// Snapshot implements replica.Machine. It copies no call, binding or record, and equal states give equal bytes.
func (s *State) Snapshot() func(io.Writer) error {
	h := head{
		level: s.level, open: s.open, serial: s.serial, forks: s.forks, seen: s.seen, seconds: s.seconds, trimmed: s.records.trimmed,
		ended: slices.Clone(s.ended), history: s.history,
	}
	for _, w := range s.writers {
		h.writers = append(h.writers, *w)
	}
	for _, a := range s.addresses {
		h.addresses = append(h.addresses, address{ip: a.ip, heldSince: a.heldSince, notices: a.notices.Copy()})
	}
	calls, phones, records := s.calls.freeze(), s.phones.freeze(), s.records.records
	notes := s.notes.Copy()
	return func(to io.Writer) error {
		slices.SortFunc(h.writers, func(a, b writer) int { return cmp.Compare(a.id, b.id) })
		slices.SortFunc(h.addresses, func(a, b address) int { return a.ip.Compare(b.ip) })
		out := frameWriter{to: bufio.NewWriter(to)}
		out.write(&h)
		for i := range Slots {
			out.write(&slot{
				slices.SortedFunc(maps.Values(calls[i]), func(a, b *Call) int { return cmp.Compare(a.ID, b.ID) }),
				slices.SortedFunc(maps.Values(phones[i]), func(a, b *Phone) int { return cmp.Compare(a.Path, b.Path) }),
			})
		}
		writeRecords(&out, records)
		writeNotes(&out, notes)
		return out.to.Flush()
	}
}

// frameWriter leaves errors to the Flush.
type frameWriter struct {
	to     *bufio.Writer
	buffer coder
}

func (w *frameWriter) write(frame coded) {
	w.buffer.data = w.buffer.data[:0]
	frame.code(&w.buffer)
	_, _ = w.to.Write(binary.BigEndian.AppendUint32(nil, uint32(len(w.buffer.data))))
	_, _ = w.to.Write(w.buffer.data)
}

// frameReader reads nothing after its first error.
type frameReader struct {
	from   io.Reader
	buffer []byte
	err    error
}

func (r *frameReader) read(frame coded) {
	var size uint32
	if r.err == nil {
		r.err = binary.Read(r.from, binary.BigEndian, &size)
	}
	if r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]; r.err == nil {
		_, r.err = io.ReadFull(r.from, r.buffer)
	}
	if c := reader(r.buffer); r.err == nil {
		frame.code(c)
		r.err = c.finish()
	}
}

// Restore implements replica.Machine. If it fails, the state is as before.
func (s *State) Restore(snapshot io.Reader) error {
	in, next := frameReader{from: snapshot}, New()
	var h head
	in.read(&h)
	next.open, next.serial, next.forks, next.seen, next.seconds = h.open, h.serial, h.forks, h.seen, h.seconds
	next.level, next.records.trimmed, next.ended, next.history = h.level, h.trimmed, h.ended, h.history
	for i := range h.writers {
		next.writers[h.writers[i].id] = &h.writers[i]
	}
	for i := range h.addresses {
		next.addresses[h.addresses[i].ip] = &h.addresses[i]
	}
	for range Slots {
		var part slot
		in.read(&part)
		for _, call := range part.calls {
			next.replace(call.ID, nil, call)
		}
		for _, phone := range part.phones {
			next.rebind(Phone{}, *phone)
		}
	}
	for more := true; more; {
		var part recordFrame
		in.read(&part)
		for _, record := range part {
			next.records.add(record)
		}
		more = len(part) > 0
	}
	readNotes(&in, next.notes)
	next.indexHolders()
	if in.err != nil {
		return fmt.Errorf("the ledger's snapshot: %w", in.err)
	}
	*s = *next
	return nil
}
