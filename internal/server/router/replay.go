package router

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	// ReplayTime outlasts the longest that an owner can be useless before it is fenced.
	ReplayTime = 5 * time.Second
	maxReplays = 1 << 15
	// DetourAfter is how long a request may have no answer before it is also sent by way of another server.
	DetourAfter = 500 * time.Millisecond
	// earlyCopies lies between the 1.5 s after which a request's third copy follows its first, and the 2 s that follow that.
	earlyCopies = 1750 * time.Millisecond
	// fenceTime is how long past its lease a lost server may take to be fenced.
	// Between sites, the longer lease, an election and the write add fenceTrips.
	fenceTime, fenceTrips = 500 * time.Millisecond, 8
)

// replaying keeps the ends' messages, each with its first arrival, for as long as they may not have reached an
// owner. An end on TCP never repeats a message, and one on UDP would wait, and so be billed for longer. A message
// that did arrive comes again as a retransmission, which every call expects.
type replaying struct {
	kept []kept // Oldest first. When it is full, the oldest go.
	// overdue are older still: requests from connections that have had no answer. Their senders wait for txn.Timeout.
	overdue []kept
	// copies has what came in the present suspension, by its digest.
	copies map[[sha256.Size]byte]*firstCopy
	// unproved are the strangers' among those.
	unproved shares
	// reports has the last of each anchor from the present suspension, in which none can be sent.
	reports map[netip.AddrPort]media.Report
	// dueAt is when Detour should next be called. If that is long past, the server has stood still.
	dueAt time.Time
	// soleAt is when the server last passed on a message of which no other server has a copy.
	soleAt time.Time
}

// firstCopy is the first that a suspended server has had of a message. The ends may have been cut off from it as well,
// which it cannot find out by asking. But only the earliest copies of a request follow one another closely.
type firstCopy struct {
	*peer.SIP
	direct    bool // It came from the end, as its copies would.
	followers int  // The copies that came within earlyCopies.
}

// late reports whether it is a BYE whose earlier copies must have been lost.
func (c *firstCopy) late(now time.Time) bool {
	return isBye(c.SIP) && c.Flow.Transport == sip.UDP && c.direct && c.followers == 0 && now.Sub(c.At) > earlyCopies
}

type kept struct {
	message   peer.ToOwner
	to        ident.Incarnation // Where it was passed; 0 if it has still to be.
	at, until time.Time
	sole      bool // No other server has a copy.
	checked   bool // Detour has seen it.
}

func (r *Router) keepForReplay(message peer.ToOwner, to ident.Incarnation) {
	if r.Outages.Suspended() {
		if to = 0; !r.noteCopy(message) {
			return
		}
	}
	sole := message.Hops == 0
	if sole {
		r.soleAt = r.Now()
	}
	message.Hops = 0
	k := kept{message, to, r.Now(), r.Now().Add(ReplayTime), sole, false}
	r.kept = append(r.kept, k)
	if r.forgetKept(); r.View.Blocked(r.Self, to) && r.unanswered(k) {
		r.detour(k)
	}
}

// noteCopy takes a message that comes in a suspension, and reports whether to keep it. Beside each first copy those are a
// BYE's second and third, by which its call may date the first.
func (r *Router) noteCopy(message peer.ToOwner) (keep bool) {
	digest := sha256.Sum256(message.SIP.Text())
	switch first := r.copies[digest]; {
	case first != nil && message.SIP.At.Before(first.At): // It has waited for its call's owner to be found.
		first.At, first.Late, first.Calm, first.After = message.SIP.At, message.SIP.Late, message.SIP.Calm, message.SIP.After
		first.direct = first.direct && first.At.After(r.Outages.SuspendedAt())
		return false
	case first != nil && first.followers < 2 && message.SIP.At.After(first.At):
		if message.SIP.At.Sub(first.At) >= earlyCopies {
			return false
		}
		first.followers++
		return isBye(first.SIP)
	case first != nil || len(r.copies) >= maxReplays || r.Stranger(message) && !r.unproved.enter(message.SIP.Flow):
		return false
	case r.copies == nil:
		r.copies = map[[sha256.Size]byte]*firstCopy{}
	}
	r.copies[digest] = &firstCopy{SIP: message.SIP, direct: message.Hops == 0 && message.SIP.At.After(r.Outages.SuspendedAt())}
	return true
}

func (r *Router) keepReport(report media.Report) {
	if r.reports == nil {
		r.reports = map[netip.AddrPort]media.Report{}
	}
	r.reports[report.Anchor] = report
}

// Settled reports whether the server could stop without losing an end's message: each has found its owner, and that
// would have been fenced by now if it had been dead.
func (r *Router) Settled() bool {
	for _, l := range r.lookups {
		if slices.ContainsFunc(l.waiting, func(m peer.ToOwner) bool { return m.SIP != nil && m.Hops == 0 }) {
			return false
		}
	}
	r.forgetKept()
	return r.Now().Sub(r.soleAt) > r.Allow(r.Lease+fenceTime, fenceTrips) && !slices.ContainsFunc(r.kept, r.unanswered)
}

