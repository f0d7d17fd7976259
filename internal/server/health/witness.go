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
)

// Witness finds, from its anchors' reports, the times in which an address of a suspended server may have been cut off
// from the ends. The server can send no probe then. So a stop of the audio is put down to a cut if it comes as the
// suspension begins, together with another, or when the router may have given the address up; unless other audio goes on.
type Witness struct {
	outages   *Outages
	ask       func(anchor netip.AddrPort)
	addresses map[netip.Addr]*heardAddress
}

type heardAddress struct {
	talkers   []netip.AddrPort        // The last to have reported audio.
	stopped   map[netip.AddrPort]bool // In the suspension.
	stoppedAt time.Time               // The last packet of the last of those.
	cutAt     time.Time               // Zero unless a cut is suspected.
	lastCut   call.Outage             // Until audio was reported again.
}

// NewWitness takes the way to have an anchor report at once.
func NewWitness(outages *Outages, ask func(anchor netip.AddrPort)) *Witness {
	return &Witness{outages: outages, ask: ask, addresses: map[netip.Addr]*heardAddress{}}
}

// Since takes each report, and returns the end of the last such time to have begun by its last packet.
func (w *Witness) Since(r *media.Report) time.Time {
	a, last := w.addresses[r.Anchor.Addr()], r.At.Add(-r.Quiet)
	if a == nil {
		a = &heardAddress{stopped: map[netip.AddrPort]bool{}}
		w.addresses[r.Anchor.Addr()] = a
	}
	if r.Flowing() || r.Heard && !a.stopped[r.Anchor] {
		a.noteAudio(r, last)
	}
	fresh := r.Heard && !r.Flowing() && r.Quiet < 2*media.StopNoticed && !a.stopped[r.Anchor] // Later reports only repeat a stop.
	if fresh && w.outages.Suspended() {
		w.noteStop(a, r.Anchor, last)
	}
	if a.cutAt.IsZero() && !w.outages.Suspended() {
		clear(a.stopped)
	}
	switch listened := last.Add(media.StoppedAfter); {
	case txn.Due(a.cutAt, listened):
		return r.At
	case txn.Due(a.lastCut.From, listened):
		return a.lastCut.To
	}
	return time.Time{}
}

func (w *Witness) noteStop(a *heardAddress, anchor netip.AddrPort, last time.Time) {
	o := w.outages
	into, mode := last.Sub(o.SuspendedAt()), o.View.Servers[o.Self].Mode
	givenUp := into >= arpGivenUp && (mode == config.ModeARP || mode == config.ModeHook)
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
