package call_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// withMailboxes gives 101 a mailbox with a PIN, and 102 and group 200 one without.
func withMailboxes(t *directory.Tenant) {
	t.Phones[1].Voicemail, t.Phones[1].RingSeconds = &directory.Voicemail{PIN: "4711", MaxMessages: 3}, 3
	t.Phones[2].Voicemail, t.Groups[0].Voicemail, t.Groups[0].RingSeconds = &directory.Voicemail{}, &directory.Voicemail{}, 3
}

func (w *world) mailbox(extension string) mailbox.State {
	box := mailbox.Of(w.dir, "acme", extension)
	return box.Read(w.books.read(box.Query()))
}

func (w *world) hasMessages(extension string, unheard, saved int) {
	w.t.Helper()
	state := w.mailbox(extension)
	stored := w.books.read(notes.Query{Prefix: state.Box.Messages(), Limit: 100})
	expect(w, "the new, saved and stored messages", [3]int{state.New, state.Saved, len(stored.Notes)}, [3]int{unheard, saved, unheard + saved})
}

func (w *world) drafts() int {
	return len(w.books.read(notes.Query{Prefix: sounds.DraftPrefix, Limit: 100}).Notes)
}

func (w *world) taped(c *calltest.Call) bool {
	spec, _ := w.anchorOf(c)
	return spec.Tap.File != "" && spec.Tap.Until == 0 && spec.Prompt.Number == 0
}

// speak waits for the beep, and ends the recording with #.
func (w *world) speak(c *calltest.Call) {
	w.t.Helper()
	w.told(c, "beep")
	w.await("the recording", func() bool { return w.taped(c) })
	w.wait(2 * time.Second)
	for range 2 {
		if w.press(c, "#"); w.until(time.Second, func() bool { return !w.taped(c) }) {
			return
		}
	}
	w.failf("the recording goes on")
}

// leaveMessages puts some in the mailbox of 101, without a call.
func (w *world) leaveMessages(n int) {
	for i := range n {
		draft := mailbox.Draft{Box: w.mailbox("101").Box, ID: sounds.ID{Call: "earlier", Take: uint32(i)}, At: w.now.Add(time.Duration(i-n) * time.Second), From: "100"}
		w.books.transact(new(draft.Begin(n, 1e9)))
		w.books.transact(new(draft.Deliver(sounds.File{ID: draft.ID, Samples: 8000})))
	}
}

func (w *world) logIn(e *end) *calltest.Call {
	w.t.Helper()
	a := e.Dial("*97")
	w.choose(a, "enter_pin", "4711#", "mailbox_menu")
	return a
}

func init() { maps.Copy(kinds, mailboxes) }

var mailboxes = map[string]func(*world){
	"a new PIN": func(w *world) {
		w.withMenus(withMailboxes)
		desk := w.phone("101")
		a := w.logIn(desk)
		for _, second := range [][2]string{{"86420#", "pin_unchanged"}, {"8642#", "saved you_have"}} {
			w.choose(a, "mailbox_menu", "4", "new_pin")
			w.choose(a, "new_pin", "8642#", "repeat_pin")
			w.choose(a, "repeat_pin", second[0], second[1])
		}
		b := desk.Dial("*97")
		w.choose(b, "enter_pin", "4711#", "wrong_pin")
		w.choose(b, "enter_pin", "8642#", "mailbox_menu")
	},
	"a message that is confirmed": func(w *world) {
		w.withMenus(withMailboxes)
		desk := w.phone("101")
		a := w.carrier("second").Dial(mainNumber)
		w.enter(a, "main", "101", w.press, func() bool { return len(desk.Calls) > 0 })
		w.told(a, "extension one zero one not_available leave_message")
		w.speak(a)
		w.told(a, "message_saved")
		w.hasMessages("101", 1, 0)
		w.clears(a)
		expect(w, "the drafts", w.drafts(), 0)
		expect(w, "the sender", mailbox.ReadMessages(w.books.read(w.mailbox("101").Box.Next(mailbox.New, "")))[0].From, "+12125550100")
	},
	"a group's message that is ended by hanging up": func(w *world) {
		w.withMenus(withMailboxes)
		member := w.phone("101")
		a := w.carrier("second").Dial("+13125550200")
		w.clears(w.rings(member))
		w.told(a, "extension two zero zero")
		w.await("the recording", func() bool { return w.taped(a) })
		a.HangUp()
		w.recordOf(a)
		expect(w, "the drafts left for the cluster to deliver", w.drafts(), 1)
	},
	"listening to messages": func(w *world) {
		w.withMenus(withMailboxes)
		w.leaveMessages(3)
		a := w.phone("103").Dial("*98")
		w.choose(a, "enter_mailbox", "101#", "enter_pin")
		w.choose(a, "enter_pin", "4711#", "you_have three new_messages")
		w.choose(a, "mailbox_menu", "1", "new_message from one zero zero pause earlier-0")
		w.choose(a, "message_menu", "7", "deleted new_message from one zero zero pause earlier-1")
		w.choose(a, "message_menu", "9", "earlier-2")
		w.choose(a, "message_menu", "#", "no_more_messages you_have no new_messages and two saved_messages")
		w.hasMessages("101", 0, 2)
		expect(w, "the wrong guesses", w.mailbox("101").Guesses, nil)
	},
	"a wrong PIN": func(w *world) {
		w.withMenus(withMailboxes)
		a := w.phone("101").Dial("*97")
		w.choose(a, "enter_pin", "4712#", "wrong_pin")
		expect(w, "the wrong guesses", w.mailbox("101").Guesses.Wrong, 1)
	},
	"recording a greeting": func(w *world) {
		w.withMenus(withMailboxes)
		a := w.phone("102").Dial("*97")
		w.choose(a, "mailbox_menu", "2", "record_greeting")
		w.speak(a)
		w.choose(a, "greeting_menu", "3", "record_greeting")
		w.speak(a)
		w.choose(a, "greeting_menu", "1", "saved you_have")
		expect(w, "the drafts", w.drafts(), 0)
		w.told(w.phone("103").Dial("102"), w.mailbox("102").Greeting.Name())
		w.choose(a, "mailbox_menu", "3", "saved you_have")
		expect(w, "the greeting", w.mailbox("102").Greeting, nil)
	},
}

