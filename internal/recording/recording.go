package recording

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/media"
	"stayline/internal/sounds"
)

// Hooks has the recordings of which a webhook is still to be told.
const Hooks outbox.Box = "hook/"

// A tenant has a note for each recording, one for each part after a recording's first, and a count of their bytes.
const (
	recordingsPart = "recording/"
	partsPart      = "recording-part/"
	usedPart       = "recording-bytes"
)

// Recording is a finished one.
type Recording struct {
	Heading  `cbor:"1,keyasint" level:"2"`
	LengthMS int64       `cbor:"2,keyasint" level:"2"`
	Gaps     []Gap       `cbor:"3,keyasint,omitempty" level:"2"`
	File     sounds.File `cbor:"4,keyasint" level:"2"` // Its first part.
	// Unheard is its Draft's. Those gaps stay, whatever sound comes late.
	Unheard []Gap `cbor:"5,keyasint,omitempty" level:"5"`
}

// Prefix begins the keys of a tenant's recordings, which sort from the oldest.
func Prefix(tenant notes.Tenant) string { return tenant.Key(recordingsPart) }

// KeyFrom sorts before the keys of the tenant's recordings that began at a time or later.
func KeyFrom(tenant notes.Tenant, at media.Instant) string {
	return fmt.Sprintf("%s%013d", Prefix(tenant), max(0, at))
}

// UsedKey is that of the count of bytes that a tenant's recordings take.
func UsedKey(tenant notes.Tenant) string { return tenant.Key(usedPart) }

// Key stays the same for the recording's life.
func (h Heading) Key() string { return KeyFrom(h.Tenant, h.At) + "-" + h.ID.String() }

// Began returns the time of its first sample.
func (h Heading) Began() time.Time { return time.UnixMilli(int64(h.At)).UTC() }

// Ended returns that of its last.
func (r Recording) Ended() time.Time {
	return r.Began().Add(time.Duration(r.LengthMS) * time.Millisecond)
}

// LaterParts asks for the notes of the parts after the first, and reports whether there can be any.
func (r Recording) LaterParts() (notes.Query, bool) {
	count := int(r.LengthMS * bytesPerMS / media.PartBytes)
	return notes.Query{Prefix: r.Tenant.Key(partsPart + r.ID.String() + "."), Limit: count}, count > 0
}

func (r Recording) note() notes.Note { return notes.Note{Key: r.Key(), Value: codec.Encode(&r)} }

// KeyOf returns that of the note which has a part's file.
func (r Recording) KeyOf(part sounds.ID) string {
	if part.Part == 0 {
		return r.Key()
	}
	return r.Tenant.Key(partsPart + part.String())
}

func (r Recording) partNote(file sounds.File) notes.Note {
	return notes.Note{Key: r.KeyOf(file.ID), Value: codec.Encode(&file)}
}

// Read reports whether a note is a recording.
func Read(note notes.Note) (Recording, bool) {
	if _, rest, _ := notes.ParseKey(note.Key); !strings.HasPrefix(rest, recordingsPart) {
		return Recording{}, false
	}
	r, err := codec.Decode[Recording](note.Value)
	return r, err == nil && r.Key() == note.Key && r.LengthMS >= 0
}

// Delete takes the answer to LaterParts. It fails if the recording has been deleted, or has got late sound.
func (r Recording) Delete(later []notes.Note) notes.Txn {
	txn := notes.Txn{If: []notes.Condition{notes.Present(r.Key())}}
	for _, note := range append([]notes.Note{r.note()}, later...) {
		if txn.Put = append(txn.Put, notes.Note{Key: note.Key}); FileOf(note) != nil {
			txn.If = append(txn.If, sounds.Named(*FileOf(note)))
			forget(&txn, r.Tenant, *FileOf(note))
		}
	}
	if query, some := r.LaterParts(); some {
		txn.If = append(txn.If, notes.Condition{Key: query.Prefix, Test: notes.Fewer, N: int64(len(later) + 1)})
	}
	return txn
}

