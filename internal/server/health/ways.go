package health

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

const (
	// A way is watched by the last wayWitnesses phones that answered on it, out of a sample of waySample of the server's.
	wayWitnesses, waySample = 16, 256
	// A way is lost after lostRounds of probes without an answer. After goneRounds its phones are taken to have gone.
	lostRounds, goneRounds = 10, 100
	wayCallID              = "reach-way-"
)

// ways judges the way from each address to its own phones. An answer from a carrier, or at another address, says
// nothing of that: it may have come through another router, or in the other family.
type ways struct {
	of        map[netip.Addr]*way
	sampledAt time.Time
	probes    uint64
}

// way is what is known in one tenure.
type way struct {
	epoch ident.Epoch
	// vouched is how many phones answered the last holder, until one answers here. The sample stands in for witnesses
	// meanwhile, so that an address which comes to a server that is cut off leaves again.
	vouched int
	// presumed says that the last holder was lost, and so could vouch for none. Phones on UDP are then taken to have answered it.
	presumed bool
	// phones are a sample of those that are registered on the address, and witnesses have answered. Both are asked in turn.
	phones, witnesses []sip.Flow
	turn              int
	// silent are the witnesses that have been asked, in so many rounds since silentSince, with no answer from any phone.
	silent      []sip.Flow
	rounds      int
	silentSince time.Time
	restsUntil  time.Time
}

// probeWays is a part of each round. It sends nothing while the server's other probes bring answers from an address's phones.
func (r *Reach) probeWays() {
	every := sampleEvery
	if r.followTenures() {
		every = resampleEvery
	}
	if r.Now().Sub(r.ways.sampledAt) >= every {
		r.ways.sampledAt = r.Now()
		r.SamplePhones(waySample, func(flows []sip.Flow) { r.Loop.Post(func() { r.notePhones(flows) }) })
	}
	for _, ip := range slices.SortedFunc(maps.Keys(r.ways.of), netip.Addr.Compare) {
		switch w := r.ways.of[ip]; {
		case !r.arrived(ip, arrivalTime) || r.Outages.Suspended() || r.Outages.catchingUp():
			w.silent, w.rounds = nil, 0
		case w.rounds >= goneRounds:
			w.forgetSilent()
		case !r.Now().Before(w.restsUntil):
			r.probeWay(w)
		}
	}
}

// followTenures keeps a way for each address that is served here, and reports whether a new one still lacks its phones.
func (r *Reach) followTenures() (lacks bool) {
	maps.DeleteFunc(r.ways.of, func(ip netip.Addr, w *way) bool { return !r.sendsFrom(ip) || r.View.Addresses[ip].Epoch != w.epoch })
	for ip, address := range r.View.Addresses {
		if r.ways.of[ip] == nil && r.sendsFrom(ip) {
			r.ways.of[ip] = &way{epoch: address.Epoch, restsUntil: r.Now().Add(arrivalTime)}
			if w := r.ways.of[ip]; address.Planned {
				w.vouched = address.Handover.Answering
			} else if w.presumed = address.Epoch > 1 && r.Entry.ProbesWork && !r.Outages.Unsettled(); w.presumed { // NATs forget in an outage.
				w.vouched = wayWitnesses
			}
		}
		w := r.ways.of[ip]
		lacks = lacks || w != nil && w.vouched > 0 && len(w.phones) == 0 && r.Now().Before(w.restsUntil)
	}
	return lacks
}

// probeWay follows a silence up in every round. It then asks other phones too, since the witnesses may share an office.
func (r *Reach) probeWay(w *way) {
	others := 1
	if w.rounds >= doubtProbes && w.rounds < 2*lostRounds { // That covers the whole sample.
		others = wayWitnesses
	}
	for range min(others, len(w.phones)) {
		if w.turn++; !slices.Contains(w.witnesses, w.phones[w.turn%len(w.phones)]) {
			r.askOnWay(w.phones[w.turn%len(w.phones)])
		}
	}
	if len(w.witnesses) == 0 {
		w.restsUntil = r.Now().Add(sampleEvery)
		return
	}
	witness := w.witnesses[0]
	w.witnesses = append(slices.Delete(w.witnesses, 0, 1), witness)
	if !slices.Contains(w.silent, witness) {
		w.silent = append(w.silent, witness)
	}
	switch w.rounds++; {
	case w.rounds == 1:
		w.silentSince = r.Now()
	case w.rounds == doubtProbes: // They may have unregistered, or come back on other flows.
		r.ways.sampledAt = time.Time{}
	case w.rounds == lostRounds && len(w.silent) == 1: // One phone shows nothing.
		w.forgetSilent()
	case w.rounds == lostRounds:
		r.Landmarks.await(r.Now(), func(host netip.Addr) bool {
			return slices.ContainsFunc(w.phones, func(phone sip.Flow) bool { return phone.Remote.Addr() == host })
		})
	}
	r.askOnWay(witness)
}

