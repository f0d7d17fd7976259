package health

import (
	"net/netip"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// A draw that takes slowDraw may lose more than one copy of a message.
const slowDraw = 300 * time.Millisecond

// DrawsConfig is what a Draws needs.
type DrawsConfig struct {
	*part.Env
	// InheritedAt returns when a held address came from another holder, or zero.
	InheritedAt func(netip.Addr) time.Time
	Drawn       func(netip.Addr) bool
	// Tell tells this server's own calls.
	Tell func(call.Unreached)
}

// Draws is the account of when the network still delivered an inherited address to its last holder, as it does while a
// hook runs. That reads no SIP, so the ends on the address have an outage of which no fence or move tells.
type Draws struct {
	DrawsConfig
	draws map[netip.Addr]*draw
}

type draw struct {
	call.Outage      // From the hold until the address was last found not to have arrived.
	silent      bool // No giver passed its audio on.
	over        bool
}

func (d *draw) slow() bool { return d.To.Sub(d.From) >= slowDraw }

// NewDraws returns a Draws that knows of nothing until Check.
func NewDraws(cfg DrawsConfig) *Draws {
	return &Draws{DrawsConfig: cfg, draws: map[netip.Addr]*draw{}}
}

// Check must be called every ProbeEvery.
func (d *Draws) Check() {
	for _, address := range d.View.SortedAddresses() {
		ip, since := address.IP, d.InheritedAt(address.IP)
		if last := d.draws[ip]; last != nil && !last.From.Equal(since) {
			d.end(ip, last)
			delete(d.draws, ip)
		}
		if since.IsZero() || !d.View.Reachable(ip) {
			continue
		}
		if d.draws[ip] == nil {
			d.draws[ip] = &draw{Outage: call.Outage{From: since}}
		}
		if present := d.draws[ip]; present.over || d.Drawn(ip) {
			d.end(ip, present)
		} else {
			present.To, present.silent = d.Now(), present.silent || !d.View.Live(address.Giver)
		}
	}
}

// Before returns the draw in which earlier copies of a message may have been lost, if it arrived at the given time.
func (d *Draws) Before(flow sip.Flow, at time.Time) call.Outage {
	present := d.draws[flow.Local.Addr()]
	if present == nil {
		return call.Outage{}
	}
	if flow.Transport == sip.UDP { // An adopted connection begins with what its last holder had read.
		d.end(flow.Local.Addr(), present)
	}
	if !present.slow() || at.Sub(present.To) >= txn.T2+txn.T1 {
		return call.Outage{}
	}
	return present.Outage
}

// NoteReport takes each report of an anchor. Audio that no giver has passed on shows that its address has arrived, which
// may be long before its hook exits.
func (d *Draws) NoteReport(r *media.Report) {
	ip := r.Anchor.Addr()
	if present := d.draws[ip]; present != nil && r.Flowing() && present.From.Equal(d.InheritedAt(ip)) && !d.View.Live(d.View.Addresses[ip].Giver) {
		d.end(ip, present)
	}
}

// Until returns when an address was last found not to have arrived, or zero.
func (d *Draws) Until(ip netip.Addr) time.Time {
	if present := d.draws[ip]; present != nil {
		return present.To
	}
	return time.Time{}
}

// end tells every server's calls of a slow draw.
func (d *Draws) end(ip netip.Addr, ended *draw) {
	told := ended.over
	if ended.over = true; told || !ended.slow() {
		return
	}
	event := call.Unreached{IPs: []netip.Addr{ip}, Since: ended.From, Until: ended.To, Audio: call.AudioPassed}
	if ended.silent {
		event.Audio = call.AudioCut
	}
	tellOthers(d.Env, peer.Message{Undrawn: &event})
	d.Tell(event)
}

func tellOthers(env *part.Env, message peer.Message) {
	for _, server := range env.View.SortedServers() {
		if server.Incarnation != env.Self && !server.Fenced {
			env.SendPeer(server.Incarnation, message)
		}
	}
}
