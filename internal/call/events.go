package call

import (
	"slices"
	"time"

	"stayline/internal/call/leg"
	"stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/recording"
	"stayline/internal/records"
)

// A call's events are the differences between what is so after a step and what its followers were last told. So no part
// of the call announces anything, and an heir neither repeats an event nor leaves one out.

// condition is a kind of thing that is so for a while. The values are stored.
type condition uint8

const (
	live condition = iota
	queued
	ringing
	offered
	talking
	serving
	holding
	recorded
	paused
)

// told has the events at the beginning and the end of each.
var told = [...][2]events.Type{
	live:     {"call.started", "call.ended"},
	queued:   {"queue.joined", "queue.left"},
	ringing:  {"call.ringing", "call.missed"},
	offered:  {"agent.offered", "agent.missed"},
	talking:  {"call.answered", "call.left"},
	serving:  {"agent.answered", "agent.finished"},
	holding:  {"call.held", "call.resumed"},
	recorded: {"recording.started", "recording.stopped"},
	paused:   {"recording.paused", "recording.resumed"},
}

// fact is a condition as one tenant sees it.
type fact struct {
	_            struct{} `cbor:",toarray"`
	Is           condition
	Tenant       string
	Party, Queue string
	WrapUpMS     int64
}

type facts []fact

func (fs *facts) addIf(so bool, f fact) {
	if so && !slices.Contains(*fs, f) {
		*fs = append(*fs, f)
	}
}

func (fs *facts) has(is condition, tenant, party string) bool {
	return slices.ContainsFunc(*fs, func(f fact) bool { return f.Is == is && f.Tenant == tenant && f.Party == party })
}

// take moves a fact from another call's, so that it neither ends there nor begins again here.
func (fs *facts) take(from *facts, is condition, tenant, party string) {
	*from = slices.DeleteFunc(*from, func(f fact) bool {
		moves := f.Is == is && f.Tenant == tenant && f.Party == party
		fs.addIf(moves, f)
		return moves
	})
}

// implies reports whether the end of a fact goes without saying, or would mislead, given those that hold now.
func (fs *facts) implies(ended fact) bool {
	switch ended.Is {
	case ringing:
		return fs.has(talking, ended.Tenant, ended.Party)
	case offered:
		return fs.has(serving, ended.Tenant, ended.Party)
	case holding:
		return !fs.has(talking, ended.Tenant, ended.Party)
	case talking, paused:
		return !fs.has(live, ended.Tenant, "")
	}
	return false
}

func (s *step) logsOf(tenant string) (logs []notes.Log) {
	if tenant != "" && s.View.Followed[tenant].At(s.Now) {
		logs = append(logs, events.LogOf(notes.TenantOf(s.Directory, tenant)))
	}
	if tenant != "" && s.View.Followed[""].At(s.Now) {
		logs = append(logs, events.LogOf(notes.Tenant{}))
	}
	return logs
}

// facts leaves out the tenants that nobody follows, and those that have only the name of one that the call reached.
func (s *step) facts() (now facts) {
	for _, reached := range append([]records.Reached{{Tenant: s.Record.Tenant}}, s.Record.Reached...) {
		if tenant := reached.Tenant; s.logsOf(tenant) != nil && !s.outlives(tenant) {
			s.addFacts(&now, tenant)
		} else {
			s.Published = slices.DeleteFunc(s.Published, func(f fact) bool { return f.Tenant == tenant })
		}
	}
	return now
}

func (s *step) addFacts(now *facts, tenant string) {
	present := func(l *leg.Leg) bool {
		return l.Party.Tenant == tenant && (l.State == leg.Up || l.State == leg.Ringing)
	}
	scripted := s.answersFor(tenant)
	ringsOn := s.Hunt != nil && s.Hunt.Tries(tenant) && s.Published.has(live, tenant, "")
	if tenant != s.Record.Tenant && !scripted && !ringsOn && s.findLeg(present) == nil {
		return
	}
	now.addIf(true, fact{Is: live, Tenant: tenant})
	if scripted {
		caller := s.Script.Program.Caller
		now.addIf(caller.Waits() && caller.Ticket != "", fact{Is: queued, Tenant: tenant, Queue: s.Script.Target.Name})
	}
	for _, l := range s.Legs {
		if present(l) {
			now.addIf(l.Calling(), fact{Is: ringing, Tenant: tenant, Party: l.Party.String()})
			now.addIf(l.State == leg.Up, fact{Is: talking, Tenant: tenant, Party: l.Party.String()})
			now.addIf(l.Session.Holding, fact{Is: holding, Tenant: tenant, Party: l.Party.String()})
		}
		s.addAgentsFacts(now, tenant, l)
	}
	if r := s.Recorders.of(tenant); r != nil {
		now.addIf(r.Draft != nil && r.RetryAt.IsZero() && r.Draft.Reason() != recording.Stopped, fact{Is: recorded, Tenant: tenant})
		now.addIf(r.Paused, fact{Is: paused, Tenant: tenant})
	}
}