func TestAMailboxTakesTheCallsThatItsPhoneDoesNot(t *testing.T) {
	for name, miss := range map[string]func(*world, *end){
		"no answer":      func(w *world, desk *end) { w.clears(w.rings(desk)) },
		"busy":           func(w *world, desk *end) { w.rings(desk).Refuse(486, "") },
		"early media":    func(w *world, desk *end) { w.rings(desk).Progress(false) },
		"do not disturb": nil,
	} {
		scripted(t, func(w *world) {
			w.withMenus(withMailboxes, func(t *directory.Tenant) { t.Phones[1].DoNotDisturb = miss == nil })
			desk := w.phone("101")
			a := w.phone("100").Dial("101")
			if w.note("%s", name); miss != nil {
				miss(w, desk)
			}
			w.told(a, "one zero one not_available")
		})
	}
}

func TestNoMessageIsConfirmedThatMayNotBeWhole(t *testing.T) {
	for _, c := range []struct {
		before, during func(*world)
		want           string
		drafts         int
	}{
		{before: func(w *world) { w.leaveMessages(3) }, want: "mailbox_full"},
		{before: func(w *world) { w.books.notes[sounds.UnavailableKey] = []byte{1} }, want: "failure"},
		{during: func(w *world) { w.books.full = true }, want: "message_not_saved", drafts: 1},
		{during: func(w *world) { w.books.hung = true }, want: "message_not_saved", drafts: 1},
	} {
		scripted(t, func(w *world) {
			if w.withMenus(withMailboxes); c.before != nil {
				c.before(w)
			}
			a := w.phone("100").Dial("101")
			if c.during != nil {
				w.await("the recording", func() bool { return w.taped(a) })
				c.during(w)
				w.press(a, "#")
			}
			w.told(a, c.want)
			w.clears(a)
			expect(w, "the drafts", w.drafts(), c.drafts)
		})
	}
}

// The step after the beep waits for a save, which an election or an outage holds up while the caller speaks.
func TestTheTapIsOrderedWithTheBeepAndKept(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		a := w.phone("100").Dial("101")
		w.told(a, "beep")
		beeping, _ := w.anchorOf(a)
		w.await("the recording", func() bool { return w.taped(a) })
		recording, _ := w.anchorOf(a)
		expect(w, "the tap during the beep", beeping.Tap, recording.Tap)
	})
}

func TestAMessageEndsAtItsLimitOrAfterALongSilence(t *testing.T) {
	for silent, want := range map[bool]time.Duration{false: time.Minute, true: 15 * time.Second} {
		scripted(t, func(w *world) {
			w.withMenus(withMailboxes, func(t *directory.Tenant) { t.Phones[1].Voicemail.MaxSeconds = 60 })
			caller := w.phone("100")
			caller.silent = silent
			a := caller.Dial("101")
			w.await("the recording", func() bool { return w.taped(a) })
			w.wait(want - time.Second)
			expect(w, "that it goes on", w.taped(a), true)
			w.wait(7 * time.Second)
			w.hasMessages("101", 1, 0)
		})
	}
}

