package sim

import (
	"encoding/base64"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/limit"
	"stayline/internal/lab/trace"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	files "stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// Stories of calls that the cluster itself answers. In an Office plan each tenant has these for them.
const (
	mainMenu, salesMenu, announcement = "500", "501", "502"
	// longWay is forwarded to bob. With any key lost or doubled it leads to carol, or nowhere.
	longWay = "3102"
	box     = "105" // Never registers.
	boxPIN  = "4711"
	// helpline is forwarded to bob. A pickup of it has the digits of an emergency call.
	helpline = "2911"

	slot = "701"

	speechTime = 2500 * time.Millisecond
	returnTime = 6 * time.Second
)

func provisionAnswered(file *directory.File) {
	audio := base64.StdEncoding.EncodeToString(make([]byte, 320))
	file.Audio = map[string]string{"main": audio, "sales": audio, "closed": audio}
	for t := range file.Tenants {
		tenant := &file.Tenants[t]
		tenant.Menus = []directory.Menu{
			{Extension: mainMenu, Greeting: "main", DialExtensions: true, Keys: map[string]directory.Destination{"7": salesMenu, "5": carol}},
			{Extension: salesMenu, Greeting: "sales", Keys: map[string]directory.Destination{"5": bob, "7": carol}},
			{Extension: announcement, Greeting: "closed"},
		}
		tenant.Parking = &directory.Parking{Extension: "700", Slots: []string{slot}, ReturnSeconds: limit.Positive(returnTime.Seconds())}
		tenant.Phones = append(tenant.Phones, directory.Phone{Extension: box, Password: password, Voicemail: &directory.Voicemail{PIN: boxPIN}})
		tenant.Groups = append(tenant.Groups, directory.Group{Extension: longWay, Members: []directory.Destination{bob}}, directory.Group{Extension: helpline, Members: []directory.Destination{bob}})
		for _, decoy := range []string{"310", "312", "302", "33102", "31102", "31002", "02", "10"} {
			tenant.Groups = append(tenant.Groups, directory.Group{Extension: decoy, Members: []directory.Destination{carol}})
		}
		for _, extension := range []string{mainMenu, announcement, box, helpline} {
			tenant.Numbers = append(tenant.Numbers, directory.Number{Number: numberOf(t, extension), Destination: directory.Destination(extension)})
		}
	}
}

// AnsweredStories lists those in which the cluster answers. They need an Office plan.
func AnsweredStories() []string { return slices.Sorted(maps.Keys(answeredStories)) }

var answeredStories = map[string]func(*stage){
	"nested-menu":       func(s *stage) { s.visit(s.carrier, mainMenu).reachBob(replies{"main": "7", "sales": "5"}) },
	"typed-ahead":       func(s *stage) { s.visit(s.alice, mainMenu).reachBob(replies{"main": "75", "sales": "5"}) },
	"dialled-extension": func(s *stage) { s.visit(s.carrier, mainMenu).reachBob(replies{"main": longWay}) },
	"announcement":      func(s *stage) { s.visit(s.carrier, announcement).isDismissed() },
	"transfer-to-menu":  transferToMenu,
	"message-confirmed": func(s *stage) { leaveMessage(s, true) },
	"message-hung-up":   func(s *stage) { leaveMessage(s, false) },
	"mailbox":           visitMailbox,
	"greeting":          recordGreeting,
	"help-or-pickup":    helpOrPickup,
	"parked":            parkAndRetrieve,
	"parked-too-long":   func(s *stage) { park(s, "700").ringsBack() },
	"forward-by-code":   forwardByCode,
}

// DrawAnswered returns a seed's plain, harsh or draining plan, with menus and mailboxes in place of its stories.
func DrawAnswered(seed uint64) Plan {
	r := rand.New(rand.NewPCG(seed, 7))
	plan := pick(r, Draw, Draw, Draw, DrawHarsh, DrawDrains)(seed)
	plan.Office, plan.Unfinished = true, false
	for i := range plan.Calls {
		// Emergency calls go to the first tenant's carrier.
		plan.Calls[i] = pick(r, slices.DeleteFunc(AnsweredStories(), func(story string) bool { return story == "help-or-pickup" && i > 0 })...)
	}
	for i := range plan.Faults { // These stories are longer.
		plan.Faults[i].At *= time.Duration(1 + r.IntN(4))
	}
	return plan
}

// visitor is a caller whom the cluster has answered. It acts only on what it hears.
type visitor struct {
	*stage
	*end
	// heard counts the prompts that it has acted on.
	heard int
}

// replies has the keys that a visitor presses when it hears a prompt that ends in the given words.
type replies map[string]string

func (s *stage) visit(from *party, number string) *visitor {
	caller := s.dial(from, number)
	s.connected(caller)
	return &visitor{stage: s, end: caller}
}

func (v *visitor) said() (all []string) {
	for _, prompt := range v.world.playedTo(v.end) {
		all = append(all, prompt.Sounds.String())
	}
	return all
}

func (v *visitor) times(words string) (n int) {
	for _, said := range v.said() {
		if strings.Contains(said, words) {
			n++
		}
	}
	return n
}

func (v *visitor) fed() bool { _, fed := v.world.playingTo(v.end); return fed }

// stay is keep for a visitor, who must be sent audio, be it silence.
func (v *visitor) stay(done func() bool) {
	since := v.world.now
	v.keep(v.end, v.end, func() bool { return !v.fed() }, func() bool {
		if !done() && v.overdue(max(since, v.world.faults.lastAt), patience) {
			v.broken("%v gets no further after %q", v.end, v.said())
		}
		return done()
	})
}

// reply answers each prompt that it has keys for, until done.
func (v *visitor) reply(keys replies, done func() bool) {
	for {
		if v.stay(func() bool { return done() || len(v.said()) > v.heard }); done() {
			return
		}
		said := v.said()
		v.heard = len(said)
		if words := strings.Fields(said[v.heard-1]); keys[words[len(words)-1]] != "" {
			v.keyIn(v.end, keys[words[len(words)-1]])
		}
	}
}

// reachBob goes through menus. It must never be back in an earlier one, nor reach anybody else.
func (v *visitor) reachBob(keys replies) {
	rings := func() bool {
		if said := v.said(); len(v.carol.offered) > 0 || slices.Contains(said[max(0, slices.Index(said, "sales")):], "main") && slices.Contains(said, "sales") {
			v.broken("%v has gone astray after %q", v.end, said)
		}
		return len(v.bob.offered) > 0
	}
	for v.reply(keys, rings); !v.isPutThrough(v.bob); {
		v.reply(keys, rings)
	}
}

// isPutThrough has a party that rings take the call to its end. It reports false if a fault has it rung anew.
func (v *visitor) isPutThrough(to *party) bool {
	callee := v.ring(to, v.Over)
	if callee.Ringing() {
		callee.Answer()
		v.await(patience, func() bool { return callee.Over() || callee.confirmedAt != 0 && v.world.judge.bridged(callee) })
	}
	if !callee.Over() {
		v.withCluster = false
		v.talk(v.end, callee)
		v.hangUp(callee, v.end)
		return true
	}
	callee.onlyEarly = to == v.carrier && callee.confirmedAt == 0
	if v.excuse(callee); !v.mayRingAgain() {
		v.broken("%v was given up, though its caller is saved", callee)
	}
	return false
}

func (v *visitor) isDismissed() {
	v.await(patience, func() bool {
		playing, _ := v.world.playingTo(v.end)
		return v.Over() || len(v.said()) > 0 && playing == ""
	})
	if v.fedUntil = v.world.now; !v.await(patience, v.Over) {
		v.broken("%v is not cleared after %q", v.end, v.said())
	}
	if v.excuse(v.end); len(v.said()) == 0 && !v.struckSince(v.dialledAt) {
		v.broken("%v has heard nothing", v.end)
	}
}

func transferToMenu(s *stage) {
	customer, transferor := s.call(s.carrier, alice, s.alice)
	transferor.Refer(salesMenu, nil)
	if !s.transferred(transferor, customer) {
		s.transferFailed(transferor)
		s.hope(false, "the transfer is made")
	}
	transferor.HangUp(trace.Transferred)
	customer.withCluster = true
	(&visitor{stage: s, end: customer}).reachBob(replies{"sales": "5"})
}

func (s *stage) mailbox() mailbox.State {
	b := mailbox.Of(s.world.directory(), s.alice.Domain[:2], box)
	return b.Read(s.world.store.notes(b.Query().Prefix))
}

func (s *stage) messages() []mailbox.Message {
	return mailbox.ReadMessages(s.world.store.notes(s.mailbox().Box.Messages()))
}

// tapped reports whether an anchor is recording the visitor.
func (v *visitor) tapped() bool {
	a := v.world.routes[v.anchor.Addr()].forwarding(v.anchor)
	return a != nil && a.take != nil && a.Tap.Until == 0 && !a.prompting(v.world.now) &&
		!slices.Contains(v.world.faults.unhearing, v.world.routes[v.anchor.Addr()].node)
}

// speak returns for how long the cluster has listened.
func (v *visitor) speak() (listened time.Duration) {
	last := v.world.now
	v.stay(func() bool {
		if v.tapped() {
			listened += v.world.now - last
		}
		last = v.world.now
		return v.hears("goodbye")() || listened >= speechTime
	})
	return listened
}

// endRecording presses # until that has an effect.
func (v *visitor) endRecording(ended func() bool) {
	for !ended() {
		if v.stay(func() bool { return v.tapped() || ended() }); v.tapped() {
			v.keyIn(v.end, "#")
			v.await(time.Second, ended)
		}
	}
}

func leaveMessage(s *stage, confirms bool) {
	w, v := s.world, s.visit(s.carrier, box)
	v.reply(replies{"leave_message": "#"}, func() bool { return v.hears("goodbye")() || v.tapped() })
	blows := len(w.faults.times)
	listened := v.speak()
	if confirms {
		v.endRecording(v.hears("message_saved"))
		if len(s.messages()) != 1 {
			s.broken("a message was confirmed, and the mailbox has %d", len(s.messages()))
		}
		v.isDismissed()
	}
	v.HangUp(trace.HungUp)
	if !s.await(runLimit/2, func() bool { return len(s.messages()) > 0 }) {
		s.excuseStore(v)
	}
	s.pause(2 * settleTime)
	all := s.messages()
	if state := s.mailbox(); len(all) != 1 || state.New != 1 {
		s.broken("one message was left, and the mailbox has %d, counted as %d", len(all), state.New)
	}
	// A fault that began earlier may strike the recording too.
	mayLack := time.Duration(min(len(w.faults.times), len(w.faults.times)-blows+1))*time.Second + 3*listenEvery
	if _, audio := w.recorded(all[0].File.ID.String()); audio < listened-mayLack && len(w.judge.outages) == 0 {
		s.broken("of %v that were spoken, the message has %v", listened, audio)
	}
}

// excuseStore ends a story in which the cluster said that it could not do something, or did not. Only an outage allows that.
func (s *stage) excuseStore(v *visitor) {
	if !slices.ContainsFunc(s.world.judge.outages, func(o span) bool { return o.to-o.from > silenceLimit }) {
		s.broken("the store was there, and %v was told %q", v.end, v.said())
	}
	s.world.note("story %d ends early, since the store was gone", s.tenant)
	panic(curtain{})
}

// fill puts messages in the mailbox, without a call.
func (s *stage) fill(n int) {
	for i := range n {
		draft := mailbox.Draft{Box: s.mailbox().Box, ID: files.ID{Call: "00000000000000000000000a", Take: uint32(10*s.tenant + i)}, At: epoch.Add(time.Duration(i) * time.Second), From: alice}
		for _, txn := range []notes.Txn{draft.Begin(n, 1e9), draft.Deliver(files.File{ID: draft.ID, Samples: media.SampleRate})} {
			s.world.store.ledger.Apply(0, ledger.Lone(&ledger.Commit{Txns: []notes.Txn{txn}}))
		}
	}
}

// hears returns whether the visitor has been told something. It ends the story if that was of a failure.
func (v *visitor) hears(words string) func() bool {
	return func() bool {
		if v.times("failure")+v.times("message_not_saved") > 0 {
			v.excuseStore(v)
		}
		return v.times(words) > 0
	}
}

// visitMailbox guesses wrongly once, logs in, and deletes the first of two messages.
func visitMailbox(s *stage) {
	s.fill(2)
	v := s.visit(s.alice, directory.AnyMailboxCode)
	wrong := func() int {
		if guesses := s.mailbox().Guesses; guesses != nil {
			return guesses.Wrong
		}
		return 0
	}
	v.reply(replies{"enter_mailbox": box + "#", "enter_pin": "4712#"}, func() bool { return v.hears("wrong_pin")() || wrong() > 0 })
	if s.pause(talkTime); wrong() != 1 {
		s.broken("one wrong PIN is counted as %d", wrong())
	}
	v.reply(replies{"enter_mailbox": box + "#", "enter_pin": boxPIN + "#"}, v.hears("mailbox_menu"))
	v.reply(replies{"mailbox_menu": "1", "message_menu": "7"}, func() bool { return v.hears("deleted")() || len(s.messages()) < 2 })
	s.pause(talkTime)
	if left := s.messages(); len(left) != 1 || left[0].File.ID.Take%10 != 1 || v.times("wrong_pin") > 1 || wrong() != 0 {
		s.broken("after %q the mailbox has %v, and %d wrong guesses", v.said(), left, wrong())
	}
	v.HangUp(trace.HungUp)
}

func recordGreeting(s *stage) {
	v := s.visit(s.alice, directory.AnyMailboxCode)
	v.reply(replies{"enter_mailbox": box + "#", "enter_pin": boxPIN + "#", "mailbox_menu": "2"}, func() bool { return v.hears("greeting_menu")() || v.tapped() })
	v.speak()
	v.endRecording(v.hears("greeting_menu"))
	v.reply(replies{"greeting_menu": "1"}, func() bool { return v.hears("saved you_have")() || s.mailbox().Greeting != nil })
	if greeting := s.mailbox().Greeting; greeting == nil || len(s.messages()) > 0 {
		s.broken("a greeting was kept, and the mailbox has %v and %d messages", greeting, len(s.messages()))
	}
	v.HangUp(trace.HungUp)
}

// helpOrPickup dials digits with both meanings while that call rings, and presses nothing.
func helpOrPickup(s *stage) {
	customer := s.dial(s.alice, helpline)
	s.mustRing(customer, s.bob)
	v := s.visit(s.carol, "*8"+helpline)
	asked := s.world.now
	v.stay(func() bool { return len(s.carrier.offered) > 0 })
	if took := s.world.now - asked; customer.Answered != 0 || took > 6*time.Second && !s.world.disturbed() {
		s.broken("a call for help took %v, or picked a call up", took)
	}
	customer.Cancel()
	for !v.isPutThrough(s.carrier) {
		v.stay(func() bool { return len(s.carrier.offered) > 0 })
	}
}
