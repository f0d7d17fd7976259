// Package recording says what the ledger's notes about recorded calls are, and how chunks become one playable file.
//
//	a call stores a Draft, and again with each Mark ─► an anchor's media.Track appends chunks ─► the call ends
//	  ─► members make a file of each part with an Assembly ─► one write replaces the Draft with a Recording
//
// It is plain data and pure functions, so calls, members and the simulation share it.
package recording

import (
	"bytes"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/sounds"
)

// Reason says why a stretch has no sound. The values are stored.
type Reason uint8

// The reasons.
const (
	None     Reason = iota // It is being recorded.
	Paused                 // By an order.
	Stopped                // By an order, or the call's end.
	Held                   // Nobody was talking to anybody, as on hold or in a transfer.
	Excluded               // A phone that is never recorded took part.
	Codec                  // The ends used one that cannot be decoded.
	Lost                   // It never arrived, or was not stored.
	Doubt                  // A party announced silence, and nothing showed afterwards that it kept to that. It needs level 5.
)

func (r Reason) String() string {
	return [...]string{"", "pause", "stop", "hold", "excluded", "codec", "lost", "doubt"}[min(r, Doubt)]
}

// Mark begins a stretch, which lasts until the next.
type Mark struct {
	_      struct{} `cbor:",toarray"`
	MS     int64    // Since the recording began.
	Reason Reason
}

// Heading says whose recording it is, and of which call as that tenant saw it.
type Heading struct {
	Tenant notes.Tenant  `cbor:"1,keyasint" level:"2"`
	ID     sounds.ID     `cbor:"2,keyasint" level:"2"`
	At     media.Instant `cbor:"3,keyasint" level:"2"`
	From   string        `cbor:"4,keyasint,omitempty" level:"2"`
	To     string        `cbor:"5,keyasint,omitempty" level:"2"`
	// Parties are the tenant's phones and outside numbers that were recorded.
	Parties []string `cbor:"6,keyasint,omitempty" level:"2"`
}

// Draft is a recording whose call may still go on.
type Draft struct {
	Heading `cbor:"1,keyasint" level:"2"`
	Marks   []Mark `cbor:"2,keyasint,omitempty" level:"2"`
	// Unheard has the stretches from a party's last sign until it was taken out of the call.
	Unheard []Gap `cbor:"3,keyasint,omitempty" level:"4"`
}

// draftSign begins the note of a Draft, and that of no other kind.
const draftSign = "R"

// IsDraft reports whether a note under sounds.DraftPrefix is a recording's.
func IsDraft(note notes.Note) bool { return bytes.HasPrefix(note.Value, []byte(draftSign)) }

// ReadDraft is IsDraft, and reads it.
func ReadDraft(note notes.Note) (Draft, bool) {
	if !IsDraft(note) {
		return Draft{}, false
	}
	d, err := codec.Decode[Draft](note.Value[len(draftSign):])
	return d, err == nil
}

func (d *Draft) encode() []byte { return append([]byte(draftSign), codec.Encode(d)...) }

// Begin must be done before the first chunk is recorded. It fails if the store for sound is full, or the tenant's
// recordings take quota bytes. One that has begun is never refused.
func (d *Draft) Begin(quota int64, reached level.Level) notes.Txn {
	return notes.Txn{
		If:  []notes.Condition{{Key: UsedKey(d.Tenant), Test: notes.Below, N: quota}, notes.Absent(sounds.NoRecordingKey(reached))},
		Put: []notes.Note{{Key: sounds.DraftKey(d.ID), Value: d.encode()}},
	}
}

// Update fails unless Begin was done.
func (d *Draft) Update() notes.Txn {
	key := sounds.DraftKey(d.ID)
	return notes.Txn{If: []notes.Condition{notes.Present(key)}, Put: []notes.Note{{Key: key, Value: d.encode()}}}
}

// RefusedBy reports whether a transaction that has failed at a key shows that the draft was not stored.
func (d *Draft) RefusedBy(key string) bool { return key == sounds.DraftKey(d.ID) }

// Reason is that of the present stretch.
func (d *Draft) Reason() Reason {
	if len(d.Marks) == 0 {
		return None
	}
	return d.Marks[len(d.Marks)-1].Reason
}

// maxMarks bounds a draft. The stretches that it forgets are listed as Lost.
const maxMarks = 500

// Mark begins a stretch, and reports whether that differs from the last.
func (d *Draft) Mark(now time.Time, reason Reason) bool {
	if reason == d.Reason() {
		return false
	}
	next := Mark{MS: max(0, int64(media.InstantOf(now)-d.At)), Reason: reason}
	if len(d.Marks) > 0 { // An heir's clock may be behind.
		next.MS = max(next.MS, d.Marks[len(d.Marks)-1].MS)
	}
	d.Marks = append(d.Marks[max(0, len(d.Marks)+1-maxMarks):], next)
	return true
}

// Postpone says that the present stretch began only at a later time, when the step that connected its parties was saved.
// Until then the one before it went on, or else they were waiting for each other.
func (d *Draft) Postpone(until time.Time) {
	ms, marks := int64(media.InstantOf(until)-d.At), d.Marks
	if len(marks) == 0 {
		marks = []Mark{{Reason: Held}, {}}
	}
	if last := &marks[len(marks)-1]; last.Reason == None && ms-last.MS >= leastGapMS {
		last.MS, d.Marks = ms, marks
	}
}

// Prolong says that the stretch before the present one lasted until a later time, and returns how much later that is.
func (d *Draft) Prolong(until time.Time) time.Duration {
	last := &d.Marks[len(d.Marks)-1]
	more := max(0, int64(media.InstantOf(until)-d.At)-last.MS)
	last.MS += more
	return time.Duration(more) * time.Millisecond
}

// leastUnheardMS is how closely the time of a party's leaving is known.
const leastUnheardMS = 1000

// Left takes the last sign of a channel's party who has left the call, and reports whether the file may lack its speech since.
func (d *Draft) Left(channel int, sign, now time.Time) bool {
	gap := Gap{FromMS: max(0, int64(media.InstantOf(sign)-d.At)), UntilMS: d.lengthMS(now), Reason: Lost, Sides: 1 << channel}
	if gap.UntilMS-gap.FromMS <= leastUnheardMS || len(d.Unheard) == maxLost {
		return false
	}
	d.Unheard = append(d.Unheard, gap)
	return true
}

// lengthMS leaves out what follows the last conversation. A call that was written off has no last mark, and ends by now.
func (d *Draft) lengthMS(now time.Time) int64 {
	length := max(0, int64(media.InstantOf(now)-d.At))
	for i := len(d.Marks) - 1; i >= 0 && d.Marks[i].Reason != None && d.Marks[i].Reason != Codec && d.Marks[i].Reason != Paused; i-- {
		length = d.Marks[i].MS
	}
	return length
}
