// Package script is what the cluster does with a call that it answers itself, as plain data that is stored in the call.
//
// A Program, such as a menu, says which verbs come next. The Script carries them out one at a time, and gives the
// program the Outcome of the last. The call tells the script what it hears, calls Advance, and acts on the Effects.
// Advance looks only at the state, so an heir goes on at the same step, and no program has any code for takeovers.
package script

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/panics"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/txn"
	"stayline/internal/sounds"
)

const (
	// answerPause lets the caller's audio start before the first prompt. answerTime is how long its ACK is waited for.
	answerPause, answerTime = 200 * time.Millisecond, 2 * time.Second
	// askTime outlasts an election, and askAgain is the wait after a try that failed.
	askTime, askAgain = 20 * time.Second, 500 * time.Millisecond
	replayAfter       = 2 * time.Second
	// maxUnasked bounds the Dials without a key between them, for a loop that provisioning cannot see.
	maxUnasked = 10
)

// Program is a feature, as plain data.
type Program interface {
	// Next returns at least one verb. It is asked when the last of them has ended, or any has failed.
	Next(w World, last Outcome) []Verb
	// Complete reports whether a Gather's keys need no more.
	Complete(w World, keys string) bool
}

// World is the call as a script sees it.
type World struct {
	Now       time.Time
	Directory directory.Directory
	View      *cluster.View
	Call      ident.CallID
	// Tenant is the script's, which need not be the caller's.
	Tenant string
	Caller routing.Party
	// Shown is how the caller appears to the tenant.
	Shown routing.Identity
	Line  Line
	// Held are the names that the script holds.
	Held []string
	// Backlog is at most how long events have waited for the call.
	Backlog time.Duration

	serial uint32
	// Deleted says that Tenant has been deleted since the call reached it.
	Deleted bool
}

// NewFile returns a name for a recording that the call has not used. It has the time in it, because a caller that repeats
// its INVITE after the call has ended makes a second call with the same id.
func (w World) NewFile() sounds.ID {
	return sounds.ID{Call: w.Call, Take: uint32((w.Now.UnixMilli() + int64(w.serial)) % sounds.Takes)}
}

// Line is the state of the caller's leg.
type Line struct {
	Anchor netip.Addr
	// Admitted says that it has passed the limits, and Listening that it has acknowledged its 200.
	Admitted, Listening bool
	// Deaf says that it has none of the codecs in which prompts are played.
	Deaf    bool
	Holding bool
	// Spent says that the call has rung nearly as many ends as one may.
	Spent bool
	// SpokeAt is when its last SIP message came.
	SpokeAt time.Time
}

// Effects are what a script asks of its call.
type Effects struct {
	// Save stores the call before anything else happens.
	Save bool
	// Report asks the caller's anchor for one.
	Report bool
	// Ping has the caller sent a request, so that it answers.
	Ping bool
	// Txn goes with the save, and its result to Committed. The answer to Question goes to Replied, with the Serial.
	Txn      *notes.Txn
	Question *Question
	// Act is a Dial, PickUp or HangUp. One that fails goes to Fail.
	Act *Verb
}

// phase is how far the first verb has come. The values are stored.
type phase uint8

const (
	fresh   phase = iota
	playing       // Its prompt has not ended.
	waiting       // For Until, a key, or an answer.
	// A Gather that may have lost a key waits until the caller pauses, and then asks again.
	spoiled
	apologising
	// closing is the end of an Answer's or a Record's work at the anchor.
	closing
)

// Script is the verbs in progress.
type Script struct {
	Verbs []Verb    `cbor:"1,keyasint,omitempty"`
	Phase phase     `cbor:"2,keyasint,omitempty"`
	Until time.Time `cbor:"3,keyasint,omitzero"`
	// Serial numbers prompts, transactions, questions and files. A call's later script must go on from it.
	Serial uint32 `cbor:"4,keyasint,omitempty"`
	// Answering says that the caller is to be answered, or has been.
	Answering bool         `cbor:"5,keyasint,omitempty"`
	Prompt    media.Prompt `cbor:"6,keyasint,omitzero"`
	Keypad    keypad       `cbor:"7,keyasint,omitzero"`
	Entry     entry        `cbor:"8,keyasint,omitzero"`
	Recording recording    `cbor:"9,keyasint,omitzero"`
	Unasked   int          `cbor:"10,keyasint,omitempty"`
	Holds     []string     `cbor:"11,keyasint,omitempty"`
	// Unheeding says that the caller was answered by an Accept, and may not hear yet.
	Unheeding bool `cbor:"120,keyasint,omitempty"`

	last    Outcome
	effects Effects
	// thrifty says that all that has happened since the last Advance is the result of such a Commit.
	thrifty bool
	// sent says that this owner has made the first verb's request, which it makes again at sendAt if that is set.
	sent   bool
	sendAt time.Time
}

