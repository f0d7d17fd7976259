package call_test

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/media"
)

func TestAMessageThatCannotBePlayedStaysNew(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		w.leaveMessages(1)
		w.books.unreadable = true
		a := w.logIn(w.phone("101"))
		w.choose(a, "mailbox_menu", "1", "failure pause message_menu")
		w.hasMessages("101", 1, 0)
		w.books.unreadable = false
		w.choose(a, "message_menu", "1", "earlier-0")
		w.told(a, "message_menu")
		w.hasMessages("101", 0, 1)
	})
}

func TestAGreetingThatCannotBePlayedGivesWayToTheStandardOne(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		a := w.phone("102").Dial("*97")
		w.choose(a, "mailbox_menu", "2", "record_greeting")
		w.speak(a)
		w.choose(a, "greeting_menu", "1", "saved you_have")
		w.books.unreadable = true
		b := w.phone("103").Dial("102")
		w.told(b, "one zero two not_available leave_message")
		w.speak(b)
		w.told(b, "message_saved")
	})
}

func TestAMessageThatFallsIntoAnOutageIsPlayedAgain(t *testing.T) {
	for name, outage := range map[string]func(ip netip.Addr, from, to time.Time) call.Event{
		"of the server": func(_ netip.Addr, from, to time.Time) call.Event { return call.Resumed{Since: from, Until: to} },
		"of its anchor": func(ip netip.Addr, from, to time.Time) call.Event {
			return call.Moved{IP: ip, LastAlive: from, Back: to}
		},
		"of its link": func(ip netip.Addr, from, to time.Time) call.Event {
			return call.Unreached{IPs: []netip.Addr{ip}, Since: from, Until: to}
		},
	} {
		scripted(t, func(w *world) {
			w.withMenus(withMailboxes)
			w.leaveMessages(1)
			a := w.logIn(w.phone("101"))
			w.choose(a, "mailbox_menu", "1", "earlier-0")
			before := len(w.said(a))
			w.feed(w.calls()[0], outage(a.Server.Anchor.Addr(), w.now.Add(-3*time.Second), w.now))
			w.await("the next prompt", func() bool { return len(w.said(a)) > before })
			expect(w, "what follows an outage "+name, w.lastSaid(a), w.said(a)[before-1])
			w.hasMessages("101", 1, 0)
		})
	}
}

func TestAMessageStaysNewIfItsListenerIsInACutThatNobodyHasNoticed(t *testing.T) {
	for _, listener := range []string{"cut off", "back from a cut", "silent"} {
		t.Run(listener, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.withMenus(withMailboxes)
				w.leaveMessages(1)
				phone := w.phone("101")
				a := w.logIn(phone)
				w.choose(a, "mailbox_menu", "1", "earlier-0")
				if phone.Off, phone.silent = listener == "cut off", listener == "silent"; listener == "back from a cut" {
					w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Heard: true, Packets: 50, Lost: 150}})
				}
				w.told(a, "message_menu")
				if phone.Off = false; phone.silent {
					w.hasMessages("101", 0, 1)
				} else {
					w.hasMessages("101", 1, 0)
				}
			})
		})
	}
}
