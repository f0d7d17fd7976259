package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"stayline/audit/history"
)

type change func(*history.History)

func receive(packets ...history.Packet) change {
	return func(h *history.History) { h.Packets = append(h.Packets, packets...) }
}

func endWith(place int, name string, lines ...string) change {
	return func(h *history.History) { h.Commands[place] = command(name, 45, place >= finalCalls, lines...) }
}

func records(lines ...string) change {
	return func(h *history.History) {
		endWith(earlyRecords, "records")(h)
		endWith(finalRecords, "records", lines...)(h)
	}
}

func refused(status int) change {
	return func(h *history.History) { h.Legs[0].Status, h.Legs[0].Answered = status, 0 }
}

func response(p history.Packet) history.Packet {
	p.Sent = false
	return p
}

// underEpoch is a request of the cluster's in the call "id".
func underEpoch(at history.Time, party, callID, cseq, ownerEpoch string) history.Packet {
	p := sip(at, party, callID, cseq, 0, "")
	from := "From: a;tag=id-1"
	if ownerEpoch != "" {
		from += "\r\nOwner-Epoch: " + ownerEpoch
	}
	p.Text = strings.Replace(p.Text, "From: a", from, 1)
	return p
}

// overlap moves the address from s2 to s3 at 30 s, and has s2 send once more.
func overlap(late history.Burst) change {
	return func(h *history.History) {
		h.Bursts[1].To, late.Address, late.Node = 30, "a", "s2"
		h.Bursts = append(h.Bursts, history.Burst{Span: span(30.01, 30.1), Address: "a", Node: "s3"}, late, history.Burst{Span: span(late.To, 40), Address: "a", Node: "s3"})
	}
}

// unanswered has a hold fail whose copies were sent at those times, with outages from 40 to 44 s and from 50 to 75 s.
func unanswered(copies ...history.Time) change {
	return func(h *history.History) {
		h.Calls[0].Trouble, h.Calls[0].Over = "no answer", 72.5
		h.Faults = append(h.Faults, history.Fault{Span: span(40, 44), Outage: true}, history.Fault{Span: span(50, 75), Outage: true})
		for _, at := range copies {
			p := sip(at, "phone", "in", "3 INVITE", 0, "")
			p.Sent = true
			h.Packets = append(h.Packets, p)
		}
	}
}

// encrypted gives both legs SRTP, and the carrier's descriptions a key.
func encrypted(then change) change {
	return func(h *history.History) {
		h.Legs[0].Encrypted, h.Legs[1].Encrypted = true, true
		h.Packets[1], h.Packets[3] = sip(9, "carrier", "out", "1 INVITE", 0, sdp(1)+savp("a")), sip(21, "carrier", "out", "65537 INVITE", 0, sdp(65537)+savp("a"))
		then(h)
	}
}

func savp(key string) string {
	return "m=audio 1 RTP/SAVP 0\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + key + "|2^31\r\n"
}

func broke(conn history.Connection) change {
	return func(h *history.History) { h.Connections = append(h.Connections, conn) }
}

// held has the call on hold from then until 22 s. Audio stops at 20 s, and is not back.
func held(from history.Time) change {
	return func(h *history.History) {
		h.Calls[0].Apart = []history.Talk{{Span: span(from, 22), Legs: [2]history.LegID{1, 2}}}
		h.Audio[1].From, h.Audio[3].From = 22.01, 22.01
	}
}

// replaced has the carrier's dialog replaced at 20.5 s, in place of its re-INVITE.
func replaced(then change) change {
	return func(h *history.History) {
		h.Legs[1].Later = []history.Dialog{{From: 20.5, CallID: "new"}}
		h.Packets[3], h.Packets[4] = sip(20.5, "carrier", "new", "9 INVITE", 0, sdp(1)), sip(20.5, "carrier", "new", "9 INVITE", 200, "")
		then(h)
	}
}

// lostHold has a hold fail near a fault, with fixed addresses.
func lostHold(renewable bool) change {
	return func(h *history.History) {
		h.Setup.Fixed, h.Legs[0].Renewable, h.Calls[0].Trouble, h.Calls[0].Reinviter = true, renewable, "no answer", 1
		h.Faults = append(h.Faults, history.Fault{Span: span(40, 41), Kind: "kill"})
	}
}

