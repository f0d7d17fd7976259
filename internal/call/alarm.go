package call

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/push"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

// How long the desks and the webhook are tried. The call stays in the store meanwhile, so that an heir goes on.
const (
	deskTime  = txn.Timeout
	AlertTime = 10 * time.Minute
)

// Alert tells a tenant that one of its phones has called an emergency number.
type Alert struct {
	Call      ident.CallID `json:"call" cbor:"1,keyasint"`
	Tenant    string       `json:"tenant" cbor:"2,keyasint"`
	Extension string       `json:"extension" cbor:"3,keyasint"`
	Name      string       `json:"name" cbor:"4,keyasint,omitempty"`
	Number    string       `json:"number" cbor:"5,keyasint"`
	Callback  string       `json:"callback" cbor:"6,keyasint"`
	Location  string       `json:"location" cbor:"7,keyasint,omitempty"`
	At        time.Time    `json:"at" cbor:"8,keyasint"`
}

// alarm is an Alert, and who has still to get it. It is saved with the emergency call's INVITE, which never waits
// for it. After a takeover somebody may get it twice.
type alarm struct {
	Alert   Alert     `cbor:"1,keyasint"`
	Desks   []string  `cbor:"2,keyasint,omitempty"`
	Webhook bool      `cbor:"3,keyasint,omitempty"`
	Until   time.Time `cbor:"4,keyasint"`
	// Told has the devices that need no more.
	Told []deskDevice `cbor:"175,keyasint,omitempty" level:"3"`

	posted bool
	askAt  time.Time
	// mobiles have been pushed. A desk stays in Desks while one of its own is awaited.
	mobiles sleepers
}

type deskDevice struct {
	Desk   string `cbor:"1,keyasint"`
	Device string `cbor:"2,keyasint"`
}

// newAlarm returns nil if the tenant has asked for none.
func newAlarm(dir directory.Directory, id ident.CallID, caller routing.Party, target routing.Target, now time.Time) *alarm {
	tenant, _ := dir.Tenant(target.Tenant)
	desks := slices.DeleteFunc(slices.Clone(tenant.EmergencyNotify), func(desk string) bool {
		return caller.Tenant == tenant.Name && desk == caller.Extension
	})
	if len(desks) == 0 && tenant.EmergencyWebhook == "" {
		return nil
	}
	shown := routing.Present(dir, caller, target)
	alert := Alert{Call: id, Tenant: tenant.Name, Number: target.Name, At: now.UTC(), Extension: routing.Anonymous}
	phone, _ := callingPhone(dir, caller)
	switch extension := cmp.Or(caller.Extension, phone.Extension); {
	case caller.Tenant == tenant.Name && extension != "":
		alert.Extension, alert.Name, alert.Callback, alert.Location = extension, cmp.Or(phone.Name, shown.Name), shown.Number, provisionedLocation(dir, caller)
	case !caller.Withheld: // The tenant has put somebody else through.
		alert.Extension, alert.Callback = shown.Number, shown.Number
	}
	return &alarm{Alert: alert, Desks: desks, Webhook: tenant.EmergencyWebhook != "", Until: now.Add(deskTime)}
}

// The methods below do nothing for a call without an alarm.

func (a *alarm) deadline() time.Time {
	if a == nil {
		return time.Time{}
	}
	return txn.Earliest(a.Until, a.askAt)
}

func (a *alarm) alerted() {
	if a != nil {
		a.Webhook = false
	}
}

// prolong gives the desks their time anew after an outage.
func (a *alarm) prolong(now time.Time) {
	if a != nil && len(a.Desks) > 0 {
		a.Until = txn.Earliest(now.Add(deskTime), a.Alert.At.Add(AlertTime))
		a.mobiles = nil // None could register.
	}
}

