package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

// Each story begins a call, and returns what it does once a namesake has replaced its tenant.
func TestAFormerTenantsCallReachesNothingOfANamesakes(t *testing.T) {
	for name, story := range map[string]func(w *world, desk *end) func(){
		"a menu": func(w *world, _ *end) func() {
			a := w.carrier("second").Dial(mainNumber)
			w.told(a, "main")
			return func() { w.press(a, "0") }
		},
		"a transfer": func(w *world, desk *end) func() {
			_, b := w.connect(w.carrier("second"), reception, desk)
			return func() { b.Transfer("102") }
		},
		"a transfer to a slot": func(w *world, desk *end) func() {
			_, b := w.connect(w.carrier("second"), reception, desk)
			return func() {
				b.Transfer("701")
				w.wait(time.Second)
				w.expectSlots("")
			}
		},
		"a ring back": func(w *world, desk *end) func() {
			_, b := w.connect(w.carrier("second"), reception, desk)
			return func() {
				b.Transfer("999")
				b.HangUp()
			}
		},
		"a parked call's return": func(w *world, desk *end) func() {
			w.park(w.carrier("second"), desk, "701")
			return func() {}
		},
		"a mailbox's owner": func(w *world, _ *end) func() {
			a := w.logIn(w.phone("101"))
			return func() {
				w.leaveMessages(1)
				before := len(w.said(a))
				for _, key := range []string{"1", "7"} {
					w.press(a, key)
					w.wait(10 * time.Second)
				}
				expect(w, "a message played", strings.Contains(strings.Join(w.said(a)[before:], " "), "earlier"), false)
				w.hasMessages("101", 1, 0)
			}
		},
		"a message": func(w *world, _ *end) func() {
			a := w.phone("103").Dial("200")
			return func() {
				w.wait(20 * time.Second)
				a.HangUp()
				w.wait(5 * time.Second)
				w.hasMessages("200", 0, 0)
				expect(w, "the drafts", w.drafts(), 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				office := func(f *directory.File) {
					withMenus(f)
					withMailboxes(&f.Tenants[0])
					f.Tenants[0].Parking = &directory.Parking{Extension: "700", Slots: []string{"701"}, ReturnSeconds: 40}
				}
				w.provision(office)
				desk, other := w.phone("100"), w.phone("102")
				goOn := story(w, desk)
				w.wait(time.Second)
				w.provision(func(f *directory.File) {
					office(f)
					f.FormerTenants = map[string]time.Time{"acme": w.env().Now}
				})
				before := len(desk.Calls) + len(other.Calls)
				goOn()
				w.wait(time.Minute)
				expect(w, "the calls to the namesake's phones", len(desk.Calls)+len(other.Calls)-before, 0)
			})
		})
	}
}

func TestADeletionThatIsDatedInTheFutureStopsNoCall(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.FormerTenants = map[string]time.Time{"acme": w.env().Now.Add(time.Hour)} })
		w.connect(w.carrier("second"), reception, w.phone("100"))
	})
}