func (s *step) addAgentsFacts(now *facts, tenant string, l *leg.Leg) {
	if s.offering() && s.Script.Target.Tenant == tenant && l.Calling() && l.State == leg.Ringing {
		now.addIf(true, fact{Is: offered, Tenant: tenant, Party: s.Hunt.agentOf(l), Queue: s.Script.Target.Name})
	}
	if wrap := l.Place.Wrap; wrap != nil && l.State == leg.Up {
		owner, _, _ := notes.ParseKey(wrap.Agent)
		for _, visit := range slices.Backward(s.Record.Queues) {
			if owner.Agent(visit.Agent) == wrap.Agent {
				now.addIf(owner.Name == tenant, fact{Is: serving, Tenant: tenant, Party: visit.Agent, Queue: visit.Queue, WrapUpMS: wrap.For.Milliseconds()})
				break
			}
		}
	}
}

// unpublished is what was so after a step that could be taken back while it was saved. The next step tells of it.
type unpublished struct {
	facts facts
	since time.Time
}

// publish has the step's save add its events to their logs.
func (s *step) publish() {
	last := s.unpublished
	s.unpublished = unpublished{}
	if len(s.View.Followed) == 0 || !s.Admitted && s.Saving() != leg.SaveFirst {
		return
	}
	var txns []notes.Txn
	if !last.since.IsZero() {
		s.tellOf(&txns, last.facts)
	}
	switch now := s.facts(); {
	case s.unmade != nil && !s.Ended && !slices.Equal(now, s.Published):
		s.unpublished = unpublished{now, s.Now}
	case !s.Ended || !s.Admitted: // A call that is refused at once begins and ends in one save.
		s.tellOf(&txns, now)
	}
	if s.Ended {
		s.tellOf(&txns, nil)
	}
	if txns != nil {
		s.out.Notes = append(s.out.Notes, txns...)
		s.Note(leg.Decided)
	}
}

func (s *step) tellOf(txns *[]notes.Txn, now facts) {
	for _, f := range slices.Backward(s.Published) {
		if !slices.Contains(now, f) && !now.implies(f) {
			s.addEvent(txns, f, told[f.Is][1], s.causeOfEnd(f))
		}
	}
	for _, f := range now {
		if !slices.Contains(s.Published, f) {
			s.addEvent(txns, f, told[f.Is][0], "")
		}
	}
	s.Published = now
}

func (s *step) causeOfEnd(f fact) string {
	if f.Is == live && f.Tenant == s.Record.Tenant {
		return s.Record.Cause
	}
	if f.Is != queued {
		return ""
	}
	if s.Script != nil && s.Script.Program.Caller != nil && s.Script.Program.Caller.Outcome != "" {
		return string(s.Script.Program.Caller.Outcome)
	}
	for _, visit := range slices.Backward(s.Record.Queues) {
		if visit.Tenant == f.Tenant && visit.Queue == f.Queue {
			return string(visit.Outcome)
		}
	}
	return ""
}

func (s *step) addEvent(txns *[]notes.Txn, f fact, what events.Type, cause string) {
	seen := s.Record.For(f.Tenant)
	event := events.Event{
		Type: what, At: s.Now, Tenant: f.Tenant, Call: seen.ID, From: seen.From, FromName: seen.FromName, To: seen.To, Direction: seen.Direction,
		Party: f.Party, Queue: f.Queue, Cause: cause, WrapUpMS: f.WrapUpMS,
	}
	var txn notes.Txn
	if r := s.Recorders.of(f.Tenant); f.Is == recorded && r != nil && r.Draft != nil { // The ledger may refuse the draft in this very write.
		txn.If = r.Draft.Update().If
	}
	for _, log := range s.logsOf(f.Tenant) {
		txn.Put = append(txn.Put, event.In(log))
	}
	*txns = append(*txns, txn)
}
