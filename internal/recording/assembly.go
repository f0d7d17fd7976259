package recording

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/media"
	"stayline/internal/sounds"
)

const (
	bytesPerMS = media.Channels * media.SampleRate / 1000
	// leastGapMS is more than a few lost packets.
	leastGapMS = 100
	// maxLost bounds the Lost gaps of a recording. Those nearest together are listed as one.
	maxLost = 100
)

// Sides is a set of channels.
type Sides uint8

// Both has the first channel, which is the caller's, and the second.
const Both Sides = 3

func (s Sides) String() string { return [...]string{"", "caller", "callee", "both"}[s&Both] }

// Gap is a stretch in which the file lacks speech.
type Gap struct {
	_               struct{} `cbor:",toarray"`
	FromMS, UntilMS int64
	Reason          Reason
	Sides           Sides
}

// Assembly makes the Recording of a Draft whose call has ended, one part at a time.
type Assembly struct {
	// Level is the cluster's.
	Level level.Level

	recording Recording
	marked    []Gap
	unheard   []Gap
	parts     []assembled
}

type assembled struct {
	file            sounds.File
	absent, doubted [media.Channels][]Gap
}

// Assemble begins one.
func (d *Draft) Assemble(now time.Time) *Assembly {
	length := d.lengthMS(now)
	a := &Assembly{recording: Recording{Heading: d.Heading, LengthMS: length}, parts: partsFor(length)}
	for _, gap := range d.Unheard {
		gap.UntilMS = min(gap.UntilMS, length)
		a.unheard = append(a.unheard, gap)
	}
	for i, mark := range d.Marks {
		gap := Gap{FromMS: mark.MS, UntilMS: length, Reason: mark.Reason, Sides: Both}
		if i+1 < len(d.Marks) {
			gap.UntilMS = min(d.Marks[i+1].MS, length)
		}
		if gap.Reason != None && gap.FromMS < gap.UntilMS {
			a.marked = append(a.marked, gap)
		}
	}
	return a
}

func partsFor(lengthMS int64) []assembled {
	return make([]assembled, 1+max(0, lengthMS*bytesPerMS-1)/media.PartBytes)
}

// Length is that of the whole recording.
func (a *Assembly) Length() time.Duration {
	return time.Duration(a.recording.LengthMS) * time.Millisecond
}

// Parts returns those to be joined. The last comes first, since only its chunks may still be on the way.
func (a *Assembly) Parts() (ids []sounds.ID) {
	for part := range slices.Backward(a.parts) {
		id := a.recording.ID
		id.Part = uint32(part)
		ids = append(ids, id)
	}
	return ids
}

// Ended reports whether the chunks of the last part show that no more are on the way.
func (a *Assembly) Ended(chunks []sounds.Chunk) bool {
	const slackMS = 250 // Clocks differ, and an anchor may never learn of so short a stretch.
	untilMS := a.recording.LengthMS
	for _, gap := range slices.Backward(a.marked) {
		if gap.UntilMS > untilMS-slackMS {
			untilMS = gap.FromMS
		}
	}
	return sounds.Ended(chunks, (untilMS-slackMS)*bytesPerMS-int64(len(a.parts)-1)*media.PartBytes)
}

// Join returns a part's file, given its chunks. It may be repeated. A later part that has no sound has no file.
func (a *Assembly) Join(id sounds.ID, chunks []sounds.Chunk) []byte {
	start := int64(id.Part) * media.PartBytes
	audio := overlay(chunks, min(media.PartBytes, max(1, a.recording.LengthMS)*bytesPerMS-start))
	within := func(ms int64) int64 { return min(max(0, ms*bytesPerMS-start), int64(len(audio))) }
	for _, gap := range a.marked { // The anchor learns of each a moment after its mark.
		if gap.Reason != Codec {
			for i := range audio[within(gap.FromMS):within(gap.UntilMS)] {
				audio[within(gap.FromMS)+int64(i)] = media.Absent
			}
		}
	}
	part := &a.parts[id.Part]
	for channel := range part.absent {
		part.absent[channel] = absentIn(audio, channel, start/bytesPerMS)
	}
	for _, c := range chunks {
		if !c.Fits() || c.Offset >= int64(len(audio)) {
			continue
		}
		channel, from, until := c.Offset%media.Channels, start+c.Offset, start+min(c.Offset+int64(len(c.Audio))+1, int64(len(audio)))
		gap := Gap{FromMS: from / bytesPerMS, UntilMS: (until + bytesPerMS - media.Channels) / bytesPerMS, Reason: Lost, Sides: 1 << channel}
		if media.MarksLoss(c.Audio) {
			part.absent[channel] = append(part.absent[channel], gap)
		} else if gap.Reason = Doubt; media.MarksDoubt(c.Audio) && a.Level >= level.Five {
			part.doubted[channel] = append(part.doubted[channel], gap)
		}
	}
	sounding := len(bytes.TrimRight(audio, string(rune(media.Absent))))
	if id.Part == 0 {
		sounding = max(1, sounding)
	}
	audio = audio[:sounding+sounding%media.Channels]
	part.file = sounds.NewFile(id, audio)
	return audio
}

