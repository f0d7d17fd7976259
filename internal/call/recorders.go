package call

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/routing"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/txn"
)

// recorders decides for which of its tenants a call is recorded. An ordinary call has none.
type recorders []*recorder

// talkers are the legs that are in a conversation, with each other or in a room; 0 is nobody.
type talkers [media.Channels]LegID

func (rs *recorders) of(tenant string) *recorder {
	if i := slices.IndexFunc(*rs, func(r *recorder) bool { return r.Tenant == tenant }); i >= 0 {
		return (*rs)[i]
	}
	return nil
}

func (rs *recorders) add(tenant string) *recorder {
	if rs.of(tenant) == nil {
		*rs = append(*rs, &recorder{Tenant: tenant})
	}
	return rs.of(tenant)
}

// reached notes the setting of a target through which the call has come.
func (rs *recorders) reached(dir directory.Directory, target *routing.Target) {
	rs.ask(target.Tenant, settingAt(dir, target))
}

// settingAt returns that of a target's number and queue.
func settingAt(dir directory.Directory, target *routing.Target) (setting directory.Recording) {
	if target.Number != "" {
		if number, _ := dir.NumberRow(target.Number); number.Tenant == target.Tenant {
			setting = number.Record
		}
	}
	if target.IsScripted() {
		queue, _ := dir.Queue(target.Tenant, target.Name)
		setting = setting.With(queue.Record)
	}
	return setting
}

// ahead returns a copy with the settings of the targets that a hunt, which may be nil, is still trying.
func (rs *recorders) ahead(dir directory.Directory, d *dialler) *recorders {
	var all recorders
	if all.absorb(*rs); d != nil {
		for _, b := range d.Branches {
			if !b.Closed {
				all.reached(dir, &b.Target)
			}
		}
	}
	return &all
}

func (rs *recorders) ask(tenant string, setting directory.Recording) {
	if setting != "" {
		r := rs.add(tenant)
		r.Asked = r.Asked.With(setting)
	}
}

// absorb takes over the settings, the orders to record and the pauses of a call whose legs a transfer brings into this one.
func (rs *recorders) absorb(other recorders) {
	for _, r := range other {
		if rs.ask(r.Tenant, r.Asked); r.Paused || r.Demanded || r.Always {
			own := rs.add(r.Tenant)
			own.Absent = !own.binds() && !r.binds()
			own.Paused, own.Demanded, own.Always = own.Paused || r.Paused, own.Demanded || r.Demanded, own.Always || r.Always
		}
	}
}

// setting returns a tenant's for a conversation of the given legs, of which any may be nil.
func (rs *recorders) setting(dir directory.Directory, tenant string, legs ...*leg.Leg) (setting directory.Recording) {
	t, _ := dir.Tenant(tenant)
	if t.Record == directory.RecordNever { // It is only the default.
		t.Record = ""
	}
	if r := rs.of(tenant); r != nil {
		setting = r.Asked
	}
	for _, l := range legs {
		if l != nil && l.IsPhone() && l.Party.Tenant == tenant {
			phone, _ := dir.Phone(tenant, l.Party.Extension)
			setting = setting.With(cmp.Or(phone.Record, t.Record))
		}
	}
	return cmp.Or(setting, t.Record)
}

func allowsRecording(setting directory.Recording) bool {
	return setting == directory.RecordAlways || setting == directory.RecordOnDemand
}

// mayRecord reports whether two legs could be recorded, were they to talk.
func (rs *recorders) mayRecord(dir directory.Directory, a, b *leg.Leg) bool {
	may := func(tenant string) bool { return allowsRecording(rs.setting(dir, tenant, a, b)) }
	return len(*rs) > 0 || may(a.Party.Tenant) || b.Party.Tenant != a.Party.Tenant && may(b.Party.Tenant)
}

func (c *call) talkers() (now talkers) {
	for i, id := range c.Pair {
		if l := c.leg(id); l != nil && l.State == leg.Up && c.converses(l) {
			now[i] = id
		}
	}
	return now
}

func (c *call) converses(l *leg.Leg) bool {
	if peer := c.peer(l); peer != nil {
		return peer.State == leg.Up
	}
	return c.Script.has(l) && c.Script.party().Mix() != media.Mix{} // A supervisor's call would have what another has paused.
}

// settle follows everything else in a step that can change who talks. The settings are read only when that has changed.
func (rs *recorders) settle(s *step) {
	now := s.talkers()
	if now != s.judged {
		s.judged = now
		rs.judge(s, s.leg(now[0]), s.leg(now[1]))
	}
	rs.judgeSupervisor(s)
	for _, r := range *rs {
		r.Absent = r.Absent && !s.answersFor(r.Tenant)
	}
	for i, r := range *rs {
		r.settle(s, now, i)
	}
}

// judgeSupervisor is for a call that is never recorded itself, but can be heard in one that is.
func (rs *recorders) judgeSupervisor(s *step) {
	if s.Script == nil || s.Script.Program.Supervisor == nil {
		return
	}
	tenant := s.Script.Target.Tenant
	excluded := rs.setting(s.Directory, tenant, s.leg(s.Script.For)) == directory.RecordNever
	if r := rs.of(tenant); excluded != (r != nil && r.Excluded) {
		rs.add(tenant).Excluded = excluded
		s.NoteIf(s.Admitted, leg.Decided)
	}
}

