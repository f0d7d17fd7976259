package health

import (
	"net/netip"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/liveness"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/sip/txn"
)

const (
	// A way to the ends that is lost for longer than lateCopies may outlast the time in which a BYE's copies count as late.
	lateCopies = 2500 * time.Millisecond
	// doubtLasts joins the doubts of a server that runs out of ends to ask, and then finds more.
	doubtLasts = 10 * time.Second
	// doubtBegins is how long a server whose ends stop answering may take to be in doubt.
	doubtBegins = probeRest + doubtProbes*ProbeEvery
)

// Absence is the account of when the ends could not reach this server: its own outages, and the times in which no probe
// was answered and nothing else came. When all servers lose the ends nobody is replaced, so calls learn of that only from here.
type Absence struct {
	*part.Env
	outages *Outages
	reach   *Reach
	// tell tells this server's own calls.
	tell func(call.Unreached)

	received  uint64
	heardAt   time.Time   // When a message last came from any end.
	doubt     call.Outage // From then until probes were last going unanswered; zero while they are not.
	unreached call.Outage // The last such time that was long, until the next message.
}

// NewAbsence returns the account of a server that has not been absent.
func NewAbsence(env *part.Env, outages *Outages, reach *Reach, tell func(call.Unreached)) *Absence {
	return &Absence{Env: env, outages: outages, reach: reach, tell: tell}
}

// Check must be called every ProbeEvery. Once an end is heard again, it tells every server's calls.
func (a *Absence) Check() {
	r, now := a.reach, a.Now()
	if received := r.Received(); received != a.received {
		a.received, a.heardAt = received, now
	}
	if r.tested && r.touchedAt.After(a.heardAt) {
		a.heardAt = r.touchedAt
	}
	switch ended := (call.Outage{From: a.doubt.From, To: a.heardAt}); {
	case a.doubt.From.IsZero():
	case now.Sub(a.doubt.To) > doubtLasts:
		a.doubt = call.Outage{}
	case ended.To.After(ended.From):
		if a.doubt = (call.Outage{}); ended.To.Sub(ended.From) > liveness.LongOutage {
			a.unreached = ended
		}
		if ended.To.Sub(ended.From) > lateCopies {
			a.announce(ended)
		}
	}
	// The silence of ends that have never answered begins no doubt, since they may ignore OPTIONS.
	if len(r.unanswered) >= doubtProbes && (r.tested || !a.doubt.From.IsZero()) {
		a.doubt = call.Outage{From: a.heardAt, To: now}
	}
}

func (a *Absence) announce(outage call.Outage) {
	var shorter []call.Unreached
	whole, all := call.Unreached{Since: outage.From, Until: outage.To}, true
	for _, address := range a.View.SortedAddresses() {
		switch own := shareOf(address, outage); {
		case address.Holder != a.Self:
		case own == outage:
			whole.IPs = append(whole.IPs, address.IP)
		default:
			if all = false; own.To.Sub(own.From) > lateCopies {
				shorter = append(shorter, call.Unreached{IPs: []netip.Addr{address.IP}, Since: own.From, Until: own.To})
			}
		}
	}
	if all { // The form that servers of every release understand.
		tellOthers(a.Env, peer.Message{Unreached: &outage})
		a.tell(whole)
		return
	}
	for _, event := range append(shorter, whole) {
		tellOthers(a.Env, peer.Message{Undrawn: &event})
		a.tell(event)
	}
}

// shareOf returns the part of a time without answers that concerns an address. One that was handed over in that time, by a
// server that went on reaching its ends, has no share in what came before.
func shareOf(address cluster.Address, silence call.Outage) call.Outage {
	handover := address.Handover
	if address.Planned && address.Refusals == 0 && handover.At.Sub(silence.From) > doubtBegins && handover.MissedUntil.Before(silence.From) {
		silence.From = txn.Earliest(handover.At, silence.To)
	}
	return silence
}

// Before returns the absence in which earlier copies of a message may have been lost, if it came to the address at the given time.
func (a *Absence) Before(ip netip.Addr, at time.Time) (absent call.Outage) {
	a.Check()
	absences := []call.Outage{{From: a.outages.awaySince, To: a.outages.backAt}}
	for _, silence := range []call.Outage{a.unreached, a.doubt} {
		if own := shareOf(a.View.Addresses[ip], silence); own.To.Sub(own.From) > liveness.LongOutage {
			absences = append(absences, own)
		}
	}
	for _, o := range absences {
		// What arrived well before an outage ended was taken by a kernel that was running.
		if since := at.Sub(o.To); since > -liveness.LongOutage && since < txn.T2+txn.T1 && o.From.Before(at) {
			if absent.From = txn.Earliest(absent.From, o.From); o.To.After(absent.To) {
				absent.To = o.To
			}
		}
	}
	return absent
}

// Until returns the end of the last absence, or of the last doubt whether there is one.
func (a *Absence) Until() time.Time {
	if a.Check(); a.outages.Suspended() {
		return a.Now()
	}
	return txn.Latest(a.outages.backAt, a.unreached.To, a.doubt.To, a.reach.DoubtedAt())
}

// ListeningSince returns since when the ends' audio has been reaching this server. An anchor goes on listening through an
// outage, unless its machine stands still or is cut off from the ends.
func (a *Absence) ListeningSince() time.Time {
	o := a.outages
	if !o.awakeAt.IsZero() && a.Now().Sub(o.awakeAt) > txn.T1 {
		return a.Now()
	}
	since := txn.Latest(o.beganAt, o.pausedAt)
	for _, silence := range []call.Outage{a.unreached, a.doubt} {
		// No probe leaves in an outage, so a silence that hardly outlasts one says nothing. Witness judges that time.
		if o.awaySince.Sub(silence.From) > doubtBegins || silence.To.Sub(o.backAt).Abs() >= briefCut {
			since = txn.Latest(since, silence.To)
		}
	}
	return since
}