// overlay takes each sample from whichever chunk has it, and sound before silence. In a drain two holders share the packets.
func overlay(chunks []sounds.Chunk, length int64) []byte {
	audio, filled := bytes.Repeat([]byte{media.Absent}, int(length)), int64(0)
	for _, c := range sounds.InOrder(chunks) {
		to := audio[min(c.Offset, length):]
		from := c.Audio[:min(len(c.Audio), len(to))]
		shared := min(max(0, filled-c.Offset), int64(len(from)))
		for i, code := range from[:shared] {
			if code != media.Absent && (code != media.Quiet || to[i] == media.Absent) {
				to[i] = code
			}
		}
		copy(to[shared:], from[shared:])
		filled = max(filled, c.Offset+int64(len(from)))
	}
	return audio
}

// absentIn looks at one sample in each millisecond.
func absentIn(audio []byte, channel int, startMS int64) (gaps []Gap) {
	for at := channel; at < len(audio); at += bytesPerMS {
		if ms := startMS + int64(at/bytesPerMS); audio[at] == media.Absent {
			gaps = extend(gaps, Gap{FromMS: ms, UntilMS: ms + 1, Reason: Lost, Sides: 1 << channel}, 0)
		}
	}
	return gaps
}

// extend adds a gap that begins no sooner than the last, and joins the two if they are at most so far apart.
func extend(gaps []Gap, next Gap, apartMS int64) []Gap {
	if len(gaps) == 0 || next.FromMS-gaps[len(gaps)-1].UntilMS > apartMS {
		return append(gaps, next)
	}
	last := &gaps[len(gaps)-1]
	last.UntilMS, last.Sides = max(last.UntilMS, next.UntilMS), last.Sides|next.Sides
	return gaps
}

func joined(gaps []Gap, apartMS int64) (fewer []Gap) {
	for _, gap := range slices.SortedStableFunc(slices.Values(gaps), byStart) {
		fewer = extend(fewer, gap, apartMS)
	}
	return fewer
}

func byStart(a, b Gap) int { return cmp.Compare(a.FromMS, b.FromMS) }

// without returns the pieces of a gap that lie between some others, which are in order. A piece may be empty.
func without(gap Gap, others []Gap) (pieces []Gap) {
	for _, other := range others {
		if other.FromMS < gap.UntilMS && other.UntilMS > gap.FromMS {
			before := gap
			before.UntilMS, gap.FromMS = other.FromMS, other.UntilMS
			pieces = append(pieces, before)
		}
	}
	return append(pieces, gap)
}

func (a *Assembly) gaps() []Gap {
	lost := a.lost()
	return slices.SortedStableFunc(slices.Values(slices.Concat(a.marked, lost, a.doubted(lost))), byStart)
}

// doubted returns the last of the silences that only their senders vouch for, where no other gap is listed for them. One that
// ends in the middle of a conversation is that of an anchor which has moved.
func (a *Assembly) doubted(lost []Gap) (doubted []Gap) {
	for channel := range media.Channels {
		var marks []Gap
		for _, part := range a.parts {
			marks = append(marks, part.doubted[channel]...)
		}
		own := slices.DeleteFunc(slices.Clone(lost), func(g Gap) bool { return g.Sides&(1<<channel) == 0 })
		listed := joined(slices.Concat(a.marked, own), 0)
		for _, gap := range joined(marks, 0) {
			follows := func(next Gap) bool { return next.UntilMS > gap.FromMS && next.FromMS <= gap.UntilMS+leastUnheardMS }
			if gap.UntilMS+leastUnheardMS >= a.recording.LengthMS || slices.ContainsFunc(listed, follows) {
				doubted = append(doubted, without(gap, listed)...)
			}
		}
	}
	doubted = slices.DeleteFunc(doubted, func(g Gap) bool { return g.UntilMS-g.FromMS < leastUnheardMS })
	slices.SortStableFunc(doubted, byStart)
	return doubted[max(0, len(doubted)-maxLost):]
}

// lost returns where sound is absent though no mark says so.
func (a *Assembly) lost() (lost []Gap) {
	for channel := range media.Channels {
		absent := slices.DeleteFunc(slices.Clone(a.unheard), func(g Gap) bool { return g.Sides != 1<<channel })
		for _, part := range a.parts {
			absent = append(absent, part.absent[channel]...)
		}
		for _, gap := range joined(absent, 0) {
			lost = append(lost, without(gap, a.marked)...)
		}
	}
	lost = joined(slices.DeleteFunc(lost, func(g Gap) bool { return g.UntilMS-g.FromMS < leastGapMS }), 0)
	for apart := int64(leastGapMS); len(lost) > maxLost; apart *= 2 {
		lost = joined(lost, apart)
	}
	return lost
}

// Close stores the Recording in place of its draft, once each part is joined and its file is durable. It fails only if
// the draft is gone. With notify, the tenant's webhook is told.
func (a *Assembly) Close(now time.Time, notify bool) notes.Txn {
	r := a.recording
	r.File, r.Gaps = a.parts[0].file, a.gaps()
	if a.Level >= level.Five {
		r.Unheard = a.unheard
	}
	txn := Restore(r.note())
	for _, part := range a.parts[1:] {
		if part.file.Samples > 0 {
			add(&txn, r.Tenant, r.partNote(part.file), part.file)
		}
	}
	if notify {
		txn.Put = append(txn.Put, Hooks.Note(outbox.Item{About: r.Key(), Due: now}))
	}
	return txn
}
