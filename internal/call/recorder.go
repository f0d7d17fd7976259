package call

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/sip/txn"
	"stayline/internal/sounds"
)

const (
	// draftAgain is how often a recording that the ledger has refused is offered again.
	draftAgain = 10 * time.Second
	// firstNotice is above the number of any script's prompt.
	firstNotice = 1 << 30
)

// recorder makes one tenant's recording of a call. It records at the anchor of a leg of that tenant, and so never has
// anything that the tenant's own end did not say or hear.
type recorder struct {
	Tenant string `cbor:"1,keyasint"`
	// Asked is the setting of the numbers and queues on the call's way.
	Asked directory.Recording `cbor:"2,keyasint,omitempty"`
	// Always stays once the settings have said so. Excluded is for the present talkers.
	Always   bool `cbor:"3,keyasint,omitempty"`
	Excluded bool `cbor:"4,keyasint,omitempty"`
	// Demanded and Paused follow orders.
	Demanded bool             `cbor:"5,keyasint,omitempty"`
	Paused   bool             `cbor:"6,keyasint,omitempty"`
	Draft    *recording.Draft `cbor:"7,keyasint,omitempty"` // Nil until it has begun.
	// Absent says that its tenant was only being rung when it paused. That binds no other tenant until it talks.
	Absent bool `cbor:"14,keyasint,omitempty" level:"3"`
	// RetryAt is set while the ledger has no draft.
	RetryAt time.Time `cbor:"8,keyasint,omitzero"`
	// Sides has the leg that was last on each channel, and At the one whose anchor records.
	Sides talkers `cbor:"9,keyasint,omitzero"`
	At    LegID   `cbor:"10,keyasint,omitempty"`
	// Notice is the last announcement, which the Untold are hearing.
	Notice   media.Prompt     `cbor:"11,keyasint,omitzero"`
	Untold   talkers          `cbor:"12,keyasint,omitzero"`
	Recoding pairing.Recoding `cbor:"13,keyasint,omitzero"`

	// parting says that the last step has ended a conversation. That went on until the step was saved.
	parting bool
	triedAt time.Time // When this owner last offered the draft.
}

func (r *recorder) settle(s *step, now talkers, index int) {
	reason := r.reason(s, now)
	begins := r.Draft == nil
	if begins && (reason != recording.None && reason != recording.Codec || s.outlives(r.Tenant)) {
		return
	}
	if begins {
		seen := s.Record.For(r.Tenant)
		id := sounds.ID{Call: s.Record.ID, Take: uint32((s.Now.UnixMilli()*maxLegs + int64(index)) % sounds.Takes)}
		r.Draft = &recording.Draft{Heading: recording.Heading{Tenant: notes.TenantOf(s.Directory, r.Tenant), ID: id, At: media.InstantOf(s.Now), From: seen.From, To: seen.To}}
	}
	was := r.Draft.Reason()
	changed := r.Draft.Mark(s.Now, reason)
	r.parting = r.parting || was == recording.None && reason == recording.Held
	if (begins || changed) && reason == recording.None {
		s.date(s.Departure(), r.Draft.Postpone)
	}
	if reason == recording.None || reason == recording.Codec {
		if changed && was != recording.Paused && r.Untold != (talkers{}) { // A hold has kept it from them, which a pause does not.
			r.announce(s)
		}
		changed = r.seat(s, now) || changed
		if a, b := s.leg(now[0]), s.leg(now[1]); a != nil && b != nil && s.Transfer == nil && !s.Emergency {
			r.Recoding.Settle(a, b, s.Now, s.Now.Add(JoinTime))
		}
	}
	for i, id := range r.Untold {
		if l := s.leg(id); l == nil || l.State != leg.Up {
			r.Untold[i] = 0
		}
	}
	r.store(s, begins, changed)
}

// sent begins a step. Unlike a pause, a hold or a transfer cuts nothing that the parties still heard.
func (r *recorder) sent(s *step) {
	if r.parting && r.Draft.Reason() == recording.Held {
		s.NoteIf(r.Draft.Prolong(s.env.SentAt) > txn.T1, leg.Learnt)
	}
	r.parting = false
}

func (r *recorder) store(s *step, begins, changed bool) {
	if s.Ended {
		r.RetryAt = time.Time{}
	}
	if begins = begins || txn.Expired(&r.RetryAt, s.Now); begins {
		tenant, _ := s.Directory.Tenant(r.Tenant)
		r.triedAt = s.Now
		s.out.Notes = append(s.out.Notes, r.Draft.Begin(tenant.RecordingQuota(), s.View.Level))
	}
	if begins || changed {
		s.out.Notes = append(s.out.Notes, r.Draft.Update())
		s.Note(leg.Decided)
	}
}

