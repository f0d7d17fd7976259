package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/records"
	files "stayline/internal/sounds"
)

// In a Recorded plan every call of every story is recorded, and paused for a while by orders. The files are judged
// against when the ends heard each other.

// DrawRecorded returns a seed's plain, harsh or draining plan, with its calls recorded.
func DrawRecorded(seed uint64) Plan {
	plan := pick(rand.New(rand.NewPCG(seed, 11)), Draw, Draw, Draw, DrawHarsh, DrawDrains)(seed)
	plan.Recorded, plan.Unfinished = !plan.Office, false
	return plan
}

var recordedDirectory = sync.OnceValue(func() *directory.Snapshot {
	file := provisioning()
	for t := range file.Tenants {
		file.Tenants[t].Record, file.Tenants[t].AnnounceRecording = directory.RecordAlways, t%2 == 0
	}
	return build(file).(*directory.Snapshot)
})

// talk is what the judge knows of one call's conversation.
type talk struct {
	heardAt []time.Duration
	// The pause's order and its confirmation, and the same for the resume; 0 until then.
	orderedAt, confirmedAt [2]time.Duration
	nextOrder              time.Duration
	made                   []madeRecording
	unstored               time.Duration // The chunks that were cut, and that the store has not taken.
}

type madeRecording struct {
	recording.Heading
	audio []byte
}

func (w *world) talkOf(id ident.CallID) *talk {
	if w.sounds.talks[id] == nil {
		put(&w.sounds.talks, id, &talk{nextOrder: w.now + w.between(0, talkTime)})
	}
	return w.sounds.talks[id]
}

func (w *world) openRecordings() {
	if w.plan.Recorded {
		w.changed = recordedDirectory()
		w.newThread().every(listenEvery, w.followTalks)
	}
}

func (w *world) followTalks() {
	for _, e := range w.street.ends {
		a := w.routes[e.anchor.Addr()].forwarding(e.anchor)
		mutual := func(other *end) bool {
			return other.Up() && e.party.stage.hears(e, other) && e.party.stage.hears(other, e)
		}
		if a != nil && e.Up() && slices.ContainsFunc(w.street.ends, mutual) && !slices.Contains(w.talkOf(a.Call).heardAt, w.now) {
			w.talkOf(a.Call).heardAt = append(w.talkOf(a.Call).heardAt, w.now)
		}
	}
	for _, call := range w.store.liveCalls() {
		if t, in := w.sounds.talks[call.ID], w.incarnations[call.Owner]; t != nil && in != nil && t.confirmedAt[1] == 0 && w.now >= t.nextOrder {
			owned, _ := call.Owned()
			t.order(in, call.ID, owned.Summary.Tenant)
		}
	}
}

// order sends the pause or the resume. It is repeated until it is confirmed.
func (t *talk) order(in *incarnation, id ident.CallID, tenant string) {
	w, n := in.world, slices.Index(t.confirmedAt[:], 0)
	if t.nextOrder = w.now + 3*listenEvery; t.orderedAt[n] == 0 {
		t.orderedAt[n] = w.now
	}
	given := order.Order{Key: fmt.Sprint(n), Tenant: tenant, Action: []order.Action{order.PauseRecording, order.ResumeRecording}[n]}
	in.loop.Post(func() {
		in.server.Order(id, given, func(refusal order.Refusal, answered bool) {
			if answered && refusal == "" && t.confirmedAt[n] == 0 {
				w.note("%s confirms the %s of %s", in, given.Action, id)
				t.confirmedAt[n], t.nextOrder = w.now, w.now+w.between(0, pick(w.rand, talkTime, 8*talkTime))
			}
		})
	})
}

// tape is called every listenEvery, and before each change of an anchor's Track.
func (r *relay) tape(a *anchor) {
	w, from := r.in.world, a.tapedUntil
	a.tapedUntil = w.now
	if !a.Track.Runs() || w.routes[a.Anchor.Addr()].forwarding(a.Anchor) != a {
		r.cutTrack(a)
		return
	}
	if t := w.sounds.talks[a.Call]; t != nil && t.confirmedAt[0] != 0 && t.confirmedAt[0] < w.now && t.orderedAt[1] == 0 {
		w.fail("%s records call %s, whose pause was confirmed at %v", r.in, a.Call, t.confirmedAt[0])
	}
	if w.now-from > 2*listenEvery {
		r.cutTrack(a)
		return
	}
	if len(a.track.Audio) == 0 {
		a.track = media.Chunk{File: a.Track.File, Call: a.Call, Epoch: a.Epoch, Holder: r.in.self.Incarnation, Offset: trackOffset(a.Track.From, from)}
	}
	more := trackOffset(a.Track.From, w.now) - a.track.Offset - int64(len(a.track.Audio))
	if a.track.Audio = append(a.track.Audio, bytes.Repeat([]byte{0x20}, int(more))...); trackTime(a.track) >= media.ChunkTime-listenEvery {
		r.cutTrack(a)
	}
}

