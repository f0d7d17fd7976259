package check

import (
	"encoding/json"
	"fmt"
	"strings"

	"stayline/audit/history"
	"stayline/audit/message"
)

func span(from, to history.Time) history.Span { return history.Span{From: from, To: to} }

func command(name string, at history.Time, final bool, lines ...string) history.Command {
	c := history.Command{Span: span(at, at), Args: []string{name}, Final: final}
	for _, line := range lines {
		c.Output = append(c.Output, json.RawMessage(line))
	}
	return c
}

// sip is a request that a party received, or with a status its response.
func sip(at history.Time, party, callID, cseq string, status int, sdp string, headers ...string) history.Packet {
	m := &message.Message{Method: strings.Fields(cseq)[1], URI: "sip:x", Status: status, Headers: headers, Body: sdp}
	m.Set("Via", fmt.Sprint("SIP/2.0/UDP x;branch=", float64(at))).Set("From", "a").Set("To", "b").Set("Call-ID", callID).Set("CSeq", cseq)
	return history.Packet{At: at, Party: party, Sent: status != 0, Text: m.String()}
}

func sdp(version int) string { return fmt.Sprintf("v=0\r\no=- 1 %d IN IP4 x\r\n", version) }

func callRecord(id, callID, tenant string, ms, legMS int) string {
	return fmt.Sprintf(`{"id":%q,"sip_call_id":%q,"tenant":%q,"status":200,"answered_at":"1970-01-01T00:00:10Z","billable_ms":%d,"legs":[{"sip_call_id":"out","billable_ms":%d}]}`,
		id, callID, tenant, ms, legMS)
}

// rejoin shows a node as a new incarnation one second after a time.
func rejoin(h *history.History, node string, at history.Time) {
	for i := range 2 {
		h.Commands = append(h.Commands, command("status", at+history.Time(i), false, fmt.Sprintf(`{"nodes":[{"name":%q,"incarnation":%d}]}`, node, i+1)))
	}
}

// Places in the sample's commands.
const (
	earlyCalls = iota
	lateCalls
	earlyRecords
	finalCalls
	finalPhones
	finalRecords
)

// sample keeps every promise: a phone calls a carrier from 10 s to 40 s, and s1 is cut off at 20 s.
func sample() *history.History {
	record := callRecord("r1", "in", "t", 30000, 30000)
	imported := command("import", 5, false)
	imported.Input = "tenant,domain,extension,password\nt,d,100,p\n"
	h := &history.History{
		Setup: &history.Setup{Lease: 0.16, Phones: 60, Limits: map[string]int{"t": 1}}, Finished: 50,
		Faults: []history.Fault{{Span: span(20, 25), Kind: history.Cut, Nodes: []string{"s1"}}},
		Legs: []history.Leg{
			{Span: span(9, 40), ID: 1, Call: 1, Party: "phone", Caller: true, CallID: "in", Status: 200, Answered: 10, Ending: history.HungUp},
			{Span: span(9, 40), ID: 2, Call: 1, Party: "carrier", Carrier: true, CallID: "out", Status: 200, Answered: 10, Ending: history.GotBye},
		},
		Calls:  []history.Call{{ID: 1, Tenant: "t", Expect: history.MayShed, Over: 40, Talks: []history.Talk{{Span: span(10, 40), Legs: [2]history.LegID{1, 2}}}}},
		Bursts: []history.Burst{{Span: span(10, 20.14), Address: "a", Node: "s1"}, {Span: span(20.3, 40), Address: "a", Node: "s2"}},
		Packets: []history.Packet{
			sip(1, "carrier", "trunk", "1 REGISTER", 0, "", "Contact: <sip:u@a>;expires=60"),
			sip(9, "carrier", "out", "1 INVITE", 0, sdp(1)), sip(10, "carrier", "out", "1 INVITE", 200, ""),
			sip(21, "carrier", "out", "65537 INVITE", 0, sdp(65537)), sip(21, "carrier", "out", "65537 INVITE", 200, ""),
		},
		Registrations: []history.Registration{{Span: span(2, 2), Party: "phone", Status: 200}, {Span: span(6, 6), Party: "phone", Status: 403, Wrong: true}},
		Commands: []history.Command{
			earlyCalls:   command("calls", 15, false, `{"id":"r1","owner":"s1","epoch":1}`),
			lateCalls:    command("calls", 30, false, `{"id":"r1","owner":"s2","epoch":2}`),
			earlyRecords: command("records", 41, false, record),
			finalCalls:   command("calls", 45, true),
			finalPhones:  command("list", 45, true, `{"tenant":"t","extension":"100"}`),
			finalRecords: command("records", 45, true, record),
			imported,
		},
	}
	rejoin(h, "s1", 25)
	for leg := range history.LegID(2) {
		h.Audio = append(h.Audio,
			history.Audio{Span: span(10, 20), Leg: leg + 1, Speaker: 2 - leg, Packets: 500},
			history.Audio{Span: span(20.3, 40), Leg: leg + 1, Speaker: 2 - leg, Seq: 515, Count: 515, Packets: 985})
	}
	return h
}