func forget(txn *notes.Txn, tenant notes.Tenant, file sounds.File) {
	sounds.Forget(txn, file)
	txn.Add = append(txn.Add, notes.Addend{Key: UsedKey(tenant), N: -int64(file.Samples)})
}

// What follows takes any note of a tenant, for backups and for the tenant's deletion.

// FileOf returns the file of a note that is a recording or a part of one.
func FileOf(note notes.Note) *sounds.File {
	if r, is := Read(note); is {
		return &r.File
	}
	if _, rest, _ := notes.ParseKey(note.Key); strings.HasPrefix(rest, partsPart) {
		if file, err := codec.Decode[sounds.File](note.Value); err == nil {
			return &file
		}
	}
	return nil
}

// Derived reports whether a note is a count that follows from others.
func Derived(key string) bool {
	_, rest, _ := notes.ParseKey(key)
	return rest == usedPart
}

// Restore adds a note that has a file, in place of that file's draft, unless there is one with its key.
func Restore(note notes.Note) notes.Txn {
	txn, file := notes.Txn{If: []notes.Condition{notes.Absent(note.Key)}}, *FileOf(note)
	tenant, _, _ := notes.ParseKey(note.Key)
	sounds.Discard(&txn, file.ID)
	add(&txn, tenant, note, file)
	return txn
}

func add(txn *notes.Txn, tenant notes.Tenant, note notes.Note, file sounds.File) {
	txn.Put, txn.Add = append(txn.Put, note), append(txn.Add, notes.Addend{Key: UsedKey(tenant), N: int64(file.Samples)})
	sounds.Name(txn, file, note.Key)
}

// CallRecording is a recording as the API and the webhook show it.
type CallRecording struct {
	ID       string       `json:"id"`
	Tenant   string       `json:"tenant"`
	Call     ident.CallID `json:"call_id"`
	From     string       `json:"from"`
	To       string       `json:"to"`
	Parties  []string     `json:"parties" doc:"The tenant's phones and outside numbers that were recorded."`
	At       time.Time    `json:"at" doc:"When the file begins."`
	LengthMS int64        `json:"length_ms"`
	LostMS   int64        `json:"lost_ms" doc:"The length of the gaps whose reason is lost."`
	Gaps     []ListedGap  `json:"gaps" doc:"The stretches in which the file lacks speech, or may if the reason is doubt."`
}

// ListedGap is a Gap in a CallRecording.
type ListedGap struct {
	OffsetMS int64  `json:"offset_ms"`
	LengthMS int64  `json:"length_ms"`
	Reason   string `json:"reason" enum:"pause,stop,hold,excluded,codec,lost,doubt"`
	Channel  string `json:"channel" enum:"caller,callee,both"`
}

// played returns the recording without the wait before its parties could first hear each other, and the length of that.
func (r Recording) played() (_ Recording, waitMS int64) {
	if len(r.Gaps) == 0 || r.Gaps[0].Reason != Held || r.Gaps[0].FromMS > 0 {
		return r, 0
	}
	waitMS, r.Gaps = r.Gaps[0].UntilMS, slices.Clone(r.Gaps[1:])
	for i := range r.Gaps {
		r.Gaps[i].FromMS, r.Gaps[i].UntilMS = r.Gaps[i].FromMS-waitMS, r.Gaps[i].UntilMS-waitMS
	}
	r.At, r.LengthMS = r.At+media.Instant(waitMS), r.LengthMS-waitMS
	return r, waitMS
}

// Shown returns the recording for output.
func (r Recording) Shown() CallRecording {
	r, _ = r.played()
	shown := CallRecording{
		ID: r.ID.String(), Tenant: r.Tenant.Name, Call: r.ID.Call, From: r.From, To: r.To, Parties: append([]string{}, r.Parties...),
		At: r.Began(), LengthMS: r.LengthMS, Gaps: []ListedGap{},
	}
	for _, gap := range r.Gaps {
		length := gap.UntilMS - gap.FromMS
		if shown.Gaps = append(shown.Gaps, ListedGap{gap.FromMS, length, gap.Reason.String(), gap.Sides.String()}); gap.Reason == Lost {
			shown.LostMS += length
		}
	}
	return shown
}
