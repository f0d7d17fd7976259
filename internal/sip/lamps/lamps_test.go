package lamps

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/registrar"
)

const (
	soon    = 30 * time.Millisecond
	idle    = "terminated"
	waiting = "Messages-Waiting: yes\r\nVoice-Message: 2/8 (0/2)\r\n"
)

func talking(id ident.CallID, epoch ident.Epoch, extensions ...string) Call {
	call := Call{ID: id, Epoch: epoch}
	for i, extension := range extensions {
		call.Dialogs = append(call.Dialogs, Dialog{Phone: Phone{"acme", extension}, Tag: fmt.Sprint(id, "-", i)})
	}
	return call
}

func ringing(id ident.CallID, extension string, since int64) Call {
	call := talking(id, 1, extension)
	d := &call.Dialogs[0]
	d.Since, d.Early, d.Incoming, d.CallID, d.PhoneTag, d.Caller, d.CallerName = since, true, true, "c", `"<t>`, "sip:+1@a", "A & B\x00\xff"
	return call
}

func TestBusyLampFollowsACallOnAnotherServer(t *testing.T) {
	w := newWorld(t, 1)
	w.services[2].Show(talking("old", 1, "102"))
	desk := w.device("100", 1)
	first, second := desk.subscribe("dialog", "101"), desk.subscribe("dialog", "102")
	w.Advance(soon)
	w.want("the lamps at first", fmt.Sprintln(first.shown, second.shown, desk.notifies), "terminated confirmed 2\n")
	for _, step := range []struct {
		call Call
		want string
	}{{ringing("a", "101", 0), "early"}, {talking("a", 1, "101"), "confirmed"}, {ringing("b", "101", 0), "early confirmed"}, {talking("b", 1), "confirmed"}, {talking("a", 1), idle}} {
		w.services[3].Show(step.call)
		w.Advance(soon)
		w.want("the lamp", first.shown, step.want)
		w.want("a way to pick up", strings.Contains(first.text, `call-id="c" local-tag="&#34;&lt;t&gt;"`), strings.Contains(step.want, "early"))
	}
	w.want("the NOTIFYs", desk.notifies, 7)
}

func TestSubscriptionIsRefreshedEndedAndExpired(t *testing.T) {
	w := newWorld(t, 1)
	desk := w.device("100", 1)
	kept, lapsing, fetch := desk.subscribe("dialog", "101", "Expires: 20"), desk.subscribe("dialog", "102", "Expires: 20"), desk.subscribe("dialog", "103", "Expires: 0")
	w.Advance(15 * time.Second)
	writes := w.writes
	desk.ask(kept)
	w.Advance(soon)
	w.want("writes for a refresh", w.writes, writes)
	w.Advance(15 * time.Second)
	w.want("the states", fmt.Sprintln(kept.state[:6], lapsing.state, fetch.state, fetch.shown), "active terminated;reason=timeout terminated;reason=timeout terminated\n")
	desk.ask(lapsing)
	kept.lines[0] = "Expires: 0"
	desk.ask(kept)
	w.Advance(soon)
	w.want("the end", fmt.Sprintln(lapsing.status, kept.status, kept.state, len(w.stored[addressOf(1)]), len(w.services[1].notifier.lamps)), "481 200 terminated;reason=timeout 0 0\n")
}

func TestWhatASubscriberMayNotHave(t *testing.T) {
	w := newWorld(t, 1)
	desk, stranger, guesser := w.device("100", 1), w.device("700", 1), w.device("101", 1)
	carrier := w.deviceAt("carrier", 1, netip.MustParseAddrPort("203.0.113.2:5060"))
	stranger.Domain, guesser.Password = "beta.test", "wrong"
	asked := map[*watching]int{
		desk.subscribe("presence", "101"): 489, desk.subscribe("dialog", "700"): 404, stranger.subscribe("dialog", "101"): 404,
		stranger.subscribe("message-summary", "101"): 404, guesser.subscribe("dialog", "100"): 403, carrier.subscribe("dialog", "100"): 403,
		desk.subscribe("dialog", "101", "Accept: application/pidf+xml"): 406, desk.subscribe("dialog;id="+strings.Repeat("x", 3000), "101"): 513,
	}
	w.Advance(time.Second)
	for s, status := range asked {
		w.want(fmt.Sprint("the answer for ", s.target), fmt.Sprint(s.status, s.shown), fmt.Sprint(status))
	}
	lamp := desk.subscribe("dialog", "101")
	w.Advance(soon)
	file := provisioning()
	file.Tenants[0].Phones[0].Password = "changed"
	w.provision(file)
	w.services[1].Show(talking("a", 1, "101"))
	w.Advance(soon)
	w.want("a lamp after a new password", lamp.state+lamp.shown, "terminated;reason=rejected")
}

