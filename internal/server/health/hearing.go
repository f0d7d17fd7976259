package health

import (
	"net/netip"
	"time"

	"stayline/internal/call"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// together is how close the last packets of ends are that one cut has silenced.
	together = 100 * time.Millisecond
	// A cut that also takes the server's lease has suspended it within cutSuspends.
	cutSuspends = 700 * time.Millisecond
	// A cut of less than briefCut changes no bill by more than it may be off.
	briefCut = time.Second
)

// Hearing finds, from its anchors' reports, the times in which a suspended server may have been cut off from the ends.
// It can send no probe then. So audio that stops as the suspension begins, or at two anchors together, is put down to
// a cut unless other audio has gone on.
type Hearing struct {
	outages *Outages

	stopped   map[netip.AddrPort]bool // In the suspension.
	stoppedAt time.Time               // The last packet of the last of those.
	cutAt     time.Time               // Zero unless a cut is suspected.
	lastCut   call.Outage             // Until audio was reported again.
}

// NewHearing returns that of a server which has not been suspended.
func NewHearing(outages *Outages) *Hearing {
	return &Hearing{outages: outages, stopped: map[netip.AddrPort]bool{}}
}

// Since takes each report, and returns the end of the last such time to have begun by its last packet.
func (h *Hearing) Since(r *media.Report) time.Time {
	last := r.At.Add(-r.Quiet)
	if r.Flowing() || r.Heard && !h.stopped[r.Anchor] {
		h.noteAudio(r, last)
	}
	if r.Heard && !r.Flowing() && r.Quiet < 2*media.StopNoticed { // Later reports only repeat it.
		h.noteStop(r.Anchor, last)
	}
	if h.cutAt.IsZero() && !h.outages.Suspended() {
		clear(h.stopped)
	}
	switch listened := last.Add(media.StoppedAfter); {
	case txn.Due(h.cutAt, listened):
		return r.At
	case txn.Due(h.lastCut.From, listened):
		return h.lastCut.To
	}
	return time.Time{}
}

func (h *Hearing) noteStop(anchor netip.AddrPort, last time.Time) {
	lead := h.outages.SuspendedAt().Sub(last)
	if !h.outages.Suspended() || lead > cutSuspends || h.stopped[anchor] {
		return
	}
	if h.cutAt.IsZero() && (lead >= 0 || last.Sub(h.stoppedAt).Abs() < together) {
		h.cutAt = last
	}
	h.stopped[anchor], h.stoppedAt = true, last
}

func (h *Hearing) noteAudio(r *media.Report, last time.Time) {
	wentOn := !h.stopped[r.Anchor] && r.At.Add(-r.Began).Before(h.cutAt)
	if delete(h.stopped, r.Anchor); h.cutAt.IsZero() || last.Sub(h.cutAt) < media.StoppedAfter {
		return
	}
	if !wentOn && last.Sub(h.cutAt) >= briefCut {
		h.lastCut = call.Outage{From: h.cutAt, To: last}
	}
	h.cutAt = time.Time{}
}
