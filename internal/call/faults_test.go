package call_test

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/call"
	"stayline/internal/sip"
)

// fault is what befalls the owner of every call at one step.
type fault string

const (
	none          fault = ""
	crashUnsaved  fault = "crash before the save"
	crashSaved    fault = "crash after the save"
	crashSent     fault = "crash after the sends"
	crashTwice    fault = "crash of the heir too"
	crashFixed    fault = "crash with fixed addresses"
	handover      fault = "handover"
	holderCrash   fault = "crash of the holders"
	lostPackets   fault = "loss of what the step sends"
	lostMessage   fault = "loss of the step's message"
	doubleMessage fault = "the step's message twice"
)

var faults = []fault{crashUnsaved, crashSaved, crashSent, crashTwice, crashFixed, handover, holderCrash, lostPackets, lostMessage, doubleMessage}

func (w *world) strikes(kinds ...fault) bool {
	return w.steps == w.faultAt && slices.Contains(kinds, w.fault)
}

func (w *world) strike(struck fault) {
	switch struck {
	case crashSent:
		w.crash(gap)
	case crashTwice:
		w.crash(gap)
		w.after(gap+latency+latency/2, func() { w.crash(gap) })
	case crashFixed:
		server := w.view.Servers[1]
		server.Fenced, w.home = true, address(3)
		w.view.Servers[1] = server
		for _, e := range w.ends {
			if e.Flow.Local == address(1) { // As it does at its next refresh, or over its second flow.
				if e.Flow.Local = w.home; e.Flow.Transport != sip.UDP {
					e.flows = []sip.Flow{e.Flow}
				}
			}
		}
		w.crash(gap)
	case handover:
		w.handOver()
	case holderCrash:
		w.move(address(1).Addr())
		w.move(address(2).Addr())
	}
}

func (w *world) move(ip netip.Addr) {
	moved := w.view.Addresses[ip]
	moved.Epoch++
	w.view.Addresses[ip] = moved
	for _, h := range w.calls() {
		w.feed(h, call.Moved{IP: ip})
	}
}

// crash forgets all that was not saved, and has the calls adopted after the outage.
func (w *world) crash(outage time.Duration) {
	w.note("CRASH")
	lastAlive := w.now
	clear(w.hosted)
	clear(w.turns)
	w.down, w.crashed = true, w.now
	w.after(outage, func() {
		w.down = false
		w.adopt(call.Adopted{Local: w.local, LastAlive: lastAlive})
	})
}

func (w *world) handOver() {
	w.note("HANDOVER")
	for _, h := range w.calls() {
		if _, saved := w.stored[h.id]; saved { // The host waits for a call to be admitted.
			w.save(h, call.Effects{})
		}
	}
	w.adopt(call.Adopted{Planned: true, LastAlive: w.now})
}

func (w *world) adopt(event call.Adopted) {
	ids := slices.Sorted(maps.Keys(w.stored))
	for _, id := range ids {
		s := w.stored[id]
		s.epoch++
		w.stored[id] = s
		machine, err := call.Decode(s.value)
		if err != nil {
			w.failf("%v", err)
		}
		w.host(id, machine).anchors = machine.Anchors()
	}
	for _, id := range ids {
		if h := w.hosted[id]; h != nil {
			event.Epoch = w.stored[id].epoch
			w.feed(h, event)
		}
	}
}