// unanswered reports whether a message is an answer or a request within a dialog, whose only copy is here, and which its owner
// may not have. The end may repeat it, but only the first copy dates an answer or a hang-up.
func (r *Router) unanswered(k kept) bool {
	received := k.message.SIP
	var matters bool
	switch m := received.Message.(type) {
	case *sipgo.Request:
		matters = !m.IsAck() && received.Caller == nil && (received.Flow.Transport.Reliable() || m.Method == sipgo.BYE)
	case *sipgo.Response:
		matters = isAnswer(received)
	}
	return k.sole && matters && !r.Routes.heardSince(k.message.Call, k.at)
}

// Detour must be called every DetourAfter. The link to an owner may be blocked, and this server may be replaced for
// that, so a request that has had no answer is also given to a third server.
func (r *Router) Detour() {
	r.forgetKept()
	clear(r.floods)
	r.dueAt = r.Now().Add(DetourAfter)
	var stuck []kept
	for i := len(r.kept) - 1; i >= 0 && !r.kept[i].checked; i-- {
		if k := &r.kept[i]; r.Now().Sub(k.at) >= DetourAfter {
			if k.checked = true; k.to != 0 && r.unanswered(*k) {
				stuck = append(stuck, *k)
			}
		}
	}
	for _, k := range slices.Backward(stuck) {
		r.detour(k)
	}
}

// NoteView does not leave requests to Detour once their link is known to be blocked. One of its ends is about to be replaced.
func (r *Router) NoteView(before *cluster.View) {
	for _, server := range r.View.SortedServers() {
		if to := server.Incarnation; r.View.Blocked(r.Self, to) && !before.Blocked(r.Self, to) {
			for _, k := range slices.Clone(r.kept) {
				if k.to == to && !k.checked && r.unanswered(k) {
					r.detour(k)
				}
			}
		}
	}
}

func (r *Router) detour(k kept) {
	if others := r.View.Thirds(r.Self, k.to); len(others) > 0 {
		k.message, _ = r.arrivals.first(k.message) // The first copy's own detour may have failed.
		k.message.Hops = 1
		r.Tell(others[r.Rand.IntN(len(others))].Incarnation, k.message)
	}
}

// forgetKept lets nothing age in a suspension, or while the server stands still.
func (r *Router) forgetKept() {
	if still := r.Now().Sub(r.dueAt); !r.dueAt.IsZero() && still > DetourAfter {
		for i := range r.kept {
			r.kept[i].until = r.kept[i].until.Add(still)
		}
		r.dueAt = r.Now()
	}
	now := cmp.Or(r.Outages.SuspendedAt(), r.Now())
	for len(r.kept) > 0 && (len(r.kept) > maxReplays || r.kept[0].to != 0 && r.kept[0].until.Before(now)) {
		if k := r.kept[0]; k.to != 0 && k.message.SIP.Flow.Transport.Reliable() && r.unanswered(k) {
			r.overdue = append(r.overdue, k)
		}
		r.kept[0] = kept{}
		r.kept = r.kept[1:]
	}
	for len(r.overdue) > 0 && (len(r.overdue) > maxReplays || now.Sub(r.overdue[0].at) > txn.Timeout) {
		r.overdue[0] = kept{}
		r.overdue = r.overdue[1:]
	}
}

// Suspend says that nothing has left the server since the given time, and perhaps for a lease before that.
func (r *Router) Suspend(at time.Time) {
	r.takeBack(func(k kept) bool { return k.at.After(at.Add(-r.Lease)) })
}

// Resume passes on what waited through an outage. It keeps the rest for that much longer, since a link that broke
// before the outage is found out only afterwards.
func (r *Router) Resume(since time.Time) {
	for _, first := range r.copies {
		if first.late(r.Now()) {
			first.Late, first.Calm, first.After = true, 0, call.Outage{From: txn.Earliest(first.After.From, since), To: first.At}
		}
	}
	r.copies, r.unproved = nil, shares{}
	for i := range r.kept {
		r.kept[i].until = r.kept[i].until.Add(r.Now().Sub(since))
	}
	r.replay()
	reports := r.reports
	r.reports = nil
	for _, anchor := range slices.SortedFunc(maps.Keys(reports), netip.AddrPort.Compare) {
		r.Report(reports[anchor])
	}
}

// Gap says that recent messages to a server may not have arrived.
func (r *Router) Gap(to ident.Incarnation) {
	r.takeBack(func(k kept) bool { return k.to == to })
	r.replay()
}

func (r *Router) takeBack(lost func(kept) bool) {
	r.forgetKept()
	var again []kept
	r.overdue = slices.DeleteFunc(r.overdue, func(k kept) bool {
		if lost(k) && r.unanswered(k) {
			again = append(again, k)
		}
		return lost(k)
	})
	r.kept = slices.Insert(r.kept, 0, again...)
	for i, k := range r.kept {
		if lost(k) {
			r.kept[i].to, r.kept[i].message.Heard = 0, k.message.Heard || k.to != 0 && r.Routes.heardSince(k.message.Call, k.at)
		}
	}
}

// replay passes what waits to whoever owns its call now, unless the server is suspended. That includes a request which
// its sender has given up, since the call must know its age in order to refuse its later copies.
func (r *Router) replay() {
	if r.Outages.Suspended() {
		return
	}
	var waiting []peer.ToOwner
	r.kept = slices.DeleteFunc(r.kept, func(k kept) bool {
		if k.to == 0 {
			waiting = append(waiting, k.message)
		}
		return k.to == 0
	})
	for _, message := range waiting {
		r.Route(message)
	}
}