// New returns a script that goes on from the Serial of the call's last.
func New(serial uint32) Script {
	return Script{Serial: serial, Keypad: keypad{Anchor: media.Keys{On: true}}}
}

// Restart is for a new Program on the same line.
func (s *Script) Restart() { s.finish(Outcome{}); s.Verbs, s.Holds, s.last = nil, nil, Outcome{} }

// Held returns the holds that the call has taken, or may have, and is to give up when the script ends.
func (s *Script) Held() []string {
	if s.Doing() == Commits {
		return slices.Concat(s.Holds, s.Verbs[0].Txn.Hold, s.Verbs[0].Txn.Taken())
	}
	return s.Holds
}

// Doing returns the kind of the verb in progress.
func (s *Script) Doing() Kind {
	if len(s.Verbs) == 0 {
		return Starts
	}
	return s.Verbs[0].Kind
}

// Deadline is when Advance should next be called; zero for never.
func (s *Script) Deadline() time.Time {
	if s.Entry.checks > 0 {
		return s.sendAt
	}
	return txn.Earliest(s.Until, s.sendAt)
}

// Direct adds to the Spec of the caller's anchor.
func (s *Script) Direct(spec *media.Spec) {
	spec.Prompt, spec.Keys, spec.Tap = s.Prompt, s.Keypad.Anchor, s.Recording.Tap
}

// Advance goes as far as the verbs can.
func (s *Script) Advance(w World, p Program) Effects {
	for rounds := panics.Rounds(0); ; rounds.Next() {
		if len(s.Verbs) == 0 {
			s.Serial++
			w.serial, w.Held = s.Serial, slices.Clone(s.Holds)
			s.Verbs, s.last, s.effects.Save = p.Next(w, s.last), Outcome{}, true
		}
		left := len(s.Verbs)
		if s.move(w, p, &s.Verbs[0]); len(s.Verbs) == left {
			break
		}
	}
	effects := s.effects
	if s.thrifty && (s.Doing() == Waits || s.Doing() == Offers || s.Doing() == Answers && s.Phase == waiting) {
		effects.Save = false
	}
	s.effects, s.thrifty = Effects{}, false
	return effects
}

func (s *Script) move(w World, p Program, v *Verb) {
	if v.Kind == Plays && (w.Line.Deaf || w.Line.Holding && v.Lenient) {
		s.finish(Outcome{})
		return
	}
	if w.Line.Holding && !v.Urgent && (v.Kind == Plays || v.Kind == Gathers) {
		s.suspend()
		return
	}
	switch v.Kind {
	case Answers:
		s.answer(w, v)
	case Accepts:
		if w.Line.Admitted || s.Answering {
			s.Unheeding, s.Answering = !w.Line.Listening, true
			s.finish(Outcome{})
		}
	case Plays:
		if s.Phase == fresh {
			if s.play(w, v.Sounds, playing); len(s.Verbs) > 1 && s.Verbs[1].Kind == Records {
				s.Recording.order(w, &s.Verbs[1])
			}
		} else if ordered := s.Recording; s.played() {
			s.finish(Outcome{})
			s.Recording = ordered
		}
	case Gathers:
		s.gather(w, p, v)
	case Records:
		s.record(w, v)
	case Waits:
		s.wait(w, v)
	case Offers: // Keys are kept for the next WaitFor.
		if s.Phase == fresh {
			s.enter(waiting, time.Time{})
			s.effects.Act = new(*v)
		}
	case Commits, Asks:
		s.request(w, v)
	default:
		s.act(v)
	}
}

func (s *Script) enter(p phase, until time.Time) {
	s.Phase, s.Until, s.Prompt, s.effects.Save = p, until, media.Prompt{}, true
	s.sent, s.sendAt, s.Entry.checks = false, time.Time{}, 0
}