// settle reports whether the alarm is over.
func (a *alarm) settle(s *step) (over bool) {
	if a == nil {
		return true
	}
	txn.Expired(&a.askAt, s.Now)
	if s.Admitted || s.Saving() == leg.SaveFirst {
		if a.Webhook && !a.posted {
			a.posted, s.out.Requests = true, append(s.out.Requests, a.Alert)
		}
		if a.askAt.IsZero() && len(a.Desks) > 0 {
			a.askAt = s.Now.Add(askAgain)
			for _, desk := range a.Desks {
				s.Locate(Phone{Tenant: a.Alert.Tenant, Extension: desk})
			}
		}
	}
	if !s.TakenUntil().Before(a.Until) {
		a.Desks, a.Until = nil, a.Alert.At.Add(AlertTime)
	}
	return len(a.Desks) == 0 && !a.Webhook || !s.TakenUntil().Before(a.Until)
}

// located tells those of a desk's devices that are awake, and wakes the others.
func (a *alarm) located(s *step, e Located) {
	if a == nil || !s.Admitted || e.Err != nil || e.Phone.Tenant != a.Alert.Tenant || !slices.Contains(a.Desks, e.Phone.Extension) {
		return
	}
	var ready []registrar.Contact
	awaited := false
	for _, contact := range e.Contacts {
		switch device := (deskDevice{e.Phone.Extension, contact.Device}); {
		case slices.Contains(a.Told, device):
		case a.mustWake(s, e.Phone, contact):
			awaited = true
		default:
			a.Told, ready = append(a.Told, device), append(ready, contact)
		}
	}
	if !awaited {
		a.Desks = slices.DeleteFunc(a.Desks, func(desk string) bool { return desk == e.Phone.Extension })
	}
	s.NoteIf(!awaited || len(ready) > 0, leg.Learnt)
	a.tell(s, e.Phone, ready)
}

// mustWake reports whether a device cannot be told yet, and pushes it once (RFC 8599 §5.6.2). One that does not register in
// time is tried where it last did, since it may be awake.
func (a *alarm) mustWake(s *step, desk Phone, contact registrar.Contact) bool {
	if contact.LastAwake.IsZero() {
		return false
	}
	if m := a.mobiles.find(desk, contact); m != nil {
		return !m.mayBeAwake(contact) && s.Now.Before(m.Until)
	}
	m := newSleeper(desk, contact, a.Until.Add(-2*askAgain))
	a.mobiles, s.out.Requests = append(a.mobiles, m), append(s.out.Requests, Push{push.Notice{
		ID: string(a.Alert.Call) + "-" + desk.Extension + "-" + m.Device.Mark(m.Until), Reason: push.Register,
		Tenant: desk.Tenant, Extension: desk.Extension, Device: m.Device, Call: a.Alert.Call, ExpiresAt: a.Until.UTC(),
	}})
	return true
}

func (a *alarm) pushFailed(e PushFailed) {
	if a != nil {
		a.mobiles.pushFailed(e)
	}
}

// tell sends each device a MESSAGE (RFC 3428), on a leg that has nothing else to do.
func (a *alarm) tell(s *step, desk Phone, devices []registrar.Contact) {
	tenant, _ := s.Directory.Tenant(a.Alert.Tenant)
	text := fmt.Sprintf("EMERGENCY: %s has called %s. Call back on %s.", cmp.Or(a.Alert.Name, "The phone")+" at "+a.Alert.Extension, a.Alert.Number, cmp.Or(a.Alert.Callback, "no number"))
	for _, contact := range devices {
		if way, found := path.ToPhone(s.View, s.Home, contact); found {
			l := s.addLeg(leg.Clearing, routing.Party{Tenant: desk.Tenant, Extension: desk.Extension}, way)
			l.CallID, l.Ours, l.Target = s.NewCallID(), true, contact.URI
			l.Local, l.Remote = nameAddress("Emergency call", sip.URI(a.Alert.Extension, tenant.Domain)), "<"+sip.URI(desk.Extension, tenant.Domain)+">"
			l.Queue.Add(sipgo.MESSAGE, txn.Content{Fields: txn.Fields("").With("Priority", "emergency"), Type: "text/plain;charset=UTF-8", Body: []byte(text)})
		}
	}
}
