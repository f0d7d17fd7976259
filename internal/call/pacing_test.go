package call_test

import (
	"net/netip"
	"regexp"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/media"
	"stayline/internal/sip/session"
	"stayline/internal/sip/trunk"
)

const firstsChallenge = "WWW-Authenticate: Digest realm=\"first\", nonce=\"n\", qop=\"auth\"\r\n"

var nonceUse = regexp.MustCompile(`cnonce=.*nc=\w+`)

func TestAReinviteAndItsAnswerToAChallengeTakeEarlierTurns(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	carrier := w.carrier("first")
	_, b := w.connect(w.phone("100"), outside, carrier)
	refuseInvites(carrier, 1, sipgo.StatusUnauthorized, firstsChallenge)
	w.turnEvery = time.Minute
	w.lastTurn = w.now
	h := w.calls()[0]
	w.feed(h, call.Moved{IP: carrier.Flow.Local.Addr()})
	for range 2 {
		expect(w, "the ends that wait", len(w.turns), 1)
		for ticket := range w.turns {
			w.turns[ticket] = w.now
		}
		turn := w.now
		w.feed(h, call.Tick{})
		w.wait(2 * time.Second)
		expect(w, "when the response came", w.respondedAt.Sub(turn), 2*latency)
	}
	expect(w, "the re-INVITEs", b.Reinvites, 1)
}

func TestAChallengedReinviteOfAnEndWithoutAudioStaysUrgent(t *testing.T) {
	for fault, want := range map[fault][]session.Urgency{crashFixed: {session.Silent, session.StillSilent}, crashSent: {session.Patient, session.Pressed}} {
		w := newWorld(t, fault, -1)
		carrier := w.carrier("first")
		w.connect(w.phone("100"), outside, carrier)
		refuseInvites(carrier, 1, sipgo.StatusUnauthorized, firstsChallenge)
		w.turnEvery, w.lastTurn = 2*time.Second, w.now.Add(time.Second)
		w.strike(fault)
		for _, urgency := range want { // Before the challenge, and after it.
			w.wait(2 * time.Second)
			expect(w, "the ends that wait", len(w.turns), 1)
			expect(w, "the urgency", w.urgency, urgency)
		}
	}
}

func TestReinvitesAnswerTheChallengeThatAnotherCallHasDrawn(t *testing.T) {
	for forbids, want := range map[bool]int{false: 2 + 1 + 1, true: 2 + 3 + 2} {
		w := newWorld(t, crashFixed, -1)
		carrier := w.carrier("first")
		for _, extension := range []string{"100", "101", "102"} {
			w.connect(w.phone(extension), outside, carrier)
		}
		invites, challenged, counts := 0, map[string]bool{}, map[string]bool{}
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if !req.IsInvite() {
				return 0, ""
			}
			invites++
			given := req.GetHeader("Authorization")
			switch id := req.CallID().Value(); {
			case given == nil:
				challenged[id] = true
				return sipgo.StatusUnauthorized, firstsChallenge
			case forbids && !challenged[id]:
				return sipgo.StatusForbidden, ""
			}
			count := nonceUse.FindString(given.Value())
			expect(w, "whether it repeats "+count, counts[count], false)
			counts[count] = true
			return 0, ""
		}
		w.turnEvery, w.lastTurn = 2*time.Second, w.now
		for _, h := range w.calls() {
			w.feed(h, call.Moved{IP: carrier.Flow.Local.Addr()})
			w.wait(7 * time.Second)
		}
		expect(w, "the re-INVITEs", invites, want)
		expect(w, "those that were accepted", len(counts), 3)
	}
}

// Its silence would be taken for a cut, and cost it another re-INVITE and its server the trunk's new calls.
func TestACarrierIsNotAwaitedAtAnAnchorOfWhichItHasNotBeenTold(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	w.connect(w.phone("100"), outside, w.carrier("first"))
	awaited := func() bool {
		return slices.ContainsFunc(w.calls()[0].machine.Anchors(), func(spec media.Spec) bool { return spec.Awaited })
	}
	w.turnEvery, w.lastTurn = time.Second, w.now.Add(4*time.Second)
	w.strike(crashFixed)
	w.wait(4 * time.Second)
	expect(w, "whether it is awaited before its turn", awaited(), false)
	w.wait(2 * time.Second)
	expect(w, "whether it is awaited afterwards", awaited(), true)
}

func TestAnHeirAnswersTheChallengeThatItsDialogHasDrawn(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	carrier, invites := w.carrier("first"), 0
	carrier.OnRequest = func(req *sipgo.Request) (int, string) {
		if req.IsInvite() {
			invites++
		}
		if req.GetHeader("Authorization") == nil && !req.IsAck() {
			return sipgo.StatusUnauthorized, firstsChallenge
		}
		return 0, ""
	}
	a, b := w.connect(w.phone("100"), outside, carrier)
	invites, w.carriers = 0, trunk.New(trunk.Config{})
	w.strike(crashFixed)
	w.wait(time.Second)
	w.talks(a, b)
	expect(w, "the re-INVITEs", invites, 1)
}

func TestTheAnswerToAChallengeWaitsQuietlyForADistantTurn(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	carrier := w.carrier("first")
	_, b := w.connect(w.phone("100"), outside, carrier)
	refuseInvites(carrier, 1, sipgo.StatusUnauthorized, firstsChallenge)
	w.turnEvery, w.lastTurn = time.Minute, w.now.Add(-time.Minute)
	h := w.calls()[0]
	w.feed(h, call.Moved{IP: carrier.Flow.Local.Addr()})
	w.wait(time.Second)
	w.feed(h, call.Unreached{IPs: []netip.Addr{carrier.Flow.Local.Addr()}, Since: w.now, Until: w.now}) // It restarts the timers.
	w.wait(31 * time.Second)
	w.now = w.now.Add(1500 * time.Millisecond)
	w.apply([]*hosted{h}, h.machine.Step(w.env(), call.Tick{}))
	expect(w, "whether its next step is yet to come", h.machine.Deadline().After(w.now), true)
	w.wait(30 * time.Second)
	expect(w, "the re-INVITEs", b.Reinvites, 1)
}
