package call_test

import (
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

const (
	harbor = "+13125550703" // It forwards to cove.
	cove   = "+13125550800"
)

// withThirdTenant has acme's speed dial 120 lead through another tenant to a third, and returns that one's phone.
func (w *world) withThirdTenant() *end {
	w.provision(func(f *directory.File) {
		withNeighbour(f)
		f.Tenants[0].Phones[5].Forward.Always = harbor
		f.Tenants[1].Numbers = append(f.Tenants[1].Numbers, directory.Number{Number: harbor, Destination: cove})
		f.Tenants = append(f.Tenants, directory.Tenant{
			Name: "cove", Domain: "cove.test", CallerID: cove, Numbers: []directory.Number{{Number: cove, Destination: "800"}},
			Phones: []directory.Phone{{Extension: "800", Name: "Cove", Password: "a long enough secret"}},
		})
	})
	return w.phoneOf("cove", "800")
}

func (w *world) phoneOf(tenant, extension string) *end {
	e := w.phone(extension)
	e.Domain, e.caller = tenant+".test", auth.Caller{Tenant: tenant, Extension: extension}
	return e
}

// displayed returns whom a phone was last told that it talks to, in a request of the given method.
func displayed(e *end, method sipgo.RequestMethod) (identity string) {
	for _, req := range e.Requests(method) {
		if value := calltest.Header(req, "P-Asserted-Identity"); value != "" {
			identity, _, _ = strings.Cut(value, "@")
		}
	}
	return identity
}

func TestATransferShowsNoTenantBehindTheOneThatItKnows(t *testing.T) {
	for known, reach := range map[string]func(w *world, third *end) *calltest.Call{
		harbor: func(w *world, third *end) *calltest.Call {
			a, _ := w.connect(w.phone("101"), "120", third)
			return a
		},
		"+13125550700": func(w *world, third *end) *calltest.Call {
			a, b := w.connect(w.phone("101"), "100", w.phone("100"))
			next := w.phoneOf("next", "700")
			b.Transfer("+13125550700")
			c := w.rings(next)
			c.Answer()
			w.talks(a, c)
			c.Transfer(cove)
			w.rings(third).Answer()
			return a
		},
		"anonymous": func(w *world, third *end) *calltest.Call {
			a, b := w.connect(w.phoneOf("next", "700"), reception, w.phone("100"))
			a.Transfer(cove)
			w.rings(third).Answer()
			return b
		},
	} {
		scripted(t, func(w *world) {
			held := reach(w, w.withThirdTenant())
			for _, colleague := range []*end{w.phone("102"), w.phone("103")} {
				w.wait(time.Second)
				w.takeOver()
				held.Transfer(colleague.User)
				held = w.rings(colleague)
				expect(w, "the caller", held.Invite.From().Address.User, known)
				held.Answer()
			}
			for _, e := range w.ends[1:] {
				expect(w, "that an UPDATE names the third", strings.Contains(displayed(e, sipgo.UPDATE), cove), false)
			}
		})
	}
}

func TestAnAttendedTransferShowsNoTenantBehindTheOneThatItKnows(t *testing.T) {
	scripted(t, func(w *world) {
		third, desk, first, colleague := w.withThirdTenant(), w.phone("100"), w.phone("101"), w.phone("102")
		a, held := w.connect(first, "100", desk)
		consultation, far := w.connect(desk, "120", third)
		held.TransferTo(consultation)
		w.talks(a, far)
		a.Transfer("102")
		c := w.rings(colleague)
		expect(w, "the caller", c.Invite.From().Address.User, harbor)
		expect(w, "what the transferee was told", displayed(first, sipgo.UPDATE), "<sip:"+harbor)
		c.Answer()
	})
}

func TestAfterAnAttendedTransferTheTargetIsToldWhoIsThere(t *testing.T) {
	for headers, want := range map[string]string{"": "<sip:+12125550100", "Privacy: id\r\n": `"Anonymous" <sip:anonymous`} {
		for _, method := range []sipgo.RequestMethod{sipgo.UPDATE, sipgo.INVITE} {
			for _, answered := range []bool{true, false} {
				scripted(t, func(w *world) {
					carrier, desk, colleague := w.carrier("first"), w.phone("100"), w.phone("101")
					carrier.Headers = headers
					colleague.OnRequest = func(req *sipgo.Request) (int, string) {
						if req.Method == sipgo.UPDATE && method != sipgo.UPDATE {
							return sipgo.StatusNotImplemented, ""
						}
						return 0, ""
					}
					a, held := w.connect(carrier, reception, desk)
					consultation := desk.Dial("101")
					target := w.rings(colleague)
					if answered {
						target.Answer()
						w.talks(consultation, target)
					}
					held.TransferTo(consultation)
					w.wait(time.Second)
					target.Answer()
					w.wait(time.Second)
					w.talks(a, target)
					expect(w, "what the target was told", displayed(colleague, method), want)
					expect(w, "the carrier's UPDATEs", len(carrier.Requests(sipgo.UPDATE)), 0)
				})
			}
		}
	}
}

func TestATransfereeAndAPickerAreToldWhoIsThere(t *testing.T) {
	scripted(t, func(w *world) {
		caller, desk := w.phone("101"), w.phone("100")
		_, b := w.connect(caller, "102", w.phone("102"))
		b.Transfer("100")
		w.rings(desk).Answer()
		w.wait(time.Second)
		expect(w, "what the transferee was told", displayed(caller, sipgo.UPDATE), `"Reception" <sip:100`)
		expect(w, "the UPDATEs of a target that knows", len(desk.Requests(sipgo.UPDATE)), 0)
	})
	scripted(t, func(w *world) {
		desk, picker := w.phone("100"), w.phone("101")
		a := w.carrier("first").Dial(reception)
		w.rings(desk)
		w.talks(a, picker.Dial("*8"))
		w.wait(time.Second)
		expect(w, "what the picker was told", displayed(picker, sipgo.UPDATE), "<sip:+12125550100")
	})
}

// A phone that has given its REFER up may accept a NOTIFY like one that had its 202, or may have asked for none.
func TestNoTransferIsMadeOnceItsPhoneMayHaveGivenItUp(t *testing.T) {
	for _, c := range []struct {
		outage       time.Duration
		notifyStatus int
		fields       string
		made         bool
	}{
		{40 * time.Second, sipgo.StatusCallTransactionDoesNotExists, "", false},
		{40 * time.Second, sipgo.StatusOK, "", false},
		{40 * time.Second, 0, "Refer-Sub: false\r\n", false},
		{20 * time.Second, sipgo.StatusOK, "", true},
		{20 * time.Second, 0, "Refer-Sub: false\r\n", true},
	} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			a, held := w.connect(w.carrier("first"), reception, desk)
			consultation, target := w.connect(desk, "101", w.phone("101"))
			w.wait(time.Second)
			saves := w.saves
			held.TransferTo(consultation, c.fields)
			desk.broken = desk.Flow
			w.until(time.Second, func() bool { return w.saves > saves })
			desk.broken = sip.Flow{}
			desk.OnRequest = func(req *sipgo.Request) (int, string) {
				if req.Method == sipgo.NOTIFY {
					return c.notifyStatus, ""
				}
				return 0, ""
			}
			w.crash(c.outage)
			if w.wait(45 * time.Second); c.made {
				w.talks(a, target)
			} else {
				w.talks(a, held)
				w.talks(consultation, target)
			}
		})
	}
}

func TestACallerStillKnowsTheFarEndAfterItsParkingOrMenu(t *testing.T) {
	for _, to := range []string{"750", "760"} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				withMenus(f)
				withNeighbour(f)
				f.Tenants[1].Parking = &directory.Parking{Extension: "750", Slots: []string{"751"}}
				f.Tenants[1].Menus = []directory.Menu{{Extension: "760", Greeting: "main", Keys: map[string]directory.Destination{"1": "700"}}}
			})
			next, colleague := w.phoneOf("next", "700"), w.phone("102")
			a, b := w.connect(w.phone("101"), "+13125550700", next)
			b.Transfer(to)
			w.clears(b)
			if w.wait(time.Second); to == "750" {
				b = w.retrieve(a, next, "751")
			} else {
				w.press(a, "1")
				b = w.rings(next)
				b.Answer()
				w.talks(a, b)
			}
			out := w.carrier("first")
			b.Transfer(outside)
			c := w.rings(out)
			c.Answer()
			w.talks(a, c)
			a.Transfer("102")
			expect(w, "the caller after "+to, w.rings(colleague).Invite.From().Address.User, "+13125550700")
		})
	}
}