func (w *world) tell(server, mailbox, body string, lines ...string) *watching {
	pbx := w.deviceAt("pbx", 3, netip.MustParseAddrPort(server+":5060"))
	pbx.Domain, pbx.CSeq = "pbx.test", uint32(w.writes+len(body)+len(lines))
	s := pbx.start(&watching{method: "NOTIFY", target: mailbox, body: body, lines: append(lines, "Event: message-summary")})
	w.Advance(soon)
	return s
}

func TestMessageLamp(t *testing.T) {
	w := newWorld(t, 1)
	subscribed, passive := w.device("100", 1), w.device("100", 2)
	lamp := subscribed.subscribe("message-summary", "*97")
	w.Advance(soon)
	w.want("the lamp at first", lamp.shown, emptySummary)
	w.want("a carrier's word", w.tell("203.0.113.2", "100", waiting).status, 403)
	w.want("a word for another tenant", w.tell("203.0.113.1", "700", waiting, "X-Stayline-Tenant: beta").status, 403)
	w.want("a word for nobody", w.tell("203.0.113.1", "700", waiting).status, 404)
	w.want("a word without a summary", w.tell("203.0.113.1", "100", "hello").status, 400)
	w.want("the answer", w.tell("203.0.113.1", "100", waiting+"Message-Account: sip:vm@10.0.0.1\r\n").status, 200)
	w.want("the lamps", lamp.shown+passive.unasked+subscribed.unasked, waiting+waiting)

	w.mailboxes[mailboxKey(w.dir, Phone{"acme", "100"})] = "" // A server stores a change, and dies before it can tell anyone.
	w.move(3, 2, true)
	w.Advance(time.Second)
	w.want("the lamp after the loss", lamp.shown, emptySummary)
}

// successor is a directory in which every tenant has replaced one of the same name.
type successor struct{ directory.Directory }

func (successor) DeletedAt(string) time.Time { return time.Unix(1, 0) }

func TestALaterTenantOfTheSameNameHasEmptyMailboxes(t *testing.T) {
	w := newWorld(t, 1)
	w.want("the answer", w.tell("203.0.113.1", "100", waiting).status, 200)
	w.dir = successor{w.dir}
	lamp := w.device("100", 1).subscribe("message-summary", "100")
	w.Advance(soon)
	w.want("the lamp", lamp.shown, emptySummary)
}

func TestHeirTellsLikelyChangesFirstAndTheRestSlowly(t *testing.T) {
	w := newWorld(t, 1)
	var desks []*device
	lamps := map[string][]*watching{}
	for i := range 60 {
		desks = append(desks, w.device(fmt.Sprint(100+i), 1))
		for j := range 50 {
			target := fmt.Sprint(100 + j)
			lamps[target] = append(lamps[target], desks[i].subscribe("dialog", target))
		}
	}
	w.services[1].Show(talking("kept", 1, "101"))
	w.services[1].Show(ringing("dropped", "102", 0))
	w.services[3].Show(talking("ended", 1, "103"))
	w.Advance(time.Minute)
	sent := func() (n int) {
		for _, d := range desks {
			n += d.notifies
		}
		return n
	}
	before, writes := sent(), w.writes
	w.move(1, 2, true)
	w.services[3].Show(talking("ended", 1))
	w.services[3].Show(talking("kept", 2, "101"))
	w.services[3].Show(talking("dropped", 2, "102"))
	w.services[3].Show(talking("dropped", 2))
	w.Advance(inheritDelay + 100*time.Millisecond)
	for target, want := range map[string]string{"101": "confirmed", "102": idle, "103": idle} {
		for _, lamp := range lamps[target] {
			w.want("the lamp for "+target, lamp.shown, want)
		}
	}
	if n := sent() - before; n > 3*60+100 {
		t.Errorf("%d NOTIFYs in 100 ms", n)
	}
	w.Advance(5 * time.Second)
	w.want("NOTIFYs and writes for the takeover", fmt.Sprint(sent()-before, w.writes-writes), "3000 0")
}