func (rs *recorders) judge(s *step, a, b *leg.Leg) {
	for _, l := range []*leg.Leg{a, b} {
		if l == nil || l == b && a != nil && a.Party.Tenant == b.Party.Tenant {
			continue
		}
		setting := rs.setting(s.Directory, l.Party.Tenant, a, b)
		if setting == directory.RecordAlways || setting == directory.RecordNever && s.Script.party() != nil || rs.of(l.Party.Tenant) != nil {
			r := rs.add(l.Party.Tenant)
			r.Absent = false
			r.Always, r.Excluded = r.Always || setting == directory.RecordAlways, setting == directory.RecordNever
		}
	}
}

// endsOf returns the legs of a tenant that are still in the call.
func (c *call) endsOf(tenant string) []*leg.Leg {
	return slices.DeleteFunc(slices.Clone(c.Legs), func(l *leg.Leg) bool { return l.State == leg.Clearing || l.Party.Tenant != tenant })
}

func (c *call) takesPart(tenant string) bool {
	return c.answersFor(tenant) || len(c.endsOf(tenant)) > 0
}

// inForce returns the setting by which a tenant's orders are judged.
func (rs *recorders) inForce(s *step, tenant string) directory.Recording {
	if r := rs.of(tenant); r != nil && r.Always {
		return directory.RecordAlways
	}
	return rs.ahead(s.Directory, s.Hunt).setting(s.Directory, tenant, s.endsOf(tenant)...)
}

func (rs *recorders) obey(s *step, tenant string, action order.Action) order.Refusal {
	switch setting := rs.inForce(s, tenant); {
	case !s.takesPart(tenant):
		return order.NoPart
	case action == order.StartRecording && (!allowsRecording(setting) || rs.of(tenant) != nil && rs.of(tenant).Excluded && setting == directory.RecordAlways):
		return order.NotRecordable
	case action == order.StopRecording && setting == directory.RecordAlways:
		return order.AlwaysRecorded
	case action == order.StartRecording, action == order.StopRecording:
		rs.add(tenant).Demanded = action == order.StartRecording
	case action == order.PauseRecording:
		r := rs.add(tenant)
		onlyRung := !s.answersFor(tenant) && !slices.ContainsFunc(s.endsOf(tenant), func(l *leg.Leg) bool { return !l.Calling() })
		r.Paused, r.Absent = true, onlyRung && !r.binds()
	default:
		for _, r := range *rs { // A tenant that has left can no longer end its own pause.
			r.Paused = r.Paused && r.Tenant != tenant && s.takesPart(r.Tenant)
		}
	}
	s.judged = talkers{}
	s.Note(leg.Decided)
	return ""
}

// pressed takes a phone's Record key, and reports whether the phone may use that.
func (rs *recorders) pressed(s *step, l *leg.Leg, on bool) bool {
	obeys := func(action order.Action) bool { return rs.obey(s, l.Party.Tenant, action) == "" }
	switch {
	case !l.IsPhone() || l.State != leg.Up:
		return false
	case on:
		return obeys(order.StartRecording) && (rs.inForce(s, l.Party.Tenant) != directory.RecordAlways || obeys(order.ResumeRecording))
	}
	return rs.of(l.Party.Tenant) != nil && (obeys(order.StopRecording) || obeys(order.PauseRecording))
}

// paused reports whether any tenant has asked that nothing be stored. That holds for the others' recordings too.
func (rs *recorders) paused() bool {
	return slices.ContainsFunc(*rs, (*recorder).binds)
}

func (r *recorder) binds() bool { return r.Paused && !r.Absent }

// forbid reports whether the other parties in a tenant's room or supervised call must not record what this one says.
func (rs *recorders) forbid(tenant string) bool {
	r := rs.of(tenant)
	return rs.paused() || r != nil && r.Excluded
}

func (rs *recorders) deadline() (next time.Time) {
	for _, r := range *rs {
		next = txn.Earliest(next, r.RetryAt)
	}
	return next
}

func (rs *recorders) take(s *step, event Event) {
	for _, r := range *rs {
		r.take(s, event)
	}
}

// left takes the last sign of a leg whose bill is closed. Silence after it may be speech that never came.
func (rs *recorders) left(s *step, l *leg.Leg, sign time.Time) {
	for _, r := range *rs {
		if channel := slices.Index(r.Sides[:], l.ID); channel >= 0 && s.View.Level >= level.Four && r.Draft.Left(channel, sign, s.Now) {
			r.store(s, false, true)
		}
	}
}

// track comes before a leg's spare anchor is given its Spec, since the end may be sending there.
func (rs *recorders) track(l *leg.Leg, spec *media.Spec) {
	if r := rs.of(l.Party.Tenant); r != nil && r.At == l.ID {
		spec.Track = r.track(l)
	}
}

func (rs *recorders) announcing(s *step) bool {
	for _, r := range *rs {
		for _, id := range r.Untold {
			if l := s.leg(id); l != nil && !l.Session.Holding {
				return true
			}
		}
	}
	return false
}

func (rs *recorders) announce(l *leg.Leg, spec *media.Spec) {
	for _, r := range *rs {
		if slices.Contains(r.Untold[:], l.ID) && spec.Prompt.Number == 0 && !l.Session.Holding {
			spec.Prompt, spec.Codecs = r.Notice, l.PlayerCodecs()
		}
	}
}