func TestParallelCallsShareOneLimitOnGuesses(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		desk := w.phone("101")
		var calls []*calltest.Call
		for range 8 {
			calls = append(calls, desk.Dial("*97"))
		}
		w.wait(time.Second)
		for _, key := range "1234#" {
			for _, c := range calls {
				c.Request("INFO", "Content-Type: application/dtmf\r\n", string(key))
			}
			w.wait(200 * time.Millisecond)
		}
		answers := map[string]int{}
		for _, c := range calls {
			answers[strings.Fields(w.lastSaid(c))[0]]++
		}
		if !maps.Equal(answers, map[string]int{"wrong_pin": mailbox.MaxGuesses, "mailbox_locked": 8 - mailbox.MaxGuesses}) {
			w.failf("the guesses were answered %v", answers)
		}
		w.crash(gap)
		w.wait(time.Second)
		w.choose(desk.Dial("*97"), "enter_pin", "4711#", "mailbox_locked")
		w.wait(6 * time.Minute)
		w.logIn(desk)
	})
}

func TestAMailboxWithoutAPINOpensOnlyToItsOwnPhones(t *testing.T) {
	for _, c := range []struct{ caller, box, want string }{
		{"102", "102", "mailbox_menu"}, {"103", "200", "mailbox_menu"}, {"103", "102", "enter_pin"}, {"100", "200", "enter_pin"}, {"100", "999", "enter_pin"}, {"", "102", "enter_pin"},
	} {
		scripted(t, func(w *world) {
			w.withMenus(withMailboxes)
			var a *calltest.Call
			if c.caller == "" {
				carrier := w.carrier("second")
				carrier.User = "102"
				a = carrier.Dial(mainNumber)
				w.choose(a, "main", "*", "enter_mailbox")
			} else {
				a = w.phone(c.caller).Dial("*98")
			}
			if w.choose(a, "enter_mailbox", c.box+"#", c.want); c.want == "enter_pin" {
				w.choose(a, "enter_pin", "0000#", "wrong_pin enter_mailbox")
			}
		})
	}
}

func TestATransferLetsNobodyIntoAnOpenMailbox(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		desk := w.phone("101")
		a, held := w.connect(w.phone("100"), "101", desk)
		open := w.logIn(desk)
		open.Transfer("100")
		w.await("the refusal", func() bool { return open.Last == 403 })
		held.TransferTo(open)
		w.told(a, "enter_mailbox")
	})
}

// The ledger would take a second script's first transaction for a copy, were their numbers to start again.
func TestACallsScriptsNeverShareAFileOrATransaction(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		desk := w.phone("100")
		a := w.carrier("second").Dial(mainNumber)
		w.putThrough(a, "main", "0", w.press, desk).Transfer("102")
		w.speak(a)
		w.told(a, "message_saved")
		for i, prompt := range w.prompts[a.Audio][1:] {
			expect(w, "that the numbers rise", prompt.Number > w.prompts[a.Audio][i].Number, true)
		}
	})
}

func TestAnotherTenantsMailboxLearnsOnlyThePublicNumber(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withMenus(f)
			f.Tenants[1].Phones[0].Voicemail = &directory.Voicemail{}
		})
		a := w.phone("101").Dial("+13125550700")
		w.speak(a)
		w.told(a, "message_saved")
		box := mailbox.Of(w.dir, "next", "700")
		expect(w, "the sender", mailbox.ReadMessages(w.books.read(box.Next(mailbox.New, "")))[0].From, reception)
		w.clears(a)
		seen := w.recordOf(a).For("next")
		expect(w, "the cause in its tenant's record", seen.Cause, "completed")
		near(w, "its length there", seen.BillableMS, w.recordOf(a).EndedAt.Sub(*seen.AnsweredAt))
	})
}

func TestACallInAClosedMailboxDoesNotGoOnInTheNextOne(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		desk := w.phone("101")
		a := w.logIn(desk)
		w.provision(func(f *directory.File) {
			withMenus(f)
			withMailboxes(&f.Tenants[0])
			f.FormerMailboxes = []directory.FormerMailbox{{Tenant: "acme", Extension: "101", Closed: 1}}
		})
		w.leaveMessages(1)
		w.choose(a, "mailbox_menu", "1", "failure")
		w.choose(w.logIn(desk), "mailbox_menu", "4", "new_pin")
	})
}

func TestAVisitEndsWithItsPermission(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		owner, member := w.logIn(w.phone("101")), w.phone("103").Dial("*98")
		w.choose(member, "enter_mailbox", "200#", "mailbox_menu")
		w.provision(func(f *directory.File) {
			withMenus(f)
			withMailboxes(&f.Tenants[0])
			f.Tenants[0].Phones[1].Voicemail.PIN, f.Tenants[0].Groups[0].Members = "9999", []directory.Destination{"101"}
			f.FormerMailboxes = []directory.FormerMailbox{{Tenant: "acme", Extension: "101", Resets: 1}}
		})
		w.choose(owner, "mailbox_menu", "4", "failure")
		w.choose(member, "mailbox_menu", "2", "failure")
	})
}

func TestAMailboxCodeMayEndInAPoundSign(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		w.told(w.phone("101").Dial("*97%23"), "enter_pin")
		w.told(w.phone("100").Dial("*98%23"), "enter_mailbox")
	})
}
