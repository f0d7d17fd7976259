package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip/push"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

// wakeTime is how long a mobile may take to register after its push, and wakePoll how often the call looks.
const wakeTime, wakePoll = 15 * time.Second, 200 * time.Millisecond

type (
	// Push asks that a mobile be woken.
	Push struct{ push.Notice }
	// PushFailed answers a Push that the webhook did not take.
	PushFailed struct{ Device push.Device }
)

func (Push) isRequest()     {}
func (PushFailed) isEvent() {}

// sleeper is a mobile that is rung once it has registered anew (RFC 8599 §5.6.2).
type sleeper struct {
	Branch int         `cbor:"1,keyasint"`
	Phone  Phone       `cbor:"2,keyasint"`
	Device push.Device `cbor:"3,keyasint"`
	// Registered is when it last did so before the call.
	Registered time.Time `cbor:"4,keyasint"`
	// Until ends the wait. It is zero once the mobile has been rung.
	Until time.Time `cbor:"5,keyasint,omitzero"`
	// Awake are the phone's devices that need no push, and have had their turn.
	Awake []string `cbor:"6,keyasint,omitempty" level:"4"`

	// An heir pushes again, since it cannot know whether the webhook was reached.
	pushed, pushFailed bool
	lookAt             time.Time
	// lateUntil is set while one that was rung without having registered may still do so, on another connection.
	lateUntil time.Time
}

func (m *sleeper) awaited() bool { return !m.Until.IsZero() }

func newSleeper(phone Phone, contact registrar.Contact, until time.Time) *sleeper {
	return &sleeper{Phone: phone, Device: push.DeviceIn(contact.URI), Registered: contact.LastAwake, Until: until}
}

// mayBeAwake reports whether the mobile has registered anew, or could not be pushed.
func (m *sleeper) mayBeAwake(contact registrar.Contact) bool {
	return m.pushFailed || !contact.LastAwake.Equal(m.Registered)
}

type sleepers []*sleeper

func (all sleepers) find(phone Phone, contact registrar.Contact) *sleeper {
	device := push.DeviceIn(contact.URI)
	if i := slices.IndexFunc(all, func(m *sleeper) bool { return m.Phone == phone && m.Device == device }); i >= 0 {
		return all[i]
	}
	return nil
}

func (all sleepers) deadline() (next time.Time) {
	for _, m := range all {
		if m.awaited() || !m.lateUntil.IsZero() {
			next = txn.Earliest(next, m.lookAt, m.Until)
		}
	}
	return next
}

func awaitedOn(branch int) func(*sleeper) bool {
	return func(m *sleeper) bool { return m.awaited() && m.Branch == branch }
}

// mustWake reports whether a device cannot be rung yet, and then has the hunt wait for it.
func (d *dialler) mustWake(s *step, branch int, phone Phone, contact registrar.Contact) bool {
	if contact.LastAwake.IsZero() {
		return false
	}
	known := d.Sleepers.find(phone, contact)
	if known != nil && (known.awaited() || known.Branch == branch) {
		return known.awaited()
	}
	d.Sleepers = slices.DeleteFunc(d.Sleepers, func(m *sleeper) bool { return m == known }) // It may be asleep again.
	m := newSleeper(phone, contact, s.Now.Add(wakeTime))
	m.Branch, d.Sleepers = branch, append(d.Sleepers, m)
	return true
}

// wake pushes only with the save after the call's first, so that an heir goes on with every call for which a mobile was woken.
func (d *dialler) wake(s *step) {
	if d == nil || len(d.Sleepers) == 0 {
		return
	}
	d.Sleepers = slices.DeleteFunc(d.Sleepers, func(m *sleeper) bool { return txn.Due(m.Until, s.TakenUntil()) })
	for _, m := range d.Sleepers {
		switch {
		case m.lookAt.After(s.Now):
		case !m.awaited():
			m.follow(s)
		case !s.Admitted:
			m.lookAt = s.Now.Add(time.Millisecond)
			s.Note(leg.Admission)
		case !m.pushed:
			m.pushed, m.lookAt = true, s.Now.Add(wakePoll)
			d.push(s, m)
		default:
			m.lookAt = s.Now.Add(wakePoll)
			s.Locate(m.Phone)
		}
	}
}

func (d *dialler) push(s *step, m *sleeper) {
	id := routing.Present(s.Directory, d.caller(s), d.Branches[m.Branch].Target)
	s.out.Requests = append(s.out.Requests, Push{push.Notice{
		ID: string(s.Record.ID) + "-" + m.Phone.Extension + "-" + m.Device.Mark(m.Until), Reason: push.Call,
		Tenant: m.Phone.Tenant, Extension: m.Phone.Extension, Device: m.Device,
		Call: s.Record.ID, From: id.Visible(), FromName: id.Name, ExpiresAt: m.Until.UTC(),
	}})
	if s.Note(leg.Requested); s.Transfer == nil {
		d.Progress = cmp.Or(d.Progress, sipgo.StatusRinging)
	}
}