func (r *Reach) askOnWay(flow sip.Flow) {
	r.ways.probes++
	probe := target{flow: flow, callID: fmt.Sprintf("%s%x-%x", wayCallID, uint64(r.Self), r.ways.probes), cseq: 1}
	r.SendSIP(sip.Packet{Flow: flow, Data: probe.options(r.View)})
}

// notePhones takes a sample. One that is short has all the phones of the addresses whose registrations have been loaded.
func (r *Reach) notePhones(flows []sip.Flow) {
	for _, w := range r.ways.of {
		w.phones = nil
	}
	for _, flow := range flows {
		if w := r.ways.of[flow.Local.Addr()]; w != nil {
			w.phones = append(w.phones, flow)
		}
	}
	for ip, w := range r.ways.of {
		if w.vouched > 0 && len(w.witnesses) == 0 {
			able := slices.DeleteFunc(slices.Clone(w.phones), func(f sip.Flow) bool { return w.presumed && f.Transport != sip.UDP })
			w.witnesses = able[:min(len(able), wayWitnesses)]
		}
		if len(flows) < waySample && r.sendsFrom(ip) && r.Now().Sub(r.Addresses.InheritedAt(ip)) > arrivalTime {
			left := func(f sip.Flow) bool { return !slices.Contains(w.phones, f) }
			if w.witnesses, w.silent = slices.DeleteFunc(w.witnesses, left), slices.DeleteFunc(w.silent, left); len(w.silent) == 0 {
				w.rounds = 0
			}
		}
	}
}

// AnsweredOnWay sees each message from an end, and takes it if probeWay had asked for it. A late answer counts too,
// since phones that are short of CPU answer late.
func (r *Reach) AnsweredOnWay(message sipgo.Message, flow sip.Flow) bool {
	response, is := message.(*sipgo.Response)
	if !is || response.CSeq().MethodName != sipgo.OPTIONS {
		if w := r.ways.of[flow.Local.Addr()]; is && w != nil && w.presumed && w.vouched > 0 && flow.Transport == sip.UDP && slices.Contains(w.phones, flow) {
			w.witnesses = nil // The way works, and its phones may ignore probes.
			w.forgetSilent()
		}
		return false
	}
	ours := strings.HasPrefix(response.CallID().Value(), wayCallID)
	if w := r.ways.of[flow.Local.Addr()]; w != nil && (ours || slices.Contains(w.witnesses, flow) || slices.Contains(w.phones, flow)) {
		if w.rounds >= doubtProbes { // The way works, so those that have had their time to answer have gone.
			w.forgetSilent()
		}
		if w.vouched > 0 {
			w.vouched, w.witnesses = 0, nil
		}
		w.silent, w.rounds, w.restsUntil = nil, 0, r.Now().Add(probeRest+ProbeEvery)
		if len(w.witnesses) < wayWitnesses && !slices.Contains(w.witnesses, flow) {
			w.witnesses = append(w.witnesses, flow)
		}
	}
	return ours
}

func (w *way) forgetSilent() {
	w.witnesses = slices.DeleteFunc(w.witnesses, func(f sip.Flow) bool { return slices.Contains(w.silent, f) })
	w.silent, w.rounds, w.vouched = nil, 0, 0
}

// atMostVouched limits a count of witnesses, some of which may only be standing in.
func (w *way) atMostVouched(n int) int { return min(n, cmp.Or(w.vouched, n)) }

// AnsweringPhones returns how many phones of an address are known to answer, for its next holder.
func (r *Reach) AnsweringPhones(ip netip.Addr) int {
	if w := r.ways.of[ip]; w != nil && w.rounds < doubtProbes {
		return w.atMostVouched(len(w.witnesses))
	}
	return 0
}

// LostPhones returns how many phones of an address have stopped answering, if none of its phones answers while other
// ends of the server do. It is otherwise 0. A server that no end answers asks to be replaced as a whole.
func (r *Reach) LostPhones(ip netip.Addr) int {
	if w := r.ways.of[ip]; w != nil && w.rounds >= lostRounds && r.tested && r.touchedAt.Sub(w.silentSince) > ProbeEvery {
		return w.atMostVouched(len(w.silent))
	}
	return 0
}
