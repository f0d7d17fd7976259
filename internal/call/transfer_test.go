package call_test

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip"
)

func TestTransferorWhoseByeCrossedTheFailureIsRungBack(t *testing.T) {
	for _, target := range []string{"999", "124", "103", "+19005550100"} {
		for headers, latest := range map[string]time.Duration{"": 520 * time.Millisecond, "Refer-Sub: false\r\n": time.Second} {
			for _, after := range []time.Duration{2 * latency, latest} {
				scripted(t, func(w *world) {
					desk := w.phone("100")
					a, b := w.connect(w.carrier("first"), reception, desk)
					b.Request("REFER", "Refer-To: <sip:"+target+"@acme.test>\r\n"+headers, "")
					w.wait(after)
					b.HangUp()
					b = w.rings(desk)
					b.Answer()
					w.talks(a, b)
				})
			}
		}
	}
}

func TestTransferorWhoKnowsOfTheFailureEndsTheCall(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(w.carrier("first"), reception, desk)
		b.Transfer("999")
		w.wait(600 * time.Millisecond)
		b.HangUp()
		w.clears(a)
		expect(w, "the desk's calls", len(desk.Calls), 1)
	})
}

func TestRingBackPassesOverThePhonesSettings(t *testing.T) {
	for _, extension := range []string{"120", "124"} {
		scripted(t, func(w *world) {
			desk, target := w.phone(extension), w.phone("101")
			a, far := w.connect(desk, "100", w.phone("100"))
			a.Transfer("101")
			c := w.rings(target)
			a.HangUp()
			w.wait(time.Second)
			c.Refuse(486, "")
			a = w.rings(desk)
			a.Answer()
			w.talks(a, far)
		})
	}
}

func (w *world) neighbour(extension string) *end {
	e := w.phone(extension)
	e.caller.Tenant, e.Domain = "next", "next.test"
	return e
}

// seenBy returns what a tenant's listing has.
func (w *world) seenBy(tenant string) (views []records.Record) {
	for _, r := range w.records {
		listed := r.Tenant == tenant
		for _, reached := range r.Reached {
			listed = listed || reached.Tenant == tenant
		}
		if listed {
			views = append(views, r.For(tenant))
		}
	}
	return views
}

func TestALegThatJoinsAnotherTenantsCallStaysInItsPayersRecords(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		desk := w.phone("100")
		far, held := w.connect(w.carrier("first"), "+13125550701", desk)
		fresh, colleague := w.connect(desk, "101", w.phone("101"))
		fresh.TransferTo(held)
		w.talks(far, colleague)
		far.HangUp()
		w.recordOf(fresh)
		w.clears(colleague)
		lines := 0
		for _, r := range w.seenBy("next") {
			for _, l := range r.Legs {
				if l.SIPCallID == far.ID {
					lines++
				}
			}
		}
		expect(w, "the carrier's leg in its payer's records", lines, 1)
	})
}

func TestATransferShowsNothingOfAnotherTenant(t *testing.T) {
	const secret, colleague = "x-secret", "x-picker"
	for name, transfer := range map[string]func(w *world, desk, stranger *end, held *calltest.Call) *calltest.Call{
		"after calling it": func(w *world, desk, stranger *end, held *calltest.Call) *calltest.Call {
			consultation, target := w.connect(desk, "+13125550700", stranger)
			held.TransferTo(consultation)
			return target
		},
		"after it called": func(w *world, desk, stranger *end, held *calltest.Call) *calltest.Call {
			target, consultation := w.connect(stranger, reception, desk)
			expect(w, "the caller shown", consultation.Invite.From().Address.User, "anonymous")
			held.TransferTo(consultation)
			return target
		},
		"picked up there": func(w *world, _, stranger *end, held *calltest.Call) *calltest.Call {
			held.Transfer("+13125550700")
			w.rings(stranger)
			return w.neighbour(colleague).Dial("*8")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) {
					withNeighbour(f)
					next := &f.Tenants[1]
					next.Phones, next.Numbers[0].Destination = []directory.Phone{{Extension: secret, Password: "x"}, {Extension: colleague, Password: "x"}}, secret
				})
				desk := w.phone("100")
				far, held := w.connect(w.carrier("first"), reception, desk)
				target := transfer(w, desk, w.neighbour(secret), held)
				w.talks(far, target)
				far.HangUp()
				w.recordOf(far)
				if text, _ := json.Marshal(w.seenBy("acme")); strings.Contains(string(text), "x-") {
					w.failf("acme sees %s", text)
				}
			})
		})
	}
}