// flows has a phone with two flows silent for 6 s, in a fault of those nodes.
func flows(nodes ...string) change {
	return func(h *history.History) { h.Legs[0].TwoFlows, h.Faults[0].Nodes, h.Audio[1].From = true, nodes, 26 }
}

// answeredBefore has an outage from then until 15 s, and the call billed from its end.
func answeredBefore(outage history.Time) change {
	return func(h *history.History) {
		h.Faults = append(h.Faults, history.Fault{Span: span(outage, 15), Outage: true})
		records(callRecord("r1", "in", "t", 25000, 25000))(h)
	}
}

// reconnect has half of the phones lose their connections, that many of them by TLS, and register in one second.
func reconnect(tls int) change {
	return func(h *history.History) {
		for i := range 30 {
			broke(history.Connection{Span: span(1, 20.5), Party: fmt.Sprint(i), Address: "a", Suite: map[bool]string{true: "TLS"}[i < tls]})(h)
			h.Registrations = append(h.Registrations, history.Registration{Span: span(21, 21), Party: fmt.Sprint(i), Status: 200})
		}
	}
}

// endedIn has an outage from 35 to 39 s, both ends heard until then, and the call billed so.
func endedIn(heard history.Time, ms int) change {
	return func(h *history.History) {
		h.Faults = append(h.Faults, history.Fault{Span: span(35, 39), Outage: true})
		h.Audio[1].To, h.Audio[3].To = heard, heard
		records(callRecord("r1", "in", "t", ms, ms))(h)
	}
}

// doubted has the call and its leg billed with a doubt.
func doubted(before change, ms, doubt int) change {
	return func(h *history.History) {
		before(h)
		records(strings.ReplaceAll(callRecord("r1", "in", "t", ms, ms), `"billable_ms"`, fmt.Sprintf(`"doubt_ms":%d,"billable_ms"`, doubt)))(h)
	}
}

// resigns has s3 send from 30.01 s, as its cut from the phones ends. It is then replaced by s2.
func resigns(then change) change {
	return func(h *history.History) {
		h.Bursts[1].To = 29
		h.Faults = append(h.Faults, history.Fault{Span: span(27, 30), Kind: history.NoPhones, Nodes: []string{"s3"}})
		h.Bursts = append(h.Bursts, history.Burst{Span: span(30.01, 30.3), Address: "a", Node: "s3"}, history.Burst{Span: span(30.4, 40), Address: "a", Node: "s2", SIP: true})
		then(h)
	}
}

// consultation has the caller cleared at 40 s by a transfer, of which it hears 0.5 s later.
func consultation(ms int) change {
	return func(h *history.History) {
		h.Calls[0].Over, h.Legs[0].Ending = 40.5, history.GotBye
		records(strings.Replace(callRecord("r1", "in", "t", ms, 30000), "{", `{"cause":"transferred",`, 1))(h)
	}
}

// targetGaveUp has a third leg time out at 38 s, in an outage of over 31 s. The others are heard again after it.
func targetGaveUp(ms int) change {
	return func(h *history.History) {
		h.Faults = append(h.Faults, history.Fault{Span: span(5, 39), Outage: true})
		h.Legs = append(h.Legs, history.Leg{Span: span(5, 38), ID: 3, Call: 1, Party: "target", Answered: 10, Ending: history.TimedOut})
		records(callRecord("r1", "in", "t", ms, 30000))(h)
	}
}

// named has the status at 28 s show a trouble that was last seen then.
func named(kind string, seen int) change {
	return func(h *history.History) {
		h.Commands = append(h.Commands, command("status", 28, false, fmt.Sprintf(`{"troubles":[{"kind":%q,"last_seen":"1970-01-01T00:00:%02dZ"}]}`, kind, seen)))
	}
}

// lossy makes the fault a lossy link until 30 s, in which the phone misses that many packets at 27 s.
func lossy(missed uint32, then change) change {
	return func(h *history.History) {
		h.Faults[0].Kind, h.Faults[0].To = history.LossyLink, 30
		h.Audio[1].To, h.Audio[1].Packets = 27, 335
		h.Audio = append(h.Audio, history.Audio{Span: span(27.2, 40), Leg: 1, Speaker: 2, Seq: uint16(850 + missed), Count: 850 + missed, Packets: 600})
		then(h)
	}
}