func TestLampFollowsAPhoneToItsNewFlowAndForgetsOneThatRestarted(t *testing.T) {
	w := newWorld(t, 1)
	desk := w.device("100", 1)
	lamp := desk.subscribe("dialog", "101")
	w.Advance(soon)
	delete(w.devices, desk.Flow.Remote)
	desk.Flow.Remote = netip.MustParseAddrPort("198.51.100.1:6000")
	w.devices[desk.Flow.Remote] = desk
	w.services[2].Show(talking("a", 1, "101"))
	w.Advance(time.Second)
	w.want("the lamp", lamp.shown, "confirmed")
	clear(desk.watches)
	w.services[2].Show(talking("a", 1))
	w.Advance(soon)
	w.want("the stored subscriptions", len(w.stored[addressOf(1)]), 0)
}

func TestRetiredAddressLeavesNoSubscriptions(t *testing.T) {
	w := newWorld(t, 1)
	w.device("100", 1).subscribe("dialog", "101")
	w.Advance(soon)
	w.view = &cluster.View{Servers: w.view.Servers}
	w.services[1].SetView(w.view)
	w.services[1].Release(addressOf(1))
	w.Advance(soon)
	w.want("subscriptions and writes", fmt.Sprint(len(w.stored[addressOf(1)]), w.writes), "0 2")
}

func TestSearchFindsTheCallThatHasRungLongest(t *testing.T) {
	w := newWorld(t, 1)
	w.services[1].Show(ringing("late", "101", 2))
	w.services[2].Show(ringing("early", "102", 1))
	w.services[3].Show(talking("answered", 1, "103"))
	for wanted, want := range map[Phone]ident.CallID{{"acme", ""}: "early", {"acme", "101"}: "late", {"acme", "103"}: "", {"beta", ""}: ""} {
		got := ident.CallID("no answer")
		w.services[3].FindRinging(Search{Phone: wanted}, func(id ident.CallID) { got = id })
		w.Advance(soon)
		w.want(fmt.Sprint("the call for ", wanted), got, want)
	}
}

func TestSearchWaitsForACallThatIsBetweenOwners(t *testing.T) {
	for want, atHeir := range map[ident.CallID]Call{"early": ringing("early", "102", 1), "late": talking("early", 2, "102")} {
		w := newWorld(t, 1)
		w.services[1].Show(ringing("late", "101", 2))
		w.services[2].Show(ringing("early", "102", 1))
		w.services[2].Show(Call{ID: "early", Epoch: 1, Left: true})
		got := ident.CallID("no answer")
		w.services[3].FindRinging(Search{Phone: Phone{Tenant: "acme"}}, func(id ident.CallID) { got = id })
		w.Advance(200 * time.Millisecond)
		w.services[1].Show(atHeir)
		w.Advance(2 * time.Second)
		w.want("the call", got, want)
	}
}

