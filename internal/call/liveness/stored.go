package liveness

import (
	"cmp"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/spare"
	"stayline/internal/sip/txn"
)

// Stored is what a new owner gets of a Watch. Of each list of lapses it has the run that is still open, and of a BYE what
// follows from it. It is the form that every build of format 2 reads and writes.
type Stored struct {
	Seen        time.Time `cbor:"1,keyasint,omitzero"`
	Echoed      time.Time `cbor:"14,keyasint,omitzero"`
	Crossed     time.Time `cbor:"31,keyasint,omitzero"`
	Reinvited   time.Time `cbor:"101,keyasint,omitzero" level:"2"`
	RangAt      time.Time `cbor:"102,keyasint,omitzero" level:"2"`
	ByeAt       time.Time `cbor:"103,keyasint,omitzero" level:"2"`
	CancelledAt time.Time `cbor:"104,keyasint,omitzero" level:"3"`
	Answer      Answer    `cbor:"10,keyasint,omitzero"`

	Touch    Touch     `cbor:"2,keyasint,omitempty"`
	LostAt   time.Time `cbor:"3,keyasint,omitzero"`
	Presumed bool      `cbor:"4,keyasint,omitempty"`
	Back     time.Time `cbor:"5,keyasint,omitzero"`
	Missing  bool      `cbor:"6,keyasint,omitempty"`
	Rerouted bool      `cbor:"9,keyasint,omitempty"`
	Severed  bool      `cbor:"30,keyasint,omitempty"`
	Vouched  bool      `cbor:"105,keyasint,omitempty" level:"3"`

	Silence Silence `cbor:"106,keyasint,omitempty" level:"3"`
	Renewal Renewal `cbor:"17,keyasint,omitempty" level:"5"`

	// Options is the verdict on the echoes of which Echoed is the last.
	Options verdict `cbor:"200,keyasint,omitempty" level:"4"`
	Info    echoes  `cbor:"201,keyasint,omitzero" level:"4"`
	Bye     echoes  `cbor:"202,keyasint,omitzero" level:"4"`

	Flowing     bool      `cbor:"7,keyasint,omitempty"`
	FlowedUntil time.Time `cbor:"8,keyasint,omitzero"`
	StoppedAt   time.Time `cbor:"12,keyasint,omitzero"`
	DeafUntil   time.Time `cbor:"146,keyasint,omitzero" level:"3"` // Only if that leaves the stop without a witness.
	Pauses      bool      `cbor:"13,keyasint,omitempty"`

	Unanswered   Request        `cbor:"15,keyasint,omitzero"`
	IgnoredSince time.Time      `cbor:"16,keyasint,omitzero"`
	Inquiry      *StoredInquiry `cbor:"11,keyasint,omitempty"`
}

// StoredInquiry is an open bill.
type StoredInquiry struct {
	GoneBy   time.Time `cbor:"1,keyasint"`
	Stage    stage     `cbor:"2,keyasint,omitempty"`
	Due      time.Time `cbor:"3,keyasint"`
	Over     bool      `cbor:"4,keyasint,omitempty"`
	Spoke    bool      `cbor:"5,keyasint,omitempty"`
	HungUp   bool      `cbor:"6,keyasint,omitempty"`
	Disowned bool      `cbor:"7,keyasint,omitempty"`
	// ToldAt is left out if it is no sooner than GoneBy.
	ToldAt time.Time `cbor:"8,keyasint,omitzero" level:"5"`
	// Witnessed is when the end's audio stopped, if a witness of that narrows the bill.
	Witnessed time.Time `cbor:"9,keyasint,omitzero" level:"5"`
}

// OpenBill returns one of which only its times are known, and whether the end has anything more to say.
func OpenBill(goneBy, due time.Time, endGone bool) *StoredInquiry {
	q := &StoredInquiry{GoneBy: goneBy, Due: due}
	if endGone {
		q.Stage = gone
	}
	return q
}

var spareStored spare.Pool[Stored]

// AppendCBOR writes the Stored form.
func (w *Watch) AppendCBOR(out []byte) []byte {
	s := spareStored.Get()
	defer spareStored.Put(s)
	*s = w.store()
	return codec.AppendPart(out, s)
}

// MarshalCBOR implements cbor.Marshaler.
func (w *Watch) MarshalCBOR() ([]byte, error) { return w.AppendCBOR(nil), nil }

// UnmarshalCBOR reads it.
func (w *Watch) UnmarshalCBOR(data []byte) error {
	s, err := codec.DecodePart[Stored](data)
	*w = s.Watch()
	return err
}