// surge has one call of a surge from 32 to 36 s, with the records that it left.
func surge(attempt history.Attempt, lines ...string) change {
	return func(h *history.History) {
		attempt.CallID, attempt.From, attempt.To = "surge", 33, 33+attempt.To
		h.Surges, h.Attempts = []history.Span{span(32, 36)}, []history.Attempt{attempt}
		records(append(lines, good)...)(h)
	}
}

func surgeRecord(cause string, ms int) string {
	return fmt.Sprintf(`{"id":"r2","sip_call_id":"surge","cause":%q,"billable_ms":%d}`, cause, ms)
}

// reset has that many connections of the registered phone break with their server.
func reset(count int, halting bool, then change) change {
	return func(h *history.History) {
		h.Connections = slices.Repeat([]history.Connection{{Span: span(1, 21), Party: "phone", Address: "a", Halting: halting}}, count)
		then(h)
	}
}

// shed refuses the call with 503 at that time.
func shed(at history.Time) change {
	return func(h *history.History) {
		refused(503)(h)
		h.Legs[0].Span = span(at, at)
		records(callRecord("r1", "in", "t", 0, 0))(h)
	}
}

// listening has an outage from 35 to 41 s that spares or takes the anchors' server, and the call billed to its start.
func listening(lost string) change {
	return func(h *history.History) {
		endedIn(35, 25000)(h)
		h.Faults[1].To, h.Faults[1].Nodes, h.Audio[1].Source, h.Audio[3].Source = 41, []string{lost}, "a:1", "a:2"
	}
}

// copiedUntil has the carrier's re-INVITE accepted at 30 s, and some of its audio come again at that port.
func copiedUntil(until history.Time, port uint16) change {
	return func(h *history.History) {
		receive(response(sip(30, "carrier", "out", "2 INVITE", 200, "")))(h)
		h.Audio = append(h.Audio, history.Audio{Span: span(29.9, until), Leg: 2, Speaker: 1, Port: port, Seq: 995, Count: 995, Packets: 5})
	}
}

// drainedSince has s3 hold the address for a moment at 30 s, in a drain that began then.
func drainedSince(from history.Time) change {
	return func(h *history.History) {
		h.Bursts[1].To = 30
		h.Faults = append(h.Faults, history.Fault{Span: span(from, 31), Kind: history.Drain, Nodes: []string{"s3"}})
		h.Bursts = append(h.Bursts, history.Burst{Span: span(30.01, 30.1), Address: "a", Node: "s3", SIP: true}, history.Burst{Span: span(30.11, 40), Address: "a", Node: "s2", SIP: true})
	}
}

// lamp has the phone's lamp lit at 9 s and put out later, by NOTIFYs with those versions after a first with 1.
func lamp(lit int, out history.Time, dark int) change {
	return func(h *history.History) {
		h.Lamps = []history.Lamp{{From: 1, Watcher: "watcher", Phone: "phone", Status: 200}}
		for i, g := range []glow{{1, nil, 1}, {lit, []string{"confirmed"}, 9}, {dark, nil, out}} {
			body := fmt.Sprintf(`<dialog-info version="%d"><dialog><state>%s</state></dialog></dialog-info>`, g.Version, append(g.States, "terminated")[0])
			receive(sip(g.at, "watcher", "lamp", fmt.Sprint(i+1, " NOTIFY"), 0, body, "Event: dialog"))(h)
		}
	}
}

// cutOff makes the fault a cut from the phones, of a server with those addresses.
func cutOff(addresses string) change {
	return func(h *history.History) {
		h.Faults[0].Kind = history.NoPhones
		h.Commands = append(h.Commands, command("status", 20, false, `{"nodes":[{"name":"s1","addresses":`+addresses+`}]}`))
	}
}

// cutOffUnseen makes the fault a cut from the phones, of a server of which no status says whether it held an address.
func cutOffUnseen(h *history.History) {
	h.Faults[0].Kind, h.Faults[0].Nodes = history.NoPhones, []string{"s9"}
}