// reason says why nothing is to be recorded now.
func (r *recorder) reason(s *step, now talkers) recording.Reason {
	some := func(is func(*leg.Leg) bool) bool {
		return slices.ContainsFunc(now[:], func(id LegID) bool { return id != 0 && is(s.leg(id)) })
	}
	switch {
	case s.Ended || !r.Always && !r.Demanded:
		return recording.Stopped
	case r.Paused || s.Recorders.paused():
		return recording.Paused
	case !some(r.owns) || s.Transfer != nil && !(transfers{s}).joining() || some(func(l *leg.Leg) bool { return l.Session.Holding }):
		return recording.Held
	case r.Excluded:
		return recording.Excluded
	case some((*leg.Leg).Undecodable):
		return recording.Codec
	}
	return recording.None
}

func (r *recorder) owns(l *leg.Leg) bool { return l != nil && l.Party.Tenant == r.Tenant }

// seat gives each new talker the channel of the one who has left, and reports whether there was any.
func (r *recorder) seat(s *step, now talkers) bool {
	if now[0] != 0 && now[0] == r.Sides[1] || now[1] != 0 && now[1] == r.Sides[0] || r.Sides == (talkers{}) && s.Reversed {
		now[0], now[1] = now[1], now[0]
	}
	if now == r.Sides {
		return false
	}
	tells := r.Sides == talkers{}
	r.At = 0
	for _, id := range now {
		l := s.leg(id)
		tells = tells || l != nil && !slices.Contains(r.Sides[:], id) && (!r.owns(l) || !l.IsPhone())
		if !r.owns(l) {
			continue
		}
		if r.At == 0 || s.leg(r.At).Trunk != "" && l.Trunk == "" { // A silent carrier's anchor is moved, and the next cannot tell its pause from a loss.
			r.At = id
		}
		if !slices.Contains(r.Draft.Parties, l.Party.String()) {
			r.Draft.Parties = append(r.Draft.Parties, l.Party.String())
		}
	}
	r.Sides, r.Recoding = now, pairing.Recoding{}
	toldByRoom := s.answersFor(r.Tenant) && s.Script.Prompt.Sounds == spoken.CallIsRecorded
	if tenant, _ := s.Directory.Tenant(r.Tenant); tells && !toldByRoom && tenant.AnnounceRecording && !s.Emergency {
		r.Untold = now
		r.announce(s)
	}
	return true
}

// announce has the Untold hear the announcement from its beginning.
func (r *recorder) announce(s *step) {
	number := uint32(firstNotice)
	for _, other := range s.Recorders {
		number = max(number, other.Notice.Number+1)
	}
	r.Notice = media.Prompt{Number: number, Tenant: r.Tenant, Sounds: spoken.Pause + spoken.CallIsRecorded, At: media.InstantOf(s.Now)}
}

func (r *recorder) take(s *step, event Event) {
	switch e := event.(type) {
	case NoteRefused:
		if r.Draft != nil && r.Draft.RefusedBy(e.Key) && r.RetryAt.IsZero() && !s.Ended {
			r.RetryAt = txn.Latest(cmp.Or(r.triedAt, s.Now).Add(draftAgain), s.Now.Add(txn.T1)) // The refusal may have been long on its way.
			if s.View.Level >= level.Four && !slices.Contains(s.Record.Unrecorded, r.Tenant) {
				s.Record.Unrecorded = append(s.Record.Unrecorded, r.Tenant)
			}
			s.Note(leg.Learnt)
		}
	case Reported:
		for i, id := range r.Untold {
			if l := s.leg(id); l != nil && l.Audio.Anchor == e.Anchor && e.Played == r.Notice.Number && !l.Session.Holding {
				r.Untold[i] = 0
				s.Note(leg.Learnt)
			}
		}
	}
}

func (r *recorder) track(l *leg.Leg) media.Track {
	reason := r.Draft.Reason()
	track := media.Track{
		File: r.Draft.ID.String(), From: r.Draft.At, Channel: uint8(slices.Index(r.Sides[:], l.ID)),
		Paused: reason != recording.None && reason != recording.Codec || !r.RetryAt.IsZero(),
	}
	if (reason == recording.None || reason == recording.Codec) && !r.RetryAt.IsZero() {
		track.Retry = media.InstantOf(r.RetryAt)
	}
	l.NumberCodecs(&track)
	return track
}