func (w *Watch) store() Stored {
	lost := w.lostWithBye()
	flowedUntil, _ := w.flowedUntil()
	s := Stored{
		Seen: w.shown(), Crossed: w.crossed, Answer: w.Answer,
		Echoed: w.echoTo(ByOptions), Options: w.stack[ByOptions].Verdict,
		Info: echoes{w.echoTo(ByInfo), w.stack[ByInfo].Verdict}, Bye: echoes{w.echoTo(ByBye), w.stack[ByBye].Verdict},
		Touch: w.Touch(), LostAt: lost.at, Presumed: lost.presumed && !w.found(wordless), Back: w.Back(), Missing: w.Missing(),
		Rerouted: w.Rerouted, Severed: w.Severed, Vouched: w.Vouched, Silence: w.Silence, Renewal: w.Renewal,
		Flowing: w.audio.flowing(), FlowedUntil: flowedUntil, StoppedAt: w.audio.stoppedAt(), Pauses: w.pauses(),
		Unanswered: w.probes.unanswered, IgnoredSince: w.ignoredSince,
	}
	if s.Answer.Shown = w.answerShown(); !w.Answered() {
		s.RangAt = w.RangAt
	}
	if w.Open() {
		s.CancelledAt = w.CancelledAt
	}
	if w.Reinvited.Sub(s.Seen) > closeEnough {
		s.Reinvited = w.Reinvited
	}
	if !s.StoppedAt.IsZero() && !w.audio.latest.witnessed(s.StoppedAt) {
		s.DeafUntil = w.DeafUntil
	}
	if !lost.at.IsZero() {
		s.Touch = max(s.Touch, Interrupted)
	}
	if q := w.inquiry; q != nil {
		s.Inquiry = &StoredInquiry{
			GoneBy: w.GoneBy, Stage: q.stage, Due: q.due, Over: q.over, Spoke: q.spoke, HungUp: w.found(saidBye), Disowned: q.disowned,
		}
		if w.ToldAt.Before(w.GoneBy) {
			s.Inquiry.ToldAt = w.ToldAt
		}
		if w.GoneBy.Sub(w.end().Latest) > closeEnough {
			s.Inquiry.Witnessed = w.witnessedStop()
		}
		sent := w.silentBye()
		if lower(&s.Inquiry.GoneBy, sent.Latest); sent.Earliest.Before(sent.Latest) && !w.ByeAt.IsZero() {
			s.Seen, s.ByeAt = sent.Earliest, w.ByeAt
		}
	}
	return s
}

// Watch returns what a new owner begins with.
func (s *Stored) Watch() Watch {
	w := Watch{
		Evidence: Evidence{Answer: s.Answer, Seen: s.Seen, Rerouted: s.Rerouted, RangAt: s.RangAt, Reinvited: s.Reinvited, crossed: s.Crossed},
		Severed:  s.Severed, ignoredSince: s.IgnoredSince, probes: probes{unanswered: s.Unanswered},
	}
	w.CancelledAt, w.Vouched, w.Silence, w.Renewal = s.CancelledAt, s.Vouched, s.Silence, s.Renewal
	w.stack = stack{ByOptions: {s.Echoed, s.Options}, ByInfo: s.Info, ByBye: s.Bye}
	s.restoreSignal(&w.Evidence)
	s.restoreAudio(&w.Evidence)
	if q := s.Inquiry; q != nil {
		w.ToldAt, w.GoneBy, w.inquiry = cmp.Or(q.ToldAt, q.GoneBy), q.GoneBy, &inquiry{stage: q.Stage, due: q.Due, over: q.Over, spoke: q.Spoke, disowned: q.Disowned}
		if w.audio.vouchedStop = q.Witnessed; q.HungUp {
			w.findings |= saidBye
		}
		if !s.ByeAt.IsZero() {
			w.addBye(Arrival{At: s.ByeAt}, s.ByeAt)
			w.bye.prompt, w.inquiry.copyDue = true, s.ByeAt
		}
	}
	w.told = w.summary()
	return w
}

func (s *Stored) restoreSignal(e *Evidence) {
	run := lapse{Outage{s.Back, s.Back}, brief}
	switch {
	case s.Touch == InTouch:
		raise(&e.crossed, s.Back)
	case s.Presumed:
		run = lapse{Outage{s.LostAt, txn.Latest(s.Back, s.LostAt, e.crossed.Add(1))}, inherited}
	case s.Touch == Interrupted:
		run = lapse{Outage{s.LostAt, txn.Latest(s.Back, e.crossed.Add(1))}, unexplained}
	}
	if !run.To.IsZero() {
		e.signal = lapses{run}
	}
	if s.Missing {
		e.signal.add(lapse{Outage{run.To, run.To}, long}, e.crossed)
	}
	if s.Touch == Unresponsive {
		e.ignored = s.LostAt
	}
}

func (s *Stored) restoreAudio(e *Evidence) {
	if s.Pauses {
		e.findings |= pauses
	}
	switch {
	case !s.FlowedUntil.IsZero():
		from := s.FlowedUntil.Add(unreportedStop)
		e.audio.latest.flowing, e.audio.lapses = true, lapses{{Outage{from, txn.Latest(from, e.crossed.Add(1))}, inherited}}
	case s.Flowing:
		e.audio.latest.flowing = true
	default:
		// Its holder is known to have been listening only if no fault has come since.
		e.DeafUntil, e.audio.latest = s.DeafUntil, hearing{last: s.StoppedAt, since: txn.Latest(s.Back, s.DeafUntil)}
	}
}