func TestTransferorWhoNeverConfirmedTheFailureIsRungBack(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(w.carrier("first"), reception, desk)
		w.garble = func(data []byte) []byte {
			if strings.Contains(summary(data), "NOTIFY") {
				return nil
			}
			return data
		}
		b.Transfer("999")
		w.wait(3 * time.Second)
		b.HangUp()
		b = w.rings(desk)
		b.Answer()
		w.talks(a, b)
	})
}

func TestTransferToARingingCallThatWasDialledWithoutAnOffer(t *testing.T) {
	scripted(t, func(w *world) {
		desk, colleague := w.phone("100"), w.phone("101")
		a, b := w.connect(w.carrier("first"), reception, desk)
		consultation := desk.DialWith("101", "")
		c := w.rings(colleague)
		b.TransferTo(consultation)
		w.wait(time.Second)
		c.Answer()
		w.notified(b, "200")
		w.talks(a, c)
	})
}

func TestRecordsOfAPickupAndOfABusyNeighbour(t *testing.T) {
	scripted(t, func(w *world) {
		a := w.carrier("first").Dial(reception)
		w.rings(w.phone("100"))
		picker := w.phone("101").Dial("*8")
		w.talks(a, picker)
		expect(w, "the pickup's status", w.recordOf(picker).Status, 200)
		a.HangUp()
		r := *w.recordOf(a)
		r.Reached, r.Legs = []records.Reached{{Tenant: "next"}}, append(r.Legs, records.Leg{Tenant: "next", Status: 486})
		expect(w, "the neighbour's cause", r.For("next").Cause, "busy")
	})
}

// transferToLateAnswer has the target answer on a connection that an outage may have held for 40 s.
func (w *world) transferToLateAnswer(target *end) (a, b, c *calltest.Call) {
	target.Flow.Transport, target.flows[0].Transport = sip.TCP, sip.TCP
	a, b = w.connect(w.carrier("first"), reception, w.phone("100"))
	b.Transfer("101")
	c = w.rings(target)
	answer := w.intercept(target, c.Answer)
	answer.Late, answer.After = true, call.Outage{From: w.now.Add(-40 * time.Second), To: w.now}
	w.statuses(answer)
	return a, b, c
}

func TestTargetWhoseAnswerLayInItsConnectionIsAskedBeforeTheTransferIsMade(t *testing.T) {
	for _, gone := range []bool{true, false} {
		scripted(t, func(w *world) {
			a, b, c := w.transferToLateAnswer(w.phone("101"))
			if !gone {
				w.talks(a, c)
				return
			}
			c.State = calltest.Down
			w.notified(b, "480")
			w.talks(a, b)
		})
	}
}

func TestSuchATargetIsAskedByAnHeirToWhichItIsLocal(t *testing.T) {
	scripted(t, func(w *world) {
		target := w.phone("101")
		a, _, c := w.transferToLateAnswer(target)
		w.local = []netip.Addr{target.Flow.Local.Addr(), c.Server.Anchor.Addr()}
		w.crash(gap)
		w.wait(time.Second)
		w.talks(a, c)
	})
}

func TestTargetsReliableResponsesAreAcknowledgedThroughATakeover(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		_, b := w.connect(w.phone("100"), "101", w.phone("101"))
		carrier.OnCall = (*calltest.Call).Trying
		b.Transfer(outside)
		c := w.rings(carrier)
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			return map[sipgo.RequestMethod]int{sipgo.PRACK: 200}[req.Method], ""
		}
		for rseq := 1; rseq <= 4; rseq++ {
			c.ProgressFromFork("far", rseq, map[bool]string{true: audioAt(c, "RTP/AVP 0")}[rseq == 1])
			if w.wait(time.Second); rseq == 3 {
				w.takeOver()
			}
		}
		expect(w, "the last PRACK", calltest.Header(lastRequest(w, carrier, "PRACK"), "RAck"), "4 65537 INVITE")
		c.Refuse(486, "")
	})
}

