package check

import (
	"cmp"
	"slices"

	"stayline/audit/history"
)

const (
	// unstored is how much sound a lost server may take with it, and calmLoss how much a file may lack otherwise.
	unstored history.Time = 1
	calmLoss history.Time = 0.3
)

// file is a message or a recording as it is listed.
type file struct {
	ID, Tenant string
	CallID     string `json:"call_id"`
	Length     int    `json:"length_ms"`
	Gaps       []struct {
		Offset int `json:"offset_ms"`
		Length int `json:"length_ms"`
	}
}

// stored is all messages or all recordings.
type stored struct {
	files    map[string][]file                   // by the cluster's name for the call
	passages map[history.LegID][]history.Passage // by speaker, in order
	within   map[string][]history.Passage        // by file
}

// readStored also checks that each file, once listed, stays and can be had.
func (c *checker) readStored(kind string) stored {
	s := stored{map[string][]file{}, map[history.LegID][]history.Passage{}, map[string][]history.Passage{}}
	listings := replies[file](c, kind)
	if len(listings) == 0 {
		return s
	}
	final := listings[len(listings)-1].items
	for _, f := range final {
		s.files[f.CallID] = append(s.files[f.CallID], f)
	}
	for _, listing := range listings {
		for _, f := range listing.items {
			if !slices.ContainsFunc(s.files[f.CallID], func(kept file) bool { return kept.ID == f.ID && kept.Length == f.Length }) {
				c.broken("P10: a message or recording once shown stays", listing.To, "%+v became %+v", f, s.files[f.CallID])
			}
		}
		if listing.Final && len(listing.items) != len(final) {
			c.broken("P10: a message or recording once shown stays", listing.To, "%s shows %d %s, not %d", listing.Via, len(listing.items), kind, len(final))
		}
	}
	for _, sound := range c.Sounds {
		if sound.Kind != kind {
			continue
		}
		if sound.Error != "" {
			c.broken("P10: a message or recording once shown stays", c.Finished, "%s: %s", sound.ID, sound.Error)
		}
		s.within[sound.ID] = sound.Passages
		for _, p := range sound.Passages {
			s.passages[p.Speaker] = append(s.passages[p.Speaker], p)
		}
	}
	for _, passages := range s.passages {
		slices.SortFunc(passages, func(a, b history.Passage) int { return cmp.Compare(a.From, b.From) })
	}
	c.note("  %d %s", len(final), kind)
	return s
}

// lacks is how much of what a leg said in a span is in no file.
func (s stored) lacks(speaker history.LegID, said history.Span) (total history.Time) {
	var spans []history.Span
	for _, p := range s.passages[speaker] {
		spans = append(spans, p.Span)
	}
	for _, hole := range holes(said, spans) {
		total += max(0, hole.To-hole.From-usualGap/2)
	}
	return total
}

// mayLack is the silence that the call had in a span, and what each fault in it may have taken.
func (c *checker) mayLack(call history.Call, said history.Span) history.Time {
	allowed, around := calmLoss+c.stalled(said)+c.heardSilence(call, said), history.Span{From: said.From, To: said.To + unstored}
	if c.troubled(around) {
		allowed += unstored * history.Time(max(1, len(c.faultsIn(around))))
	}
	return allowed
}

// contents checks that a call's file is its tenant's, and has only the call's own parties.
func (c *checker) contents(call history.Call, f file, passages []history.Passage) {
	caller := c.callers[call.ID].ID
	if f.Tenant != call.Tenant || slices.ContainsFunc(passages, func(p history.Passage) bool { return !c.related(caller, p.Speaker) }) {
		c.broken("isolation: a file has only its own call", call.Over, "%s has %+v with %+v", c.describe(caller), f, passages)
	}
}