// Calls come, go and change owners while a fifth of all messages are lost, an address moves and a server dies.
func TestNoLampStaysWrong(t *testing.T) {
	const phones = 6
	for seed := range uint64(150) {
		w := newWorld(t, seed)
		w.loss = 0.2
		type owned struct {
			Call
			owner ident.Incarnation
		}
		calls, lamps := make([]owned, phones), map[*watching]int{}
		live := []ident.Incarnation{1, 2, 3}
		anyLive := func() ident.Incarnation { return live[w.rand.IntN(len(live))] }
		pass := func(c *owned) {
			c.Epoch, c.owner = c.Epoch+1, anyLive()
			w.services[c.owner].Show(c.Call)
		}
		for step := range 60 {
			i := w.rand.IntN(phones)
			switch c := &calls[i]; {
			case step == 20:
				w.move(2, 3, false)
			case step == 40:
				w.move(3, 1, true)
				live = live[:2]
				for j := range calls {
					if calls[j].owner == 3 && calls[j].Dialogs != nil {
						pass(&calls[j])
					}
				}
			case step%3 == 0:
				lamps[w.device("150", ident.Incarnation(1+w.rand.IntN(servers))).subscribe("dialog", fmt.Sprint(100+i))] = i
			case c.Dialogs == nil:
				*c = owned{Call: talking(ident.CallID(fmt.Sprint(step)), 0, fmt.Sprint(100+i))}
				pass(c)
			case w.rand.IntN(2) == 0:
				w.services[c.owner].Show(Call{ID: c.ID, Epoch: c.Epoch, Left: true})
				pass(c)
			default:
				c.Dialogs = nil
				w.services[c.owner].Show(c.Call)
			}
			w.Advance(time.Duration(w.rand.IntN(200)) * time.Millisecond)
		}
		w.loss = 0
		w.Advance(10 * time.Second)
		for lamp, i := range lamps {
			want := idle
			if calls[i].Dialogs != nil {
				want = "confirmed"
			}
			w.want(fmt.Sprint("with seed ", seed, ", a lamp for ", lamp.target), lamp.shown, want)
		}
	}
}

func TestTwoKeysForOneColleagueBothFollowACall(t *testing.T) {
	w := newWorld(t, 1)
	desk := w.device("100", 1)
	forgotten := desk.subscribe("dialog", "101")
	w.Advance(soon)
	first := desk.subscribe("dialog", "101")
	w.Advance(soon)
	second := desk.subscribe("dialog", "101")
	delete(desk.watches, forgotten.CallID)
	w.Advance(soon)
	w.want("the stored subscriptions", len(w.stored[addressOf(1)]), 2)
	w.services[2].Show(talking("a", 1, "101"))
	w.Advance(soon)
	w.want("the lamps", first.shown+" "+second.shown, "confirmed confirmed")
}

func TestLampsDoNotGoToTheNextPhoneOnANATsPort(t *testing.T) {
	const private = "192.168.1.10:5060"
	for _, c := range []struct {
		heir        bool
		first, next string // An empty one is the public address.
	}{{false, private, "another"}, {true, private, "another"}, {false, private, ""}, {true, private, ""}, {false, "", "another"}, {true, "", "another"}, {false, private, "unknown"}, {true, "", "unknown"}, {false, "", ""}} {
		w := newWorld(t, 1)
		desk := w.device("100", 1)
		port := desk.Flow
		desk.private = c.first
		lamp := desk.subscribe("dialog", "101")
		w.Advance(soon)
		holder := ident.Incarnation(1)
		if c.heir {
			holder = 2
			w.move(1, holder, true)
		}
		if c.next == "unknown" || c.next == c.first {
			w.services[holder].Vacated(port)
		}
		if c.next != "unknown" {
			w.services[holder].Seated(registrar.Binding{Tenant: "beta", Extension: "700", Flow: port, SentBy: c.next})
		}
		w.Advance(time.Second)
		w.services[3].Show(talking("a", 1, "101"))
		w.Advance(10 * time.Second)
		w.want("the lamp at the old port", lamp.shown, idle)

		delete(w.devices, port.Remote) // The first phone is still there, behind another port.
		desk.Flow.Remote = netip.MustParseAddrPort("198.51.100.1:6000")
		w.devices[desk.Flow.Remote] = desk
		w.Advance(5 * time.Second)
		w.want("the lamp at the new port", lamp.shown, "confirmed")
	}
}

func TestALampIsRightSoonAfterAnOutageOfAnyLength(t *testing.T) {
	for outage := 5 * time.Second; outage < 2*time.Minute; outage += 3 * time.Second {
		w := newWorld(t, 1)
		desk := w.device("100", 1)
		lamp := desk.subscribe("dialog", "101")
		w.services[2].Show(talking("a", 1, "101"))
		w.Advance(time.Second)
		desk.deaf = true
		w.services[2].Show(Call{ID: "a", Epoch: 1})
		w.Advance(outage)
		desk.deaf = false
		w.Advance(5 * time.Second)
		w.want(fmt.Sprint("the lamp after an outage of ", outage), lamp.shown, idle)
	}
}