func trackOffset(from media.Instant, at time.Duration) int64 {
	return media.Channels * int64(max(0, media.InstantOf(epoch.Add(at)).Sub(from))/sampleTime)
}

func trackTime(chunk media.Chunk) time.Duration {
	return time.Duration(len(chunk.Audio)/media.Channels) * sampleTime
}

func (r *relay) cutTrack(a *anchor) {
	chunk := a.track
	if a.track = (media.Chunk{}); len(chunk.Audio) > 0 {
		t := r.in.world.talkOf(chunk.Call)
		t.unstored += trackTime(chunk)
		r.store(chunk, func(stored bool) {
			if stored {
				t.unstored -= trackTime(chunk)
			}
		})
	}
}

// finishRecording is what the members do once its call has ended.
func (w *world) finishRecording(draft recording.Draft) {
	assembly := draft.Assemble(epoch.Add(w.now))
	t := w.talkOf(draft.ID.Call)
	t.made = append(t.made, madeRecording{draft.Heading, assembly.Join(draft.ID, w.chunksOf(draft.ID))})
	w.store.ledger.Apply(0, ledger.Lone(&ledger.Commit{Txns: []notes.Txn{assembly.Close(epoch.Add(w.now), false)}}))
}

// judgeRecordings holds each conversation to one file, which lacks at most a second for each fault.
func (w *world) judgeRecordings() {
	for _, note := range w.store.notes(files.DraftPrefix).Notes {
		if draft, is := recording.ReadDraft(note); is {
			w.finishRecording(draft)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(w.sounds.talks)) {
		t := w.sounds.talks[id]
		w.judgeInheritedPause(id)
		pauses := w.pausesOf(id)
		missed := slices.DeleteFunc(slices.Clone(t.heardAt), func(at time.Duration) bool {
			return slices.ContainsFunc(pauses, func(p span) bool { return p.from <= at && at <= p.to }) || len(t.made) > 0 && t.made[0].hasNear(at)
		})
		allowed := time.Duration(len(w.faults.times))*time.Second + t.unstored + listenEvery
		if len(t.made) > 1 || len(t.made) == 0 && len(missed) > 0 || time.Duration(len(missed))*listenEvery > allowed {
			w.fail("call %s has %d recordings, without what was said at %v", id, len(t.made), missed)
		}
	}
}

// judgeInheritedPause requires silence of a call that a paused one was joined to, until it is itself told to resume.
func (w *world) judgeInheritedPause(id ident.CallID) {
	t := w.sounds.talks[id]
	for _, transfer := range w.transfersOf(id) {
		other, joined := w.sounds.talks[transfer.Consultation], transfer.At.Sub(epoch)
		paused := other != nil && other.confirmedAt[0] != 0 && other.confirmedAt[0] < joined && (other.orderedAt[1] == 0 || other.orderedAt[1] > joined)
		resuming := t.orderedAt[1] != 0 && t.orderedAt[1] <= joined && (t.confirmedAt[1] == 0 || t.confirmedAt[1] >= joined)
		until := w.now
		if t.orderedAt[1] > joined {
			until = t.orderedAt[1]
		}
		for at := joined + listenEvery; paused && !resuming && len(t.made) > 0 && at+listenEvery <= until; at += listenEvery {
			if t.made[0].hasNear(at) {
				w.fail("call %s has sound from %v, though a paused call was joined to it at %v", id, at, joined)
				return
			}
		}
	}
}

func (w *world) transfersOf(id ident.CallID) []records.Transfer {
	for _, record := range w.judge.records {
		if record.ID == id {
			return record.Transfers
		}
	}
	return nil
}

// pausesOf returns when a call may have been paused: by its own order, or by one that an attended transfer brought in.
func (w *world) pausesOf(id ident.CallID) (pauses []span) {
	t := w.sounds.talks[id]
	if t == nil {
		return nil
	}
	const never = time.Duration(math.MaxInt64)
	resumed := cmp.Or(t.confirmedAt[1], never)
	if t.orderedAt[0] != 0 {
		pauses = append(pauses, span{t.orderedAt[0], resumed})
	}
	for _, transfer := range w.transfersOf(id) {
		joined := transfer.At.Sub(epoch)
		switch {
		case !slices.ContainsFunc(w.pausesOf(transfer.Consultation), func(p span) bool { return p.from <= joined && joined <= p.to }):
		case t.orderedAt[1] > joined:
			pauses = append(pauses, span{joined, resumed})
		default:
			pauses = append(pauses, span{joined, never})
		}
	}
	return pauses
}

func (m madeRecording) hasNear(at time.Duration) bool {
	within := func(at time.Duration) int64 { return min(trackOffset(m.At, at), int64(len(m.audio))) }
	return slices.ContainsFunc(m.audio[within(at-listenEvery/2):within(at+listenEvery/2)], func(code byte) bool { return code != media.Absent })
}