// finish ends the first verb. One that has failed takes the others with it.
func (s *Script) finish(o Outcome) {
	o.Of = s.Doing()
	if s.Verbs = s.Verbs[min(1, len(s.Verbs)):]; o.Failed() {
		s.Verbs = nil
	}
	s.enter(fresh, time.Time{})
	s.last, s.Entry, s.Recording = o, entry{}, recording{}
}

func (s *Script) play(w World, prompt media.Sounds, p phase) {
	s.enter(p, time.Time{})
	s.Serial++
	s.Prompt = media.Prompt{Number: s.Serial, Tenant: w.Tenant, Sounds: prompt, At: media.InstantOf(w.Now)}
	if w.Deleted { // The relay would find a namesake's prompts.
		s.Prompt.Tenant = ""
	}
}

func (s *Script) played() bool { return s.Prompt.Number == 0 }

// suspend has a caller who holds hear the verb from its start afterwards.
func (s *Script) suspend() {
	if s.Phase != fresh {
		s.enter(fresh, time.Time{})
		s.Entry, s.Recording = entry{}, recording{}
	}
}

// ranOut reports whether Until has passed, and the call has had all events that came before it.
func (s *Script) ranOut(w World) bool { return txn.Due(s.Until, w.Now.Add(-w.Backlog)) }

func (s *Script) wait(w World, v *Verb) {
	typed := s.Keypad.Typed
	s.Keypad.Typed = ""
	switch at := strings.IndexAny(typed, v.Keys); {
	case at >= 0:
		s.finish(Outcome{Keys: typed[at : at+1]})
	case s.Phase == fresh:
		s.enter(waiting, w.Now.Add(v.For))
	case s.ranOut(w):
		s.finish(Outcome{})
	}
}

func (s *Script) answer(w World, v *Verb) {
	switch {
	case !w.Line.Admitted && !s.Answering:
	case w.Line.Deaf && v.Urgent:
		s.finish(Outcome{Failure: routing.Incompatible})
	case w.Line.Deaf && !v.Lenient:
		s.effects.Act = new(HangUp(routing.Incompatible))
	case s.Phase == fresh && s.Answering && !s.Unheeding, s.ranOut(w):
		s.Unheeding = false
		s.finish(Outcome{})
	case s.Phase != closing && w.Line.Listening:
		s.Answering = true
		s.enter(closing, w.Now.Add(answerPause))
	case s.Phase == fresh:
		s.Answering = true
		s.enter(waiting, w.Now.Add(answerTime))
	}
}

func (s *Script) request(w World, v *Verb) {
	if s.Phase == fresh {
		s.Serial++
		if s.enter(waiting, time.Time{}); v.Kind == Asks {
			s.Until = w.Now.Add(askTime)
		}
	}
	switch {
	case s.ranOut(w):
		s.finish(Outcome{Failure: routing.Unavailable})
	case s.sent && !txn.Expired(&s.sendAt, w.Now):
	case v.Kind == Asks:
		s.sent, s.effects.Question = true, new(v.Question)
	default:
		numbered := *v.Txn
		numbered.Number = s.Serial
		s.sent, s.effects.Txn, s.effects.Save = true, &numbered, true
	}
}

func (s *Script) act(v *Verb) {
	if s.Phase != fresh {
		s.Keypad.Typed = "" // Somebody is being rung.
		return
	}
	s.enter(waiting, time.Time{})
	s.Keypad.Typed, s.effects.Act = v.Ahead+s.Keypad.Typed, new(*v)
	if s.Unasked++; s.Unasked > maxUnasked {
		s.effects.Act = new(HangUp(routing.Loop))
	}
}

// Cut ends the verbs in progress, for a program that has learnt something else.
func (s *Script) Cut() { s.finish(Outcome{}); s.Verbs = nil }

// Fail ends a Dial, an Offer or a PickUp.
func (s *Script) Fail(why routing.Failure) { s.finish(Outcome{Failure: why}) }

// Committed takes the result of Effects.Txn.
func (s *Script) Committed(number uint32, result notes.Result) {
	if s.Doing() != Commits || number != s.Serial {
		return
	}
	s.thrifty = s.Verbs[0].Thrifty && !s.effects.Save
	if done := s.Verbs[0].Txn; result.Done {
		s.Holds = append(slices.DeleteFunc(s.Holds, func(name string) bool { return slices.Contains(done.Release, name) }), done.Taken()...)
	}
	if result.Held != "" {
		s.Holds = append(s.Holds, result.Held)
	}
	s.finish(Outcome{Result: result})
}

