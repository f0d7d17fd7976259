package recording

import (
	"bytes"
	"math"
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/media"
	"stayline/internal/sounds"
)

// Merger puts chunks that came late into one part of a finished Recording.
type Merger struct {
	// File is the part's new one, and Audio its contents.
	File  sounds.File
	Audio []byte

	merged   Recording
	replaced *sounds.File
}

// Merge takes a part's file, which is nil if it has none, and its contents. It returns nil if the chunks add nothing.
func (r Recording) Merge(reached level.Level, id sounds.ID, file *sounds.File, stored []byte, late []sounds.Chunk) *Merger {
	a := &Assembly{Level: reached, recording: r, parts: partsFor(r.LengthMS), unheard: slices.Clone(r.Unheard)}
	if int(id.Part) >= len(a.parts) {
		return nil
	}
	a.marked = slices.DeleteFunc(slices.Clone(r.Gaps), func(gap Gap) bool { return gap.Reason == Lost || gap.Reason == Doubt })
	audio := a.Join(id, append(slices.Clone(late), sounds.Chunk{Epoch: math.MaxUint32, Audio: stored}))
	filled := filledIn(stored, audio, int64(id.Part)*media.PartBytes/bytesPerMS)
	for _, gap := range r.Gaps {
		for channel := range media.Channels {
			switch own := (Gap{FromMS: gap.FromMS, UntilMS: gap.UntilMS, Reason: gap.Reason, Sides: 1 << channel}); {
			case gap.Sides&own.Sides == 0:
			case gap.Reason == Lost:
				a.unheard = append(a.unheard, without(own, filled)...)
			case gap.Reason == Doubt:
				a.parts[0].doubted[channel] = append(a.parts[0].doubted[channel], own)
			}
		}
	}
	m := &Merger{File: a.parts[id.Part].file, Audio: audio, merged: r, replaced: file}
	if m.merged.Gaps = a.gaps(); id.Part == 0 {
		m.merged.File = m.File
	}
	if bytes.Equal(audio, stored) && m.merged.Shown().LostMS < r.Shown().LostMS+leastGapMS {
		return nil
	}
	return m
}

// filledIn returns where either channel of a part has got sound that it lacked.
func filledIn(before, after []byte, startMS int64) (filled []Gap) {
	for at := 0; at < len(after); at += bytesPerMS {
		for i := at; i < at+media.Channels; i++ {
			if ms := startMS + int64(at/bytesPerMS); after[i] != media.Absent && (i >= len(before) || before[i] == media.Absent) {
				filled = extend(filled, Gap{FromMS: ms, UntilMS: ms + 1}, 0)
			}
		}
	}
	return filled
}

// Txn stores the merged recording, once its file is durable. It fails if the recording has changed since it was read as a
// note. The tenant's webhook, if it has one, is told again.
func (m *Merger) Txn(read notes.Note, now time.Time) notes.Txn {
	r, note := m.merged, m.merged.note()
	txn := notes.Txn{If: []notes.Condition{{Key: read.Key, Value: read.Value}}, Put: []notes.Note{note}}
	if m.File.ID.Part > 0 {
		note = r.partNote(m.File)
	}
	if m.replaced == nil {
		txn.If = append(txn.If, notes.Absent(note.Key))
	} else {
		txn.If = append(txn.If, sounds.Named(*m.replaced))
	}
	if m.File.Samples > 0 && (m.replaced == nil || *m.replaced != m.File) {
		if add(&txn, r.Tenant, note, m.File); m.replaced != nil {
			forget(&txn, r.Tenant, *m.replaced)
		}
	}
	txn.Put = append(txn.Put, Hooks.Note(outbox.Item{About: r.Key(), Due: now}))
	return txn
}
