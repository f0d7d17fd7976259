package call

import (
	"slices"
	"time"

	"stayline/internal/call/liveness"
	"stayline/internal/sip/txn"
)

// keptSpans bounds a timeline's spans. Those in the middle of a call are the first to go, since no bill ends there.
const keptSpans = 16

// timeline adds up spans of a call, such as the outages of its audio. Where the bill begins and ends is known only later, so
// they are kept apart until then.
type timeline struct {
	Total time.Duration `cbor:"1,keyasint,omitempty"`
	Until time.Time     `cbor:"2,keyasint,omitzero"` // The end of the last.
	// Spans are in order and do not touch. A stored call may have a Total without any.
	Spans []liveness.Outage `cbor:"3,keyasint,omitempty"`
}

func (s *timeline) spans() []liveness.Outage {
	if len(s.Spans) == 0 && s.Total > 0 {
		return []liveness.Outage{{From: s.Until.Add(-s.Total), To: s.Until}}
	}
	return s.Spans
}

func (s *timeline) add(o liveness.Outage) {
	if !o.To.After(o.From) {
		return
	}
	s.Spans = slices.DeleteFunc(s.spans(), func(known liveness.Outage) bool {
		touches := !known.From.After(o.To) && !known.To.Before(o.From)
		if touches {
			o = liveness.Outage{From: txn.Earliest(o.From, known.From), To: txn.Latest(o.To, known.To)}
			s.Total -= known.To.Sub(known.From)
		}
		return touches
	})
	i, _ := slices.BinarySearchFunc(s.Spans, o, func(a, b liveness.Outage) int { return a.From.Compare(b.From) })
	s.Total, s.Until = s.Total+o.To.Sub(o.From), txn.Latest(s.Until, o.To)
	if s.Spans = slices.Insert(s.Spans, i, o); len(s.Spans) > keptSpans {
		s.Spans = slices.Delete(s.Spans, keptSpans/2, keptSpans/2+1)
	}
}

// within leaves out what came before the call's answer or after its end, as when an end hung up in the silence.
func (s *timeline) within(answer, end time.Time) time.Duration {
	total := s.Total
	for _, o := range s.spans() {
		total -= o.To.Sub(o.From) - max(0, txn.Earliest(o.To, end).Sub(txn.Latest(o.From, answer)))
	}
	return max(0, total)
}