func TestALampStaysLitWhileItsCallWaitsToBeClaimed(t *testing.T) {
	w := newWorld(t, 1)
	desk := w.device("100", 1)
	kept, dead := desk.subscribe("dialog", "101"), desk.subscribe("dialog", "102")
	w.services[1].Show(talking("kept", 1, "101"))
	w.services[1].Show(talking("dead", 1, "102"))
	w.Advance(time.Second)
	w.beginMove(1, 2, true)
	w.Advance(5 * time.Second)
	w.want("the lamp before the claim", kept.shown, "confirmed")
	w.services[3].Show(talking("kept", 2, "101"))
	w.Advance(claimTime - 5*time.Second + 100*time.Millisecond)
	w.want("the lamp after the claim", kept.shown, "confirmed")
	w.want("the lamp of a call that nobody claims", dead.shown, idle)
}

func TestANewLampWaitsForALostServersCalls(t *testing.T) {
	for name, fencedAfter := range map[string]time.Duration{"after the fence": 0, "before the fence": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.services[1].Show(talking("kept", 1, "101"))
			w.services[1].env.SendPeer = func(ident.Incarnation, Message) {}
			w.After(fencedAfter, func() { w.beginMove(1, 2, true) })
			desk := w.device("100", 3)
			kept, dead := desk.subscribe("dialog", "101"), desk.subscribe("dialog", "102")
			w.Advance(time.Second)
			w.want("the lamp before the claim", kept.shown, "")
			w.services[2].Show(talking("kept", 2, "101"))
			w.Advance(100 * time.Millisecond)
			w.want("the lamp after the claim", kept.shown, "confirmed")
			w.Advance(claimTime)
			w.want("the lamp of an idle phone", dead.shown, idle)
		})
	}
}

func TestLampThatChangesWhileARefreshIsStoredEndsRight(t *testing.T) {
	w := newWorld(t, 1)
	desk := w.device("100", 1)
	lamp := desk.subscribe("dialog", "101")
	w.Advance(soon)
	w.storeLag, desk.contact = 3*soon, desk.contact+";line=2"
	desk.ask(lamp)
	for _, call := range []Call{talking("a", 1, "101"), talking("a", 1)} {
		w.Advance(soon)
		w.services[1].Show(call)
	}
	w.Advance(3 * soon)
	w.services[1].Show(talking("b", 1, "101"))
	w.Advance(soon)
	w.want("the refresh and the lamp", fmt.Sprint(lamp.status, " ", lamp.shown), "200 confirmed")
}

func TestANamesakeNeitherSeesNorFindsAFormerTenantsCall(t *testing.T) {
	w := newWorld(t, 1)
	w.view.Level = level.Two
	w.showView()
	ring := func(id ident.CallID, extension string) {
		call := ringing(id, extension, w.Now().UnixMilli())
		call.Dialogs[0].Reached = w.Now().UnixMilli()
		w.services[2].Show(call)
		w.Advance(time.Second)
	}
	ring("former", "101")
	file := provisioning()
	file.FormerTenants = map[string]time.Time{"acme": w.Now()}
	w.provision(file)
	ring("own", "102")
	desk := w.device("100", 1)
	first, second := desk.subscribe("dialog", "101"), desk.subscribe("dialog", "102")
	var found ident.CallID
	w.services[1].FindRinging(Search{Phone: Phone{Tenant: "acme"}}, func(id ident.CallID) { found = id })
	w.Advance(soon)
	w.want("the lamps and the call found", fmt.Sprintln(first.shown, second.shown, found), "terminated early own\n")
}

func TestSearchWaitsForTheCallsOfAFencedServerButNotForEver(t *testing.T) {
	for want, claimed := range map[ident.CallID]bool{"early": true, "late": false} {
		w := newWorld(t, 1)
		w.services[1].Show(ringing("late", "101", 2))
		w.beginMove(2, 1, true)
		got := ident.CallID("no answer")
		w.services[3].FindRinging(Search{Phone: Phone{Tenant: "acme"}}, func(id ident.CallID) { got = id })
		if w.Advance(time.Second); claimed {
			w.services[1].Show(ringing("early", "102", 1))
			w.remove(2)
		}
		w.Advance(takeoverTime)
		w.want("the call", got, want)
	}
}