// calm takes the fault away.
func calm(then change) change {
	return func(h *history.History) {
		h.Faults, h.Commands, h.Packets = nil, h.Commands[:len(h.Commands)-2], h.Packets[:3]
		then(h)
	}
}

// lapse has a record with 80 ms of silence and no fault, and a listener that missed the given time.
func lapse(missed history.Time) change {
	return calm(func(h *history.History) {
		h.Audio[1].From, h.Audio[3].From = h.Audio[0].To+missed, h.Audio[2].To
		records(strings.Replace(good, `"status":200`, `"status":200,"silent_ms":80`, 1))(h)
	})
}

func nothing(*history.History) {}

var good = callRecord("r1", "in", "t", 30000, 30000)

// breaches has, for each rule, the ways to break it.
var breaches = map[string][]change{
	"run: complete": {
		func(h *history.History) { h.Finished = 0 },
		func(h *history.History) { h.Calls[0].Talks = nil },
		func(h *history.History) { h.Commands[finalRecords].Error = "no" },
	},
	"P1: audio is back within 5 s": {
		func(h *history.History) { h.Audio[1].From = 25.1 },
		func(h *history.History) { h.Audio = h.Audio[:3] },
		flows("s1"),
		func(h *history.History) { h.Faults[0].Outage, h.Audio[1].From = true, 30.1 },
	},
	"P5, P9: a connection outlives its server, unless all backups go too": {
		reset(1, false, nothing), reset(1, true, nothing), reset(1, false, func(h *history.History) { h.Faults[0].Nodes = []string{"s1", "s3", "s4"} }),
	},
	"overload: emergency calls are never refused":                  {surge(history.Attempt{Emergency: true, Status: 503, RetryAfter: "1"})},
	"overload: a refusal is 503 with Retry-After":                  {surge(history.Attempt{Status: 503}), surge(history.Attempt{}), surge(history.Attempt{Status: 500, RetryAfter: "1"})},
	"overload: a refusal is quick":                                 {surge(history.Attempt{Span: span(0, 1.1), Status: 503, RetryAfter: "1"})},
	"overload: calls that are up notice nothing":                   {func(h *history.History) { h.Surges, h.Audio[1].To = []history.Span{span(35, 41)}, 39.7 }},
	"calls: 503 only in a takeover, or for the tenant that surges": {shed(9), func(h *history.History) { shed(32)(h); h.Faults[0].To = 35 }},
	"troubles: the status names a node that works badly":           {lossy(0, nothing), lossy(0, named("starved", 28)), lossy(0, named("audio_link", 10)), cutOff(`["a"]`), cutOffUnseen},
	"troubles: audio is whole again within 5 s":                    {lossy(10, named("audio_link", 28)), lossy(10, cutOff("[]"))},
	"records: status and silence are the call's": {
		calm(records(strings.Replace(good, `"status":200`, `"status":486`, 1))), lapse(0), lapse(0.07),
	},
	"lamps: a busy lamp follows its phone": {lamp(1, 41, 3), lamp(2, 30, 3), lamp(2, 46, 3), lamp(2, 41, 2)},
	"secret: a retired one is refused": {func(h *history.History) {
		h.Commands = append(h.Commands, history.Command{Args: []string{"list"}, Wrong: true})
	}},
	"P1: audio flows without a fault":  {func(h *history.History) { h.Audio[1].To = 37 }},
	"P1, P8: no saved call is hung up": {func(h *history.History) { h.Legs[1].To = 39 }},
	"P2: a drain leaves a gap under 200 ms": {func(h *history.History) { h.Faults[0].Kind = history.Drain }, func(h *history.History) {
		h.Faults[0].Kind = history.Drain
		h.Faults = append(h.Faults, history.Fault{Span: span(17, 18), Kind: history.Drain, Nodes: []string{"s2"}})
	}},
	"P3: no packet is relayed twice": {func(h *history.History) { h.Audio[1].Count = 499 }, copiedUntil(30.5, 1), copiedUntil(30, 0)},
	"P3: a call has one owner in each epoch": {
		endWith(lateCalls, "calls", `{"id":"r1","owner":"s2","epoch":1}`),
		endWith(lateCalls, "calls", `{"id":"r1","owner":"s1","epoch":0}`),
	},
	"P3, P8: one node at a time sends from an address": {func(h *history.History) {
		h.Bursts[1].To = 26
		h.Bursts = append(h.Bursts, history.Burst{Span: span(26.001, 26.001), Address: "a", Node: "s1"},
			history.Burst{Span: span(26.1, 40), Address: "a", Node: "s2"})
	}, func(h *history.History) {
		h.Bursts = append(h.Bursts, history.Burst{Span: span(20.301, 20.301), Address: "a", Node: "s1"})
	}, func(h *history.History) { // s1 rejoins, but the address has not come home
		h.Bursts[1].To = 20.6
		h.Commands = h.Commands[:len(h.Commands)-2]
		rejoin(h, "s1", 20)
		h.Bursts = append(h.Bursts, history.Burst{Span: span(20.7, 20.7), Address: "a", Node: "s1"}, history.Burst{Span: span(20.71, 40), Address: "a", Node: "s2"})
	}, drainedSince(28.9), resigns(nothing), resigns(func(h *history.History) {
		rejoin(h, "s3", 30)
		h.Bursts = append(h.Bursts, history.Burst{Span: span(30.5, 30.5), Address: "a", Node: "s3"})
	}), overlap(history.Burst{Span: span(30.1, 30.2), SIP: true}), overlap(history.Burst{Span: span(30.1, 31.1)}), func(h *history.History) {
		overlap(history.Burst{Span: span(30.1, 30.2)})(h)
		h.Faults = append(h.Faults, history.Fault{Span: span(29.8, 30.1), Kind: history.Freeze, Nodes: []string{"s2"}})
		rejoin(h, "s2", 31)
	}, func(h *history.History) {
		overlap(history.Burst{Span: span(30.1, 30.2)})(h)
		rejoin(h, "s2", 29.5)
	}, func(h *history.History) { // it froze as it handed over, and sends when it wakes
		overlap(history.Burst{Span: span(30.4, 30.41)})(h)
		h.Faults = append(h.Faults, history.Fault{Span: span(30.1, 30.4), Kind: history.Freeze, Nodes: []string{"s2"}})
		rejoin(h, "s2", 30)
	}},
	"P3: no old owner's reply follows a new owner's message": {
		receive(underEpoch(22, "carrier", "out", "131073 BYE", ""), underEpoch(23, "phone", "in", "65537 ACK", "1")),
		receive(underEpoch(22, "carrier", "out", "65537 ACK", "2"), underEpoch(23, "phone", "in", "65537 ACK", "1")),
	},
	"P3, P7: CSeq rises": {receive(sip(22, "carrier", "out", "2 BYE", 0, "")), replaced(receive(sip(22, "carrier", "new", "2 BYE", 0, "")))},
	"P2, P9: a connection breaks only with its server": {
		broke(history.Connection{Span: span(1, 15), Address: "a"}), broke(history.Connection{Span: span(1, 21), Address: "b"}),
		func(h *history.History) {
			h.Faults[0].Kind = history.Drain
			broke(history.Connection{Span: span(1, 26), Address: "a"})(h)
		},
	},
	"isolation: a dialog's messages reach only its party":      {receive(sip(22, "stranger", "in", "65537 BYE", 0, ""))},
	"TLS: every record can be read":                            {broke(history.Connection{Span: span(1, 21), Address: "a", Garbled: true})},
	"SRTP: every packet is authentic":                          {encrypted(func(h *history.History) { h.Audio[1].Forged = true })},
	"SRTP: no index is used twice":                             {encrypted(func(h *history.History) { h.Audio[1].Seq = 499 }), encrypted(func(h *history.History) { h.Audio[1].Seq = 65000 })},
	"SRTP: it is never dropped":                                {encrypted(receive(sip(22, "carrier", "out", "65538 INVITE", 0, sdp(65538)+"m=audio 1 RTP/AVP 0\r\n")))},
	"SRTP: each leg has its own keys":                          {encrypted(receive(response(sip(10, "phone", "in", "1 INVITE", 200, sdp(1)+savp("a")))))},
	"isolation: nobody is heard after a hold or a transfer":    {held(19.8), func(h *history.History) { held(20)(h); h.Audio[1].From = 21 }},
	"provisioning: a new password ends the old one's bindings": {func(h *history.History) { h.Calls[0].Expect = history.Revoked }},
	"P3, P6: a trunk has one registration": {
		receive(sip(21, "carrier", "trunk", "2 REGISTER", 0, "", "Contact: <sip:u@b>;expires=60")),
		receive(sip(21, "carrier", "trunk", "2 REGISTER", 0, "", "Contact: <sip:u@a>", "Expires: 0")),
		receive(sip(21, "carrier", "other", "2 REGISTER", 0, "", "Contact: <sip:u@a>;expires=60")),
		func(h *history.History) { h.Finished = 62 },
		func(h *history.History) { h.Packets = h.Packets[1:] },
	},
	"P4: a server that is cut off stops within its lease": {func(h *history.History) { h.Bursts[0].To = 20.7 }},
	"P5: a registered phone rings, or the call gets 503": {
		refused(480),
		func(h *history.History) { refused(503)(h); h.Calls[0].Expect = history.Answer },
	},
	"P5, P9: a provisioned phone can register": {
		func(h *history.History) { h.Registrations[0].Status = 503 },
		func(h *history.History) { h.Registrations[0].Status = 0 },
	},
	"P6: one record for each call": {
		records(), records(good, callRecord("r2", "in", "t", 30000, 0)), records(good, callRecord("r2", "ghost", "t", 1, 0)),
		surge(history.Attempt{Status: 486}), surge(history.Attempt{Status: 486}, surgeRecord("busy", 1)), surge(history.Attempt{Status: 503, RetryAfter: "1"}, surgeRecord("busy", 0)),
	},
	"P6: a record has the call's length": {
		records(callRecord("r1", "in", "t", 27000, 30000)), records(callRecord("r1", "in", "t", 33000, 30000)), refused(503),
		records(callRecord("r1", "in", "t", 30300, 30000)), records(callRecord("r1", "in", "t", 29700, 30000)), answeredBefore(10.4), consultation(30500), targetGaveUp(26000),
		endedIn(40, 25000), endedIn(35, 23500), endedIn(35, 31500), listening("s1"),
		func(h *history.History) { h.Legs[0].Answered, h.Legs[1].Ending = 40, history.TimedOut },
	},
	"P6: the true length is within a record's doubt": {endedIn(35, 25000), doubted(endedIn(35, 25000), 25000, 4000)},
	"P6: a witnessed call has no doubt":              {doubted(records(good), 30000, 2000), doubted(listening("s1"), 30000, 2000)},
	"P6: a carrier's leg is billed once, for its length": {
		records(callRecord("r1", "in", "t", 30000, 20000)), records(good, callRecord("r2", "other", "t", 0, 30000)),
	},
	"P6: one INVITE makes one call": {func(h *history.History) {
		h.Legs = append(h.Legs, history.Leg{ID: 3, Call: 1, Party: "carrier"})
	}, func(h *history.History) {
		h.Setup.Fixed, h.Legs = true, append(h.Legs, history.Leg{Span: span(41, 42), ID: 3, Call: 1, Party: "carrier"})
	}, func(h *history.History) { // the first timed out, but the outage was too short for that
		h.Setup.Fixed, h.Faults[0].Outage = true, true
		h.Legs = append(h.Legs, history.Leg{Span: span(1, 34), Call: 1, Party: "carrier", Answered: 2, Ending: history.TimedOut})
		h.Legs[1].From = 35
	}},
	"P6: a refused call stays refused": {
		receive(response(sip(9, "phone", "in", "2 INVITE", 503, "")), response(sip(10, "phone", "in", "2 INVITE", 200, ""))),
	},
	"P7: RTP sequence numbers rise": {func(h *history.History) { h.Audio[1].Seq = 400 }},
	"P7: SDP versions rise": {
		receive(sip(22, "carrier", "out", "65538 INVITE", 0, sdp(2))),
		receive(sip(22, "carrier", "out", "65538 INVITE", 0, sdp(65537)+"a=sendonly\r\n")),
	},
	"P7: one re-INVITE for each takeover": {receive(sip(22, "carrier", "out", "65538 INVITE", 200, "")), replaced(receive(sip(22, "carrier", "new", "10 INVITE", 200, "")))},
	"P8: no stale audio":                  {func(h *history.History) { h.Audio[1].Delay = 2 }},
	"P9: phones do not all register at once": {func(h *history.History) {
		h.Registrations = slices.Repeat([]history.Registration{{Span: span(21, 21), Status: 200}}, 30)
	}, reconnect(0), reconnect(25), func(h *history.History) { // a broken connection accounts for one
		broke(history.Connection{Span: span(1, 20.5), Address: "a"})(h)
		for i := range 30 {
			h.Registrations = append(h.Registrations, history.Registration{Span: span(21+history.Time(i)/100, 22), Status: 200})
		}
	}},
	"P10: nodes recover and drains finish":    {func(h *history.History) { h.Faults[0].Error = "stuck" }},
	"P10: a record once shown stays as it is": {endWith(finalRecords, "records"), endWith(finalRecords, "records", callRecord("r1", "in", "t", 30001, 30000))},
	"P10: every node shows every record":      {endWith(finalCalls, "records")},
	"P10: a confirmed import is kept":         {endWith(finalPhones, "list")},
	"isolation: a leg hears only its own call": {func(h *history.History) {
		h.Legs = append(h.Legs, history.Leg{ID: 3, Call: 2})
		h.Audio[0].Speaker = 3
	}},
	"isolation: only the dialled party rings":      {func(h *history.History) { h.Legs = append(h.Legs, history.Leg{ID: 3}) }},
	"isolation: a record names the call's tenant":  {records(callRecord("r1", "in", "other", 30000, 30000))},
	"routing: a forbidden call is refused":         {func(h *history.History) { h.Calls[0].Expect = history.Refusal }},
	"limits: max_calls holds in the whole cluster": {func(h *history.History) { h.Setup.Limits["t"] = 0 }},
	"calls: an INVITE gets a final response":       {refused(0)},
	"calls: holds and transfers survive":           {func(h *history.History) { h.Calls[0].Trouble = "488" }, unanswered(40.5, 48, 72), lostHold(true)},
	"calls: every end is cleared":                  {func(h *history.History) { h.Legs[1].Ending = history.Abandoned }},
	"calls: none outlives its ends":                {endWith(finalCalls, "calls", `{"id":"r1","owner":"s2","epoch":2}`)},
	"provisioning: a replaced password is refused": {func(h *history.History) { h.Registrations[1].Status = 200 }},
	"SIP: messages are well formed":                {func(h *history.History) { h.Packets[1].Text += "more" }},
	"commands: output has its documented form":     {endWith(lateCalls, "calls", `{"epoch":"two"}`)},
	"commands: a whole cluster answers":            {func(h *history.History) { h.Commands[finalCalls].Error = "no" }},
}

