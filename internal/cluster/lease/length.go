package lease

import (
	"cmp"
	"time"

	"stayline/internal/base/clock"
)

const (
	// A slow renewal keeps the lease at about 2.5 times its wait for up to stretchFor, so that a server which is getting
	// slow, perhaps under the load of a takeover, is not the next to be taken over.
	stretchFor = 5 * time.Second
	// It keeps room for four times its lateness, but no more than Cautious, for up to rememberFor: a machine that
	// has stalled once does so again, and for longer.
	rememberFor = 10 * time.Minute
	// The first stall that all machines share counts for up to sharedFor, since a host that has stalled is likeliest to do so
	// again at once, and less evenly.
	sharedFor = 30 * time.Second
	// Each server of the cluster adds perServer to the shortest lease, which bounds the renewals that a grantor gets.
	perServer = 300 * time.Microsecond
	// It adds perStalledServer while stalls are common, since renewals go ahead of the work that is late.
	perStalledServer = 1500 * time.Microsecond
)

// length chooses the lease to ask for, from the waits for recent renewals.
type length struct {
	configured    time.Duration
	servers       int
	slack         time.Duration // See HolderCore.Slack.
	began         clock.Boot
	usual         time.Duration // A moving mean of the waits.
	recent, older peak
	lone          peak // What slow renewals call for that have not come again. See leeway.go.
	slow          slowRun
	firstShared   peak
	stall         stall
	sharedAt      clock.Boot // Of the last stall that was shared; zero for never.
	// roundTrip is the shortest recent one to a majority, and nearness by how much that falls short of Cautious.
	roundTrip time.Duration
	nearness  peak
}

// stall is a slow renewal with those just after it, until it is known for how long to remember them.
type stall struct {
	lease time.Duration // What it calls for; 0 if there is none.
	until clock.Boot
	// shared says that the server and the grantors stood still together. If they do so again, the grantors wait for Cautious
	// whatever the lease, and no audio could flow anyway. So one such stall alone does not slow every takeover for minutes.
	shared bool
}

// serve gives the number of servers. The first call starts the time in which nothing is known of the delays.
func (l *length) serve(now clock.Boot, servers int) {
	if l.servers = servers; l.began == 0 {
		l.began = now
	}
}

// base is the shortest lease to ask for. It sets the pace of renewals, which so follows the round trip.
func (l *length) base() time.Duration {
	each := perServer
	if l.slack >= MaxSlack { // Short leases would take a third of what time the machines have.
		each = Cautious
	} else if l.slack > 0 {
		each = perStalledServer
	}
	return max(l.configured, min(time.Duration(l.servers)*each, Cautious), l.roundTrip)
}

// interval is the time between renewals that are all granted. Each costs every grantor a wake-up, so a short lease
// has only four, and makes up for that by repeating one that is lost.
func (l *length) interval() time.Duration {
	return min(l.base()/4, max(l.base(), Cautious)/10)
}

// wanted is how long the server should be able to stay silent.
func (l *length) wanted(now clock.Boot) time.Duration {
	return max(l.granted(now), l.lone.at(now, stretchFor))
}

// granted is the part of that in which it may also act.
func (l *length) granted(now clock.Boot) time.Duration {
	l.settle(now)
	lease := max(l.base(), l.stall.lease, l.recent.at(now, stretchFor), l.firstShared.at(now, sharedFor), l.older.at(now, rememberFor))
	if now.Sub(l.began) < stretchFor {
		return max(lease, Cautious)
	}
	return lease
}

// answered takes the time from sending a renewal until a majority had granted it.
func (l *length) answered(now clock.Boot, took time.Duration) {
	l.nearness.note(now, stretchFor, Cautious-took)
	l.roundTrip = (Cautious - l.nearness.at(now, stretchFor)).Truncate(Min)
}

// waited takes the time from sending one renewal that a majority granted until the next was granted.
func (l *length) waited(now clock.Boot, wait time.Duration) {
	// The round trip itself hardly varies, so it counts only twice.
	stretched := min(l.step(wait*5/2-l.interval()-l.roundTrip/2), Longest(l.configured))
	if most := onceStretched(l.configured); stretched > most && !l.slow.again(now, wait) {
		l.lone.note(now, stretchFor, stretched)
		stretched = most
	}
	l.recent.note(now, stretchFor, stretched)
	// A longer wait was an outage, which no short lease would have bridged.
	if wait < Cautious {
		l.usual = cmp.Or(l.usual, wait)
		l.noteStall(now, min(l.step(l.usual+4*(wait-l.usual)), Cautious))
		l.usual += (wait - l.usual) / 16
	}
}

func (l *length) noteStall(now clock.Boot, lease time.Duration) {
	switch l.settle(now); {
	case lease <= l.base() && l.slack > 0: // The base is raised only for as long as the slack lasts.
	case lease <= l.base():
		l.remember(now, lease)
	case lease > l.stall.lease:
		l.stall.lease, l.stall.until = lease, now.Add(Cautious)
	}
}

// shared says that the stall in hand, if any, was the grantors' too.
func (l *length) shared() { l.stall.shared = l.stall.lease != 0 }

func (l *length) settle(now clock.Boot) {
	s := l.stall
	if s.lease == 0 || now < s.until {
		return
	}
	if s.shared && (l.sharedAt == 0 || now.Sub(l.sharedAt) > rememberFor) {
		l.firstShared.note(now, sharedFor, s.lease)
	} else {
		l.remember(now, s.lease)
	}
	if l.stall = (stall{}); s.shared {
		l.sharedAt = now
	}
}

func (l *length) remember(now clock.Boot, lease time.Duration) {
	l.older.note(now, rememberFor, min(l.step(lease), Cautious))
}

// step rounds up to one of a few lengths, since every change is logged.
func (l *length) step(wanted time.Duration) time.Duration {
	lease := l.base()
	for lease < min(wanted, Max) {
		lease += (lease / 5).Truncate(time.Millisecond)
	}
	return lease
}

// peak is the greatest value of the last half span for certain, and of none before the last span.
type peak struct {
	period            clock.Boot // The number of the half span that latest belongs to.
	latest, preceding time.Duration
}

func (p *peak) at(now clock.Boot, span time.Duration) time.Duration {
	switch period := now / clock.Boot(span/2); period {
	case p.period:
	case p.period + 1:
		*p = peak{period: period, preceding: p.latest}
	default:
		*p = peak{period: period}
	}
	return max(p.latest, p.preceding)
}

func (p *peak) note(now clock.Boot, span, value time.Duration) {
	p.at(now, span)
	p.latest = max(p.latest, value)
}
