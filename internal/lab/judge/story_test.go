package judge_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/records"
)

// story is a run that keeps every promise. Server sN is incarnation N and holds ip(N).
//
// s1 is cut off from 10 s to 20 s, and s2 takes its address and its call 1, which has one end on each of them.
// s3 is drained at 30 s and hands call 2 to s4. Call 3 stays on s4. Call 4 is a probe.
type story struct {
	scenario *scenario.Scenario
	observed judge.Observed
	events   []trace.Event
	calls    map[trace.CallID]*trace.Call
	ends     map[trace.EndID]*trace.End
	reinvite *trace.Request
}

// The ends of the story's calls.
const (
	movedEnd     trace.EndID = 10
	localEnd     trace.EndID = 11
	drainedEnd   trace.EndID = 20
	bystanderEnd trace.EndID = 30
)

// at converts a time counted like at_s.
func at(seconds float64) trace.Time {
	return trace.At(time.Unix(1_000_000, 0).Add(scenario.Seconds(seconds).Duration()))
}

func wall(seconds float64) time.Time { return time.Unix(0, int64(at(seconds))) }
func ip(server byte) netip.Addr      { return netip.AddrFrom4([4]byte{192, 0, 2, server}) }
func sip(server byte) netip.AddrPort { return netip.AddrPortFrom(ip(server), 5060) }

func newStory(t *testing.T) *story {
	t.Helper()
	s, err := scenario.Load("testdata/story.yaml")
	if err != nil {
		t.Fatal(err)
	}
	y := &story{scenario: s, calls: map[trace.CallID]*trace.Call{}, ends: map[trace.EndID]*trace.End{}}
	y.observed = judge.Observed{
		Start: at(-10), Shares: 1,
		Faults: []judge.Fault{
			{ID: "cut", Nodes: []ident.NodeName{"s1"}, At: at(10), End: at(20), Repaired: at(20), Probed: 25},
			{ID: "drain", Nodes: []ident.NodeName{"s3"}, At: at(30), End: at(35)},
		},
		Isolations: []judge.Isolation{{Node: "s1", From: at(10), To: at(20)}},
		Emissions:  []judge.Emission{{Node: "s1", Source: ip(1), Protocol: "udp", From: at(10.14), To: at(10.15), Packets: 9}},
		Takeovers:  []cluster.Takeover{{Lost: 1, LostName: "s1", Survivor: 2, FencedAt: wall(10.17), ClaimedAt: wall(10.2)}},
	}
	for server := byte(1); server <= 4; server++ {
		y.change(-11, judge.Change{Server: &judge.Server{Incarnation: ident.Incarnation(server), Name: ident.NodeName(fmt.Sprint("s", server))}})
		y.change(-11, judge.Change{Address: &judge.Holding{IP: ip(server), Holder: ident.Incarnation(server), Epoch: 1}})
	}
	y.talk(1, 1, 2)
	y.talk(2, 3, 3)
	y.talk(3, 4, 4)

	y.change(10.17, judge.Change{Server: &judge.Server{Incarnation: 1, Name: "s1", Fenced: true}})
	y.change(10.19, judge.Change{Address: &judge.Holding{IP: ip(1), Holder: 2, Epoch: 2}})
	y.change(10.2, judge.Change{Call: &judge.Ownership{ID: "c1", Owner: 2, Epoch: 2}})
	y.reinvite = &trace.Request{End: movedEnd, Call: 1, Method: "INVITE", CSeq: 2<<16 + 1, Status: 200}
	y.log(10.21, trace.Event{Request: y.reinvite})
	y.gap(movedEnd, 9.99, 10.22)
	y.gap(localEnd, 9.99, 10.23)
	y.addCall(&trace.Call{ID: 4, Kind: trace.Probe, Tag: "cut", Started: at(15), Rang: at(15.1), Status: 487, StatusAt: at(15.2)})

	y.change(30.1, judge.Change{Address: &judge.Holding{IP: ip(3), Holder: 4, Epoch: 2, Planned: true}})
	y.change(30.1, judge.Change{Call: &judge.Ownership{ID: "c2", Owner: 4, Epoch: 2}})
	y.gap(drainedEnd, 30.1, 30.14)

	y.log(-1, trace.Event{Progress: &trace.Progress{Registered: 100, Talking: 3}})
	y.log(70, trace.Event{Progress: &trace.Progress{Sent: 10_000, Final: true}})
	return y
}