func TestEachBreachIsFound(t *testing.T) { mustFind(t, breaches) }

func mustFind(t *testing.T, breaches map[string][]change) {
	for rule, changes := range breaches {
		for i, change := range changes {
			h := sample()
			change(h)
			if report := Check(h); !slices.ContainsFunc(report.Findings, func(f Finding) bool { return f.Rule == rule }) {
				t.Errorf("breach %d of %q was missed:\n%v", i, rule, report)
			}
		}
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	mustPass(t, map[string]change{
		"the sample":                                   nothing,
		"an answer just before an outage":              doubted(answeredBefore(10.2), 25000, 5500),
		"reconnections":                                reconnect(15),
		"a hang-up that an outage hid":                 doubted(endedIn(35, 25000), 25000, 5500),
		"a holder that is replaced as its cut ends":    resigns(func(h *history.History) { rejoin(h, "s3", 30) }),
		"a call that ends as its target gives up":      targetGaveUp(28000),
		"a hang-up whose anchors' server was down":     doubted(listening("s2"), 25000, 5500),
		"a carrier's audio at both ports as it moves":  copiedUntil(30, 1),
		"an address that comes home as a drain begins": drainedSince(29.99),
		"a lamp": lamp(2, 41, 3),
		"a server without an address that is cut off unnoticed": cutOff("[]"),
		"no fault":                        calm(nothing),
		"a surge's call that is set up":   surge(history.Attempt{Status: 486}, surgeRecord("busy", 0)),
		"a surge's call that is refused":  surge(history.Attempt{Status: 503, RetryAfter: "1"}),
		"a lapse that was heard":          lapse(0.1),
		"a 503 in a takeover":             shed(21),
		"a lossy link that is dealt with": lossy(2, named("audio_link", 28)),
		"a server lost with its backups":  reset(5, false, func(h *history.History) { h.Faults[0].Nodes = []string{"s1", "s3", "s4", "s5"} }),
		"SRTP":                            encrypted(nothing),
		"a dialog that is replaced":       replaced(nothing),
		"a hold that parts the ends":      held(19.99),
		"a hold that went to a lost fixed address, without Replaces": lostHold(false),
		"the loss of both flows":                                     flows("s1", "s3"),
		"a connection that had not registered":                       broke(history.Connection{Span: span(1, 21), Address: "a"}),
		"silence just under 5 s":                                     func(h *history.History) { h.Audio[1].From = 24.9 },
		"silence in an outage":                                       func(h *history.History) { h.Faults[0].Outage, h.Audio[1].From = true, 29.9 },
		"a drain while the recorder stalls": func(h *history.History) {
			h.Faults[0].Kind, h.Stalls = history.Drain, []history.Span{span(20, 20.2)}
		},
		"audio from both holders in a planned move": overlap(history.Burst{Span: span(30.1, 30.3)}),
		"an address that comes home at once": func(h *history.History) {
			h.Commands, h.Bursts[1].To, h.Faults[0].Kind = h.Commands[:len(h.Commands)-2], 20.9, "kill"
			rejoin(h, "s1", 20)
			h.Bursts = append(h.Bursts, history.Burst{Span: span(20.91, 20.91), Address: "a", Node: "s1"},
				history.Burst{Span: span(20.92, 20.92), Address: "a", Node: "s2"}, history.Burst{Span: span(20.93, 40), Address: "a", Node: "s1", SIP: true})
		},
		"the same, with two frames stamped in the other order": func(h *history.History) {
			h.Commands, h.Bursts[1].To, h.Faults[0].Kind = h.Commands[:len(h.Commands)-2], 20.9, "kill"
			rejoin(h, "s1", 20)
			h.Bursts = append(h.Bursts, history.Burst{Span: span(20.91, 20.91), Address: "a", Node: "s1", SIP: true},
				history.Burst{Span: span(20.921, 20.921), Address: "a", Node: "s2"}, history.Burst{Span: span(20.92, 40), Address: "a", Node: "s1"})
		},
		"a consultation whose BYE overtakes the NOTIFY": consultation(30000),
		"an address whose new holder is lost at once": func(h *history.History) {
			overlap(history.Burst{Span: span(30.1, 30.2)})(h)
			h.Bursts[len(h.Bursts)-1].To = 30.5
			h.Faults = append(h.Faults, history.Fault{Span: span(30.5, 33), Kind: "kill", Nodes: []string{"s3"}})
			h.Bursts = append(h.Bursts, history.Burst{Span: span(30.6, 40), Address: "a", Node: "s2", SIP: true})
		},
		"a hold whose every copy fell in an outage": unanswered(40.5, 56, 72),
		"a holder that freezes as it hands over": func(h *history.History) {
			overlap(history.Burst{Span: span(30.1, 30.11)})(h)
			h.Faults = append(h.Faults, history.Fault{Span: span(30.1, 30.4), Kind: history.Freeze, Nodes: []string{"s2"}})
			rejoin(h, "s2", 30)
		},
		"a retransmission":   func(h *history.History) { h.Packets = append(h.Packets, h.Packets[1]) },
		"a trunk that moves": receive(sip(21, "carrier", "trunk", "2 REGISTER", 0, "", "Contact: <sip:u@a>;expires=0, <sip:u@b>;expires=60")),
	})
}

func mustPass(t *testing.T, allowed map[string]change) {
	for name, change := range allowed {
		h := sample()
		change(h)
		if report := Check(h); len(report.Findings) > 0 {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}