// Replied takes the answer to Effects.Question.
func (s *Script) Replied(serial uint32, reply Reply, err error, now time.Time) {
	switch {
	case s.Doing() != Asks || serial != s.Serial:
	case err != nil:
		s.sendAt = now.Add(askAgain)
	default:
		s.finish(Outcome{Reply: reply})
	}
}

// Press takes keys, with a media.Gap where some may have been lost.
func (s *Script) Press(keys string, way Way, now time.Time) {
	for _, key := range []byte(keys) {
		if s.Keypad.press(key, way, now); key != media.Gap {
			s.Unasked = 0
		}
		s.effects.Save = true
	}
}

// Report takes a report of the caller's present anchor. Planned says that its address was last moved on purpose.
func (s *Script) Report(r *media.Report, planned bool, now time.Time) {
	before, at := s.Keypad.Anchor, s.Keypad.handover.date(&s.Keypad.Anchor, r.Keyed, now)
	keys, all := s.Keypad.handover.take(&s.Keypad.Anchor, r.Keyed, planned, now)
	if s.Entry.checks > 0 && s.Entry.Keys != "" && s.Keypad.handover.breaksOff(r, now) {
		keys, at = keys+string(media.Gap), now
	}
	s.Press(keys, ByAudio, at)
	s.effects.Save = s.effects.Save || s.Keypad.Anchor != before
	ends := r.Played != 0 && r.Played == s.Prompt.Number
	if s.Entry.receipt.report(r, ends); ends {
		s.Prompt, s.effects.Save, s.Entry.unplayed = media.Prompt{}, true, r.Unplayed
	}
	s.Entry.checked = s.Entry.checks > 0 && all
	s.heldUntil(r.SinceKey, now)
	s.effects.Save = s.Recording.report(r.Taped, now) || s.effects.Save
}

// Unheard says how long nothing could be played. If that is long, or half of a file, a prompt starts again unless the caller's
// silence would repeat it.
func (s *Script) Unheard(length time.Duration) {
	tolerated := replayAfter
	for kind, name := range s.Prompt.Sounds.All {
		if file, ok := sounds.ParseName(name); ok && kind == media.IsFile {
			tolerated = min(tolerated, file.Length()/2)
		}
	}
	once := s.Doing() == Gathers && s.Phase == playing && s.Verbs[0].For == 0 && !s.Verbs[0].Urgent
	if length >= tolerated && (s.Doing() == Plays || once) {
		s.enter(fresh, time.Time{})
		s.Entry.receipt = receipt{excused: true}
	} else if length >= tolerated {
		s.Entry.receipt.cut = true
	}
}

// WaitOutCut comes before each step in which the caller may be unheard. Its silence then ends no entry and no message.
func (s *Script) WaitOutCut(now time.Time) {
	if s.Recording.heard = now; s.Doing() == Gathers && s.Phase == waiting && !s.Verbs[0].Urgent && txn.Due(s.Until, now) {
		s.Until, s.Entry.checks = now.Add(keyTime), 0
	}
}

// Interrupted says that a fault may have held up the caller's keys, or an answer. What waits for them gets more time.
// Since is zero if the fault's start is unknown.
func (s *Script) Interrupted(since, now time.Time) {
	if s.Keypad.Anchor.Listener == 0 && s.Answering { // The next anchor cannot know that it had a forerunner.
		s.Press(string(media.Gap), ByAudio, now)
	}
	s.Recording.heard = now
	patience := s.Keypad.interrupted(since, now)
	switch doing := s.Doing(); {
	case s.Until.IsZero():
	case doing == Gathers && s.Verbs[0].Urgent:
		if !s.Entry.Repeated { // The caller may have heard none of it.
			s.Entry.Repeated = true
			s.enter(fresh, time.Time{})
		}
	case doing == Gathers && s.Phase == waiting:
		s.enter(waiting, txn.Latest(s.Until, now.Add(patience)))
	case doing == Asks:
		s.Until = now.Add(askTime)
	case doing == Records && s.Phase == closing:
		s.Until = now.Add(closeTime)
	}
}
