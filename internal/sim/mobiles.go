package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/push"
	"stayline/internal/sip/shaken"
)

// Stories of sleeping mobiles and signed calls. In a Signed plan every trunk signs and verifies, and carol is a mobile.

var signedProvisioned = sync.OnceValue(func() directory.Directory {
	file := provisioning()
	for t := range file.Tenants {
		file.Tenants[t].PushWebhook, file.Trunks[t].Sign, file.Trunks[t].Verify = "https://push.example", true, true
	}
	return build(file)
})

var mobileStories = map[string]func(*stage){
	"mobile": wakeMobile,
	"signed": func(s *stage) { s.hangUp(s.call(s.alice, outside, s.carrier)) },
}

// DrawSigned returns a seed's plan with those stories.
func DrawSigned(seed uint64) Plan {
	plan, r := Draw(seed), rand.New(rand.NewPCG(seed, 39))
	plan.Signed, plan.Unfinished = true, false
	for i := range plan.Calls {
		plan.Calls[i] = pick(r, slices.Sorted(maps.Keys(mobileStories))...)
	}
	return plan
}

// Sign implements server.Office.
func (in *incarnation) Sign(claims shaken.Claims, done func(string)) {
	in.world.after(time.Millisecond, func() { done(string(claims.Attestation) + "." + claims.From + "." + claims.To) })
}

// Verify implements server.Office. Every signature passes, once its certificate has been fetched.
func (in *incarnation) Verify(_ shaken.Invite, done func(shaken.Verdict)) {
	in.world.after(400*time.Millisecond, func() { done(shaken.Verdict{Outcome: shaken.Passed, Attestation: shaken.Full}) })
}

// Push implements server.Office.
func (in *incarnation) Push(notice push.Notice, done func(error)) {
	in.act(true, func() {
		in.world.street.pushes = append(in.world.street.pushes, notice)
		done(nil)
	})
}

// pushed reports whether carol's mobile has been pushed for a call.
func (s *stage) pushed() bool {
	return slices.ContainsFunc(s.world.street.pushes, func(n push.Notice) bool { return n.PRID == s.carol.Domain && n.Reason == push.Call })
}

func wakeMobile(s *stage) {
	caller := s.dial(s.alice, carol)
	s.await(patience, func() bool { return s.pushed() || caller.Over() })
	s.hope(s.pushed(), "the mobile is pushed")
	s.pause(s.world.between(0, 2*time.Second))
	s.hope(len(s.carol.offered) == 0, "it sleeps on")
	s.carol.registration.Register(trace.Retry)
	callee := s.mustRing(caller, s.carol)
	callee.Answer()
	s.connected(caller)
	s.talk(caller, callee)
	s.hangUp(caller, callee)
}