// follow has an INVITE that the mobile has not responded to go wherever that registers next.
func (m *sleeper) follow(s *step) {
	if txn.Expired(&m.lateUntil, s.Now); m.lateUntil.IsZero() {
		return
	}
	m.lookAt = s.Now.Add(wakePoll)
	for _, l := range s.Legs {
		if l.Phone() == m.Phone && isInvited(l) && !l.Out.Proceeding {
			l.Path.Suspect()
			s.Locate(m.Phone)
		}
	}
}

// ringWoken also rings a mobile that could not be pushed, since it may be awake.
func (d *dialler) ringWoken(s *step, e Located) {
	d.ringTokenless(s, e)
	for _, m := range d.Sleepers {
		for _, contact := range e.Contacts {
			if !m.awaited() || m.Phone != e.Phone {
				break
			}
			if d.Sleepers.find(m.Phone, contact) == nil && m.mayHaveBecome(contact, e.Contacts) {
				m.Device = push.DeviceIn(contact.URI)
			}
			if push.DeviceIn(contact.URI) == m.Device && m.mayBeAwake(contact) {
				if m.pushFailed {
					m.lateUntil = m.Until
				}
				m.Until = time.Time{}
				d.dialPhone(s, m.Branch, m.Phone, contact)
			}
		}
	}
	d.ringStrangers(s, e)
}

// ringTokenless rings each device without a token that has registered while a mobile is awaited. That is how an app looks
// whose system has yet to give it the token. The wait for a token that has gone with that is over.
func (d *dialler) ringTokenless(s *step, e Located) {
	for _, m := range d.Sleepers {
		if !m.awaited() || m.Phone != e.Phone {
			continue
		}
		for _, contact := range e.Contacts {
			if !contact.LastAwake.IsZero() || slices.Contains(m.Awake, contact.Device) {
				continue
			}
			if !slices.ContainsFunc(e.Contacts, func(c registrar.Contact) bool { return !c.LastAwake.IsZero() && m.mayBe(c) }) {
				m.Until = time.Time{}
			}
			d.dialPhone(s, m.Branch, m.Phone, contact)
		}
	}
	d.Sleepers.noteAwake(e)
}

// mayBe reports whether a contact has the mobile's token, or may have its next.
func (m *sleeper) mayBe(contact registrar.Contact) bool {
	return push.DeviceIn(contact.URI) == m.Device || contact.LastAwake.After(m.Until.Add(-wakeTime))
}

func (all sleepers) noteAwake(e Located) {
	for _, m := range all {
		for _, contact := range e.Contacts {
			if m.awaited() && m.Phone == e.Phone && contact.LastAwake.IsZero() && !slices.Contains(m.Awake, contact.Device) {
				m.Awake = append(m.Awake, contact.Device)
			}
		}
	}
}

// ringStrangers rings the apps that have registered beside one that is awaited. That is how one looks which has a new token and no instance.
func (d *dialler) ringStrangers(s *step, e Located) {
	i := slices.IndexFunc(d.Sleepers, func(m *sleeper) bool { return m.awaited() && m.Phone == e.Phone })
	if i < 0 {
		return
	}
	branch, pushedAt := d.Sleepers[i].Branch, d.Sleepers[i].Until.Add(-wakeTime)
	for _, contact := range e.Contacts {
		if contact.LastAwake.After(pushedAt) && d.Sleepers.find(e.Phone, contact) == nil {
			awake := newSleeper(e.Phone, contact, time.Time{})
			awake.Branch, d.Sleepers = branch, append(d.Sleepers, awake)
			d.dialPhone(s, branch, e.Phone, contact)
		}
	}
}

// mayHaveBecome reports whether a contact with an unknown token may be the mobile's, which can change that as it wakes
// (RFC 8599 §4.1.2). The old one has then gone from among all of the phone's.
func (m *sleeper) mayHaveBecome(contact registrar.Contact, all []registrar.Contact) bool {
	return contact.LastAwake.After(m.Registered) && !slices.ContainsFunc(all, func(c registrar.Contact) bool { return push.DeviceIn(c.URI) == m.Device })
}

func (d *dialler) pushFailed(e PushFailed) {
	if d != nil {
		d.Sleepers.pushFailed(e)
	}
}

func (all sleepers) pushFailed(e PushFailed) {
	for _, m := range all {
		if m.Device == e.Device {
			m.pushFailed, m.lookAt = true, time.Time{}
		}
	}
}
