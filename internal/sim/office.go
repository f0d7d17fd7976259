package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"stayline/internal/call"
	"stayline/internal/lab/trace"
	"stayline/internal/provision/directory"
)

// In an Office plan each tenant also has a feature server, and these extensions.
const (
	pbxIndex  = 5
	absent    = "104" // Never registers, so its calls go to voicemail.
	shop      = "203" // Rings bob in its opening hours, which never come, and otherwise carol.
	emergency = "911"
)

var officeProvisioned = sync.OnceValue(func() directory.Directory {
	file := provisioning()
	for t := range file.Tenants {
		tenant, pbx := &file.Tenants[t], fmt.Sprint("pbx", t)
		tenant.EmergencyNotify, tenant.EmergencyWebhook = []string{alice}, "https://hook.example"
		tenant.Phones = append(tenant.Phones, directory.Phone{
			Extension: absent, Password: password, Forward: &directory.Forward{Unreachable: directory.Destination("trunk:" + pbx + "/voicemail")},
		})
		tenant.Numbers = append(tenant.Numbers, directory.Number{Number: numberOf(t, absent), Destination: absent}, directory.Number{
			Number: numberOf(t, shop), Destination: bob, Name: "Shop",
			Hours: &directory.Hours{TimeZone: "Asia/Tokyo", Open: []string{"mon-sun 00:00-24:00"}, Holidays: []string{"01-01..12-31"}, Closed: carol},
		})
		carrier := &file.Trunks[t]
		carrier.Headers, carrier.PassHeaders, carrier.CallsPerSecond = map[string]string{"X-Account": tenant.Name}, []string{"User-Agent"}, 100
		carrier.Codecs = []string{"pcmu", "pcma", "opus"}
		file.Trunks = append(file.Trunks, directory.Trunk{Name: pbx, Host: hostOf(t, pbxIndex).String(), Serves: []string{tenant.Name}})
	}
	file.Emergency = []directory.Emergency{{Number: emergency, Trunks: []string{"t0"}}}
	provisionAnswered(&file)
	provisionRooms(&file)
	return build(file)
})

// OfficeStories lists those that need an Office plan.
func OfficeStories() []string { return slices.Sorted(maps.Keys(officeStories)) }

var officeStories = map[string]func(*stage){
	"busy-lamp": busyLamp, "pickup": pickUp, "voicemail": voicemail, "emergency": emergencyCall,
	"closed": func(s *stage) { s.hangUp(s.call(s.carrier, shop, s.carol)) },
}

// DrawOffice returns a seed's plan with an office's stories. Its addresses float: a lamp on a lost fixed address waits for its refresh.
func DrawOffice(seed uint64) Plan {
	plan, r := Draw(seed), rand.New(rand.NewPCG(seed, 5))
	plan.Office, plan.Fixed = true, false
	for i := range plan.Calls {
		// Emergency calls go to the first tenant's carrier.
		plan.Calls[i] = pick(r, slices.DeleteFunc(OfficeStories(), func(story string) bool { return story == "emergency" && i > 0 })...)
	}
	return plan
}

func always() bool { return true }

// busyLamp has carol watch both ends of a call. However the story ends, both lamps must be off once the call is.
func busyLamp(s *stage) {
	desk := s.carol.newConsole()
	calling, called := s.watch(desk, "dialog", alice), s.watch(desk, "dialog", bob)
	caller := s.dial(s.alice, bob)
	callee := s.ring(s.bob, caller.Over)
	if callee != nil && callee.Ringing() {
		// Its 180 may be lost, and is not repeated.
		if s.await(time.Second, func() bool { return called.shown == "early" }); !s.world.plan.Rough && !s.world.disturbed() {
			s.hope(called.shown == "early", "the lamp blinks")
		}
		callee.Answer()
	}
	if s.await(patience, func() bool { return caller.Answered != 0 || caller.Over() }); caller.Answered != 0 {
		talking := func() bool { return caller.Up() && callee.Up() }
		s.shows(calling, "confirmed", talking)
		s.shows(called, "confirmed", talking)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	}
	over := func() bool { return caller.Over() && (callee == nil || callee.Over()) && len(s.bob.offered) == 0 }
	s.hope(s.await(patience, over), "the call ends")
	s.shows(calling, "terminated", over)
	s.shows(called, "terminated", over)
}

func pickUp(s *stage) {
	caller := s.dial(s.carrier, alice)
	away := s.mustRing(caller, s.alice)
	rangAt := s.dialledAt
	picker := s.dial(s.carol, "**"+alice)
	s.tooSlow = func() bool { return picker.Status == 404 && s.world.slowSince(rangAt) } // Word of the ringing was still on its way.
	s.connected(picker)
	s.connected(caller)
	s.talk(caller, picker)
	s.hangUp(picker, caller)
	if !s.await(patience, away.Over) {
		s.broken("%v rings on, though its call was picked up", away)
	}
}

// voicemail has the feature server take a call, light a lamp, and transfer the caller to alice.
func voicemail(s *stage) {
	lamp := s.watch(s.carol.newConsole(), "message-summary", absent)
	s.shows(lamp, "none", always)
	customer, recording := s.call(s.carrier, absent, s.pbx)
	told := s.pbx.newConsole().ask("NOTIFY", absent, "Messages-Waiting: yes\r\nVoice-Message: 1/0\r\n", "Event: message-summary")
	s.keep(customer, recording, func() bool { return false }, func() bool { return told.status != 0 })
	s.shows(lamp, "1/0", always)
	recording.Refer(alice, nil)
	target := s.ring(s.alice, func() bool { return recording.notified != 0 || recording.Over() })
	if target == nil {
		s.excuse(customer, recording)
		s.broken("the feature server's transfer rang nobody")
	}
	target.Answer()
	if !s.transferred(recording, customer) {
		s.excuse(target)
		s.transferFailed(recording)
	}
	recording.HangUp(trace.Transferred)
	s.talk(customer, target)
	s.hangUp(target, customer)
}

// emergencyCall must reach the front desk and the webhook once the carrier has been rung, even if the call is then lost.
func emergencyCall(s *stage) {
	desk, w := s.alice.newConsole(), s.world
	if w.plan.JamFor > 0 {
		w.store.savesStalled = w.now + w.plan.JamFor
		w.faults.noteBlow(span{w.now, w.store.savesStalled + recoveryTime}, w.nodes...)
		w.faults.repair(w.plan.JamFor+3*recoveryTime, func() {}) // The ledger may have nothing of the call until then.
	}
	caller := s.dial(s.bob, "9"+emergency)
	callee := s.mustRing(caller, s.carrier)
	callee.Answer()
	if !s.await(patience, func() bool {
		return len(desk.messages) > 0 && slices.ContainsFunc(w.street.alerts, func(a call.Alert) bool { return a.Extension == bob })
	}) {
		s.broken("the desk has %d messages, and the webhook %d alerts", len(desk.messages), len(w.street.alerts))
	}
	s.connected(caller)
	s.talk(caller, callee)
	s.hangUp(caller, callee)
}