// Each script begins once the transferor has hung up, and the target rings.
func TestCallWhoseTransferIsNeverMadeEndsWhenItsTransferorLeft(t *testing.T) {
	for name, script := range map[string]func(w *world, desk *end, waiting, target *calltest.Call){
		"the ring-back is refused": func(w *world, desk *end, _, target *calltest.Call) {
			target.Refuse(486, "")
			back := w.rings(desk)
			w.wait(4 * time.Second)
			back.Refuse(486, "")
		},
		"the transferee gives up": func(_ *world, _ *end, waiting, _ *calltest.Call) { waiting.HangUp() },
		"an heir rings back in vain": func(w *world, desk *end, _, target *calltest.Call) {
			w.crash(gap)
			w.wait(gap + time.Second)
			target.Refuse(486, "")
			w.rings(desk).Refuse(486, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk, colleague := w.phone("100"), w.phone("101")
				a, b := w.connect(w.carrier("first"), reception, desk)
				b.Transfer("101")
				c := w.rings(colleague)
				b.HangUp()
				went := w.now
				w.wait(5 * time.Second)
				script(w, desk, a, c)
				w.clears(a)
				record := w.recordOf(a)
				near(w, "the end's distance from the transferor's BYE", record.EndedAt.Sub(went).Milliseconds(), 0)
				carrier := slices.IndexFunc(record.Legs, func(l records.Leg) bool { return l.Trunk != "" })
				near(w, "the carrier's leg", record.Legs[carrier].BillableMS, w.now.Sub(*record.AnsweredAt))
			})
		})
	}
}

// The transferor's bill is still open when the call ends, since its BYE may be a late copy.
func TestCallWhoseTransferorLeftInAnOutageEndsThen(t *testing.T) {
	scripted(t, func(w *world) {
		colleague := w.phone("101")
		a, b := w.connect(w.carrier("first"), reception, w.phone("100"))
		b.Transfer("101")
		c := w.rings(colleague)
		w.suspend(6 * time.Second)
		w.wait(2 * time.Second)
		b.HangUp()
		went := w.now
		w.wait(time.Second)
		a.HangUp()
		w.wait(10 * time.Second)
		w.clears(c)
		if ended := w.recordOf(a).EndedAt; ended.Sub(went) > 100*time.Millisecond {
			w.failf("the call is billed for %v after its transferor left", ended.Sub(went))
		}
	})
}

func TestCallWhoseTransferOrRingBackIsAnsweredGoesOnAfterItsTransferorLeft(t *testing.T) {
	for _, ringBack := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk, colleague := w.phone("100"), w.phone("101")
			a, b := w.connect(w.carrier("first"), reception, desk)
			b.Transfer("101")
			c := w.rings(colleague)
			b.HangUp()
			if w.wait(5 * time.Second); ringBack {
				c.Refuse(486, "")
				c = w.rings(desk)
			}
			c.Answer()
			w.talks(a, c)
			c.HangUp()
			went := w.now
			near(w, "the end's distance from the last BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
		})
	}
}

func TestTransferIsMadeWhateverTheNamesInItsRefer(t *testing.T) {
	for _, headers := range []string{
		`Refer-To: "The 19\" rack, left" <sip:101@acme.test>`,
		"Refer-To: sip:101@acme.test",
		"Refer-To: <sip:101@acme.test>\r\nReferred-By: Reception",
	} {
		t.Run(headers, func(t *testing.T) {
			scripted(t, func(w *world) {
				target := w.phone("101")
				a, b := w.connect(w.carrier("first"), reception, w.phone("100"))
				b.Request(sipgo.REFER, headers+"\r\n", "")
				c := w.rings(target)
				c.Answer()
				w.talks(a, c)
			})
		})
	}
}