func (y *story) log(seconds float64, event trace.Event) {
	event.At = at(seconds)
	y.events = append(y.events, event)
}

func (y *story) change(seconds float64, change judge.Change) {
	change.At = at(seconds)
	y.observed.History = append(y.observed.History, change)
}

func (y *story) gap(end trace.EndID, from, to float64) {
	y.log(to, trace.Event{Gap: &trace.Gap{End: end, Call: trace.CallID(end / 10), From: at(from), To: at(to), Silence: at(to).Sub(at(from))}})
}

// addCall logs a call, and gives it a record unless it was refused.
func (y *story) addCall(call *trace.Call) {
	call.SIPCallID = fmt.Sprint("sip", call.ID)
	y.calls[call.ID] = call
	y.log(65, trace.Event{Call: call})
	record := records.Record{ID: ident.CallID(fmt.Sprint("c", call.ID)), SIPCallID: call.SIPCallID}
	if call.Answered != 0 {
		record.AnsweredAt, record.BillableMS = new(time.Unix(0, int64(call.Answered))), call.Ended.Sub(call.Answered).Milliseconds()
	}
	if !call.Refused {
		y.observed.Records = append(y.observed.Records, record)
	}
}

// talk adds a call from 1 s to 60 s between phones on two servers, of which the first owns it.
func (y *story) talk(id trace.CallID, servers ...byte) {
	y.addCall(&trace.Call{
		ID: id, Kind: trace.Internal, Started: at(0.5), Rang: at(0.6), Setup: 5 * time.Millisecond,
		Status: 200, StatusAt: at(1), Answered: at(1), Ended: at(60), Audio: true,
	})
	y.change(0.5, judge.Change{Call: &judge.Ownership{ID: ident.CallID(fmt.Sprint("c", id)), Owner: ident.Incarnation(servers[0]), Epoch: 1}})
	for i, server := range servers {
		end := &trace.End{
			ID: trace.EndID(id)*10 + trace.EndID(i), Call: id, Party: trace.Party{Trunk: -1, Transport: "udp", NAT: i == 0},
			Invited: at(0.5), Answered: at(1), Ended: at(60), Cause: trace.HungUp,
		}
		y.ends[end.ID] = end
		y.log(1, trace.Event{Path: &trace.Path{End: end.ID, Call: id, Signal: sip(server), Anchor: netip.AddrPortFrom(ip(server), 10000)}})
		y.log(60, trace.Event{End: end})
	}
}

func (y *story) refuse(seconds float64, status int) {
	y.addCall(&trace.Call{ID: 5, Kind: trace.Internal, Started: at(seconds), Status: status, StatusAt: at(seconds + 0.1), Refused: true})
}

// dropRinging adds a call through a server that rings and then fails.
func (y *story) dropRinging(seconds float64, server byte) {
	y.addCall(&trace.Call{ID: 5, Kind: trace.Internal, Server: sip(server), Started: at(seconds - 1), Rang: at(seconds - 0.9), Status: 500, StatusAt: at(seconds + 0.2)})
	y.calls[5].Refused = true
}

// bind gives phone 7 a binding for each of the devices.
func (y *story) bind(devices ...string) {
	y.observed.DoubleBindings = []judge.Bindings{{Phone: 7, Devices: devices}}
}

func (y *story) reboot(phone int) {
	y.log(40, trace.Event{PowerOff: &trace.Power{Phone: phone}})
}

func (y *story) judge() *judge.Report { return judge.Judge(y.scenario, &y.observed, y.events) }

// hangUp ends call 1, and bills it until another time.
func (y *story) hangUp(seconds, billedUntil float64) {
	y.calls[1].Ended, y.observed.Records[0].BillableMS = at(seconds), at(billedUntil).Sub(y.calls[1].Answered).Milliseconds()
}

// emitAfterRejoin has moves take 2 s, the lost server join again at 21 s, and its machine send from its old address.
func (y *story) emitAfterRejoin(protocol string, seconds float64) {
	y.scenario.Network.AddressMove = 2000
	y.change(21, judge.Change{Server: &judge.Server{Incarnation: 9, Name: "s1"}})
	y.observed.Emissions[0] = judge.Emission{Node: "s1", Source: ip(1), Protocol: protocol, From: at(seconds), To: at(seconds), Packets: 1}
}
