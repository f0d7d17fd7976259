package health

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/call"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// together is how close the last packets of ends are that one cut has silenced.
	together = 100 * time.Millisecond
	// A cut that also takes the server's lease has suspended it within cutSuspends.
	cutSuspends = 700 * time.Millisecond
	// A suspended server answers no ARP. A router gives an address up no sooner than arpGivenUp after its first request.
	arpGivenUp = 2500 * time.Millisecond
	// A cut of less than briefCut changes no bill by more than it may be off.
	briefCut = time.Second
	// keptTalkers anchors of each address are asked whether their audio goes on.
	keptTalkers = 4
	// hostsKept after an outage, every call has found out whether its ends are still there.
	hostsKept = 10 * time.Minute
)

// Witness finds, from its anchors' reports, the times in which an address of a suspended server may have been cut off
// from the ends. The server can send no probe then. So a stop of the audio is put down to a cut if it comes as the
// suspension begins, together with another, or when the router may have given the address up; unless other audio goes on.
// Each router has its own ARP table, so in the last case only audio from the same host shows that there was no cut.
type Witness struct {
	outages   *Outages
	ask       func(anchor netip.AddrPort)
	addresses map[netip.Addr]*heardAddress
	// hosts has those whose audio has stopped when their router may have given the address up.
	hosts map[hostAt]*heardAddress
}

type hostAt struct{ host, address netip.Addr }

type heardAddress struct {
	talkers   []netip.AddrPort        // The last to have reported audio.
	stopped   map[netip.AddrPort]bool // In the suspension.
	stoppedAt time.Time               // The last packet of the last of those.
	cutAt     time.Time               // Zero unless a cut is suspected.
	lastCut   call.Outage             // Until audio was reported again.
}

// NewWitness takes the way to have an anchor report at once.
func NewWitness(outages *Outages, ask func(anchor netip.AddrPort)) *Witness {
	return &Witness{outages: outages, ask: ask, addresses: map[netip.Addr]*heardAddress{}, hosts: map[hostAt]*heardAddress{}}
}

// Since takes each report, and returns the end of the last such time to have begun by its last packet.
func (w *Witness) Since(r *media.Report) time.Time { return txn.Latest(w.forAddress(r), w.forHost(r)) }

func (w *Witness) forHost(r *media.Report) time.Time {
	o, key, last := w.outages, hostAt{r.Learnt.Source.Addr(), r.Anchor.Addr()}, r.At.Add(-r.Quiet)
	if len(w.hosts) > 0 && !o.Suspended() && r.At.Sub(o.backAt) > hostsKept {
		clear(w.hosts)
	}
	h := w.hosts[key]
	if o.Suspended() && justStopped(r) && w.mayBeGivenUp(last) && (h == nil || !h.stopped[r.Anchor]) {
		if h == nil {
			h = &heardAddress{stopped: map[netip.AddrPort]bool{}}
			w.hosts[key] = h
		}
		h.noteAudio(r, last)
		h.stopped[r.Anchor], h.cutAt = true, txn.Earliest(h.cutAt, last)
	}
	if h == nil {
		return time.Time{}
	}
	if found := o.backAt.Add(briefCut); !h.cutAt.IsZero() && !o.Suspended() && r.At.After(found) { // A router asks again each second.
		h.lastCut, h.cutAt = call.Outage{From: h.cutAt, To: found}, time.Time{}
	}
	if r.Flowing() {
		h.noteAudio(r, last)
	}
	return h.listeningSince(r, last)
}

// justStopped is false for later reports, which only repeat a stop.
func justStopped(r *media.Report) bool {
	return r.Heard && !r.Flowing() && r.Quiet < 2*media.StopNoticed
}

func (w *Witness) mayBeGivenUp(at time.Time) bool {
	o := w.outages
	mode := o.View.Servers[o.Self].Mode
	return at.Sub(o.SuspendedAt()) >= arpGivenUp && (mode == config.ModeARP || mode == config.ModeHook)
}

func (w *Witness) forAddress(r *media.Report) time.Time {
	a, last := w.addresses[r.Anchor.Addr()], r.At.Add(-r.Quiet)
	if a == nil {
		a = &heardAddress{stopped: map[netip.AddrPort]bool{}}
		w.addresses[r.Anchor.Addr()] = a
	}
	if r.Flowing() || r.Heard && !a.stopped[r.Anchor] {
		a.noteAudio(r, last)
	}
	if justStopped(r) && !a.stopped[r.Anchor] && w.outages.Suspended() {
		w.noteStop(a, r.Anchor, last)
	}
	if a.cutAt.IsZero() && !w.outages.Suspended() {
		clear(a.stopped)
	}
	return a.listeningSince(r, last)
}

func (a *heardAddress) listeningSince(r *media.Report, last time.Time) time.Time {
	switch listened := last.Add(media.StoppedAfter); {
	case txn.Due(a.cutAt, listened):
		return r.At
	case txn.Due(a.lastCut.From, listened):
		return a.lastCut.To
	}
	return time.Time{}
}

func (w *Witness) noteStop(a *heardAddress, anchor netip.AddrPort, last time.Time) {
	into, givenUp := last.Sub(w.outages.SuspendedAt()), w.mayBeGivenUp(last)
	suspect := a.cutAt.IsZero() && into >= -cutSuspends && (into <= 0 || givenUp || last.Sub(a.stoppedAt).Abs() < together)
	if a.stopped[anchor], a.stoppedAt = true, last; suspect {
		a.cutAt = last
		for _, talker := range slices.Clone(a.talkers) {
			w.ask(talker)
		}
	}
}

func (a *heardAddress) noteAudio(r *media.Report, last time.Time) {
	if a.talkers = slices.DeleteFunc(a.talkers, func(talker netip.AddrPort) bool { return talker == r.Anchor }); r.Flowing() {
		a.talkers = append(slices.Delete(a.talkers, 0, max(0, len(a.talkers)+1-keptTalkers)), r.Anchor)
	}
	wentOn := !a.stopped[r.Anchor] && r.At.Add(-r.Began).Before(a.cutAt)
	if delete(a.stopped, r.Anchor); a.cutAt.IsZero() || last.Sub(a.cutAt) < media.StoppedAfter {
		return
	}
	if !wentOn && last.Sub(a.cutAt) >= briefCut {
		a.lastCut = call.Outage{From: a.cutAt, To: last}
	}
	a.cutAt = time.Time{}
}