func (c *checker) messages() {
	s := c.readStored(history.Messages)
	for _, call := range c.Calls {
		caller, files := c.callers[call.ID], s.files[c.recorded[call.ID].ID]
		confirmed := slices.ContainsFunc(c.heard[caller.ID], func(run history.Audio) bool { return run.Tones.Has(history.MessageSaved) })
		if len(files) > 1 || len(files) == 0 && confirmed {
			c.broken("P12: a message exists exactly once", call.Over, "%s left %d", c.describe(caller.ID), len(files))
		}
		if said := call.Dictated; said != nil && s.lacks(caller.ID, *said) > c.mayLack(call, *said) {
			c.broken("P12: a message lacks at most the gap and 1 s", said.To, "%s lacks %.3f s since %v", c.describe(caller.ID), float64(s.lacks(caller.ID, *said)), said.From)
		}
		for _, f := range files {
			c.contents(call, f, s.within[f.ID])
		}
	}
}

func (c *checker) recordings() {
	s := c.readStored(history.Recordings)
	for _, call := range c.Calls {
		caller, files := c.callers[call.ID].ID, s.files[c.recorded[call.ID].ID]
		if len(files) > 1 || len(files) == 1 && call.Tenant != c.Setup.Recorded {
			c.broken("P12: a recorded call has one file, and another none", call.Over, "%s has %d", c.describe(caller), len(files))
		}
		for _, f := range files {
			c.contents(call, f, s.within[f.ID])
			c.listedGaps(f, s.within[f.ID])
		}
		for _, talk := range call.Talks {
			if call.Tenant == c.Setup.Recorded && !c.givenUp(talk) {
				c.recordedTalk(s, call, talk)
			}
		}
	}
}

func (c *checker) recordedTalk(s stored, call history.Call, talk history.Talk) {
	spans, pause := []history.Span{talk.Span}, call.Paused
	if pause != nil {
		spans = []history.Span{{From: talk.From, To: pause.Asked.From}, {From: pause.Asked.To, To: talk.To}}
	}
	for _, speaker := range talk.Legs {
		for _, said := range spans {
			if lack := s.lacks(speaker, said); lack > c.mayLack(call, said) {
				c.broken("P12: a recording lacks at most the gap and 1 s", said.To, "%s lacks %.3f s since %v", c.describe(speaker), float64(lack), said.From)
			}
		}
		// What was said just before the request to resume may still have been on its way.
		if pause != nil && slices.ContainsFunc(s.passages[speaker], func(p history.Passage) bool {
			return p.Overlap(history.Span{From: pause.From, To: pause.To - parting}) >= 0
		}) {
			c.broken("P12: nothing is recorded in a pause", pause.From, "%s is, before %v", c.describe(speaker), pause.To)
		}
	}
}

// listedGaps checks that a recording keeps the call's time, and names each stretch in which it lacks packets.
func (c *checker) listedGaps(f file, passages []history.Passage) {
	for i := 1; i < len(passages); i++ {
		before, after := passages[i-1], passages[i]
		if before.Speaker != after.Speaker || before.Channel != after.Channel {
			continue
		}
		hole, said := history.Span{From: before.InFile.To, To: after.InFile.From}, history.Span{From: before.To, To: after.From}
		unlisted := min(hole.To-hole.From, (history.Time(after.Count)-history.Time(before.Count+before.Packets))/packetRate)
		for _, gap := range f.Gaps {
			unlisted -= max(0, hole.Overlap(history.Span{From: history.Time(gap.Offset) / 1000, To: history.Time(gap.Offset+gap.Length) / 1000}))
		}
		drift := hole.To - hole.From - (said.To - said.From)
		if unlisted > calmLoss || max(drift, -drift) > unstored+calmLoss+c.stalled(history.Span{From: before.From, To: after.From}) {
			c.broken("P12: a recording says where its gaps are", before.To, "%s lacks %.3f s of %s from %.3f s to %.3f s, and lists %+v",
				f.ID, float64(said.To-said.From), c.describe(after.Speaker), float64(hole.From), float64(hole.To), f.Gaps)
		}
	}
}
