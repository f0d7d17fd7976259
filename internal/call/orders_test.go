package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/order"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
)

// bureau is a number of the tenant next. It rings the phone 300.
const bureau = "+13125550300"

// withBureau adds the tenant next, and gives acme a queue whose agents are 101 and that tenant's number.
func (w *world) withBureau(change func(acme, next *directory.Tenant), more ...directory.Tenant) {
	w.provision(func(f *directory.File) {
		withMenus(f)
		acme, next := &f.Tenants[0], directory.Tenant{
			Name: "next", Domain: "next.test", Numbers: []directory.Number{{Number: bureau, Destination: "300"}},
			Phones: []directory.Phone{{Extension: "300", Password: "a long enough secret"}, {Extension: "301", Password: "a long enough secret"}},
		}
		acme.Queues = []directory.Queue{{Extension: "600", Agents: []directory.Destination{"101", bureau}}}
		acme.Numbers = append(acme.Numbers, directory.Number{Number: queueNumber, Destination: "600"})
		if change != nil {
			change(acme, &next)
		}
		f.Tenants = append([]directory.Tenant{*acme, next}, more...)
	})
}

func (w *world) placeCall(from, to string) {
	w.feed(w.host(placedID, call.New(placedID)), call.Placed{Order: order.Order{Key: "placing", Tenant: "acme", Action: order.Place, Party: from, To: to}})
}

func TestNoOrderCodeOrEntryLeadsToAnEmergencyNumber(t *testing.T) {
	group := func(g directory.Group) func(*directory.Tenant) {
		g.Extension = "777"
		return func(t *directory.Tenant) { t.Groups = append(t.Groups, g) }
	}
	phone := func(f directory.Forward) func(*directory.Tenant) {
		return func(t *directory.Tenant) {
			t.Phones = append(t.Phones, directory.Phone{Extension: "777", Password: "a long enough secret", Forward: &f})
		}
	}
	guard := []directory.Destination{"103"}
	for name, way := range map[string]func(*directory.Tenant){
		"a speed dial":        phone(directory.Forward{Always: "911"}),
		"a forward when busy": phone(directory.Forward{Busy: "911"}),
		"a later member":      group(directory.Group{Members: []directory.Destination{"103", "911"}, InOrder: true}),
		"no answer":           group(directory.Group{Members: guard, NoAnswer: "911"}),
		"closing time":        group(directory.Group{Members: guard, Hours: &directory.Hours{TimeZone: "UTC", Open: []string{"mon-fri 08:00-17:00"}, Closed: "911"}}),
		"an overflow": func(t *directory.Tenant) {
			t.Queues = []directory.Queue{{Extension: "777", Agents: guard, Overflow: "911"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.withMenus(way, withDirectory)
				expect(w, "that it may be ordered", call.MayBeOrdered(w.dir, "acme", "777"), false)
				w.told(w.phone("101").Dial("*72777"), "invalid")
				w.entersInVain("777")
			})
		})
	}
}

// withDirectory adds a menu that takes only extensions.
func withDirectory(t *directory.Tenant) {
	t.Menus = append(t.Menus, directory.Menu{Extension: "599", Greeting: t.Menus[0].Greeting, DialExtensions: true})
}

func (w *world) entersInVain(extension string) {
	w.t.Helper()
	a := w.phone("102").Dial("599")
	w.wait(time.Second)
	w.press(a, extension+"#")
	w.told(a, "no_such_extension")
}

func TestAMenuLetsNobodyEnterARoom(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(withDirectory)
		w.entersInVain("801")
	})
}

func TestAQueueRingsNoNumberThatLeadsToAnEmergencyNumber(t *testing.T) {
	scripted(t, func(w *world) {
		w.withBureau(nil)
		expect(w, "that a phone takes offers", routing.TakesOffers(w.dir, "acme", bureau), true)
		w.withBureau(func(_, next *directory.Tenant) { next.Phones[0].Forward = &directory.Forward{Always: "911"} })
		expect(w, "that a speed dial takes offers", routing.TakesOffers(w.dir, "acme", bureau), false)
	})
}

func TestAPlacedCallRingsOnlyItsPhone(t *testing.T) {
	for _, to := range []directory.Destination{outside, "801"} {
		for status, headers := range map[int]string{486: "", 302: "Contact: <sip:" + string(to) + "@acme.test>\r\n"} {
			scripted(t, func(w *world) {
				w.withRooms(func(t *directory.Tenant) { t.Phones[1].Forward = &directory.Forward{Busy: to} })
				desk, out := w.phone("101"), w.carrier("first")
				w.placeCall("101", "+14155550100")
				w.rings(desk).Refuse(status, headers)
				w.wait(5 * time.Second)
				expect(w, "the calls to the carrier", len(out.Calls), 0)
				expect(w, "the records", len(w.records), 1)
			})
		}
	}
}

func TestAKeyServesOneOrder(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("101")
		w.placeCall("101", outside)
		rung := w.rings(desk)
		expect(w, "the refusal", w.give(order.Order{Key: "placing", Action: order.HangUp}), order.KeyReused)
		expect(w, "that of a new key", w.give(order.Order{Key: "new", Action: order.HangUp}), "")
		w.clears(rung)
	})
}

func TestATenantThatIsOnlyRungEndsOnlyItsOwnPart(t *testing.T) {
	hangUp := call.Ordered{Order: order.Order{Tenant: "next", Action: order.HangUp}}
	scripted(t, func(w *world) {
		w.withBureau(func(_, next *directory.Tenant) { next.Phones[0].Forward = &directory.Forward{NoAnswer: "301"} })
		stranger, spare := w.neighbour("300"), w.neighbour("301")
		customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		desk.Transfer(bureau)
		rung := w.rings(stranger)
		w.feed(w.calls()[0], hangUp)
		w.clears(rung)
		w.talks(customer, desk)
		expect(w, "the calls to its forward", len(spare.Calls), 0)
	})
	scripted(t, func(w *world) {
		w.withBureau(nil)
		stranger, customer := w.neighbour("300"), w.carrier("second").Dial(queueNumber)
		w.hint(bureau)
		rung := w.rings(stranger)
		w.feed(w.calls()[0], hangUp)
		w.clears(rung)
		w.serve(customer, w.phone("101"))
	})
	scripted(t, func(w *world) {
		w.withBureau(nil)
		a, b := w.connect(w.phone("100"), bureau, w.neighbour("300"))
		w.feed(w.calls()[0], hangUp)
		w.clears(a, b)
	})
}

func TestAnotherTenantsMenuDoesNotShowWhereItsNumberLeads(t *testing.T) {
	const hidden = "+13125550399"
	scripted(t, func(w *world) {
		w.withBureau(func(acme, next *directory.Tenant) {
			next.Menus = []directory.Menu{{Extension: "500", Greeting: acme.Menus[0].Greeting, NoInput: "300"}}
			next.CallerID, next.Numbers = hidden, []directory.Number{{Number: hidden, Destination: "500"}}
		}, directory.Tenant{Name: "between", Domain: "between.test", Numbers: []directory.Number{{Number: bureau, Destination: hidden}}})
		colleague, stranger, a := w.phone("101"), w.neighbour("300"), w.phone("100").Dial(bureau)
		b := w.rings(stranger)
		b.Answer()
		w.talks(a, b)
		a.Transfer("101")
		c := w.rings(colleague)
		expect(w, "that the number shows", strings.Contains(c.Invite.String(), hidden), false)
		c.Answer()
		w.await("the transferor to leave", func() bool { return a.State == calltest.Down })
	})
}
