package judge

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const statusForbidden = 403

// judgeProbes checks that the victims' idle phones rang.
func (j *judge) judgeProbes() {
	for _, f := range j.faults {
		for _, c := range j.calls {
			if c.Kind != trace.Probe || c.Tag != f.ID {
				continue
			}
			f.report.PhonesCalled++
			if c.Rang != 0 {
				f.report.PhonesRang++
			} else if !j.unlimited(c.Started, c.StatusAt) {
				phone := j.population.Phones[c.Phone]
				j.count(scenario.UnreachableRegistrations, "%v to phone %d (%s, NAT %t) at %v after %s: status %d",
					c, phoneIndex(c.Phone), phone.Transport, phone.NAT, c.Started, f.ID, c.Status)
			}
		}
		// A victim with only a few phones may well have had none idle.
		if _, limited := j.scenario.Pass[scenario.UnreachableRegistrations]; limited && f.Probed >= 20 && f.report.PhonesCalled == 0 {
			j.void("none of the %d phones of %s's victims was called", f.Probed, f.ID)
		}
	}
}

// judgeRegistrations checks the carriers' bindings, and that no phone was made to register for another server's fault.
func (j *judge) judgeRegistrations() {
	j.judgeBindings()
	refreshes := make([]int, int(j.scenario.Run))
	type flow struct {
		phone  int
		second bool
	}
	confirmed := map[flow]trace.Time{} // The start of each flow's last registration that succeeded.
	for _, event := range j.events {
		if b := event.TrunkBinding; b != nil && (b.Displaced != "" || len(b.Held) > 1 || b.Status == statusForbidden) {
			j.count(scenario.DoubleRegistrations, "trunk %d at %v: status %d, holds %v, displaced %q", b.Trunk, event.At, b.Status, b.Held, b.Displaced)
		}
		r := event.Registration
		if r == nil {
			continue
		}
		if r.Status == statusUnavailable {
			j.traffic.RegistersRefused++
		}
		before := confirmed[flow{r.Phone, r.Second}]
		if accepted(r.Status) {
			confirmed[flow{r.Phone, r.Second}] = r.Started
		}
		if r.Started < j.runStart {
			continue
		}
		switch second := int(j.second(r.Started)); r.Reason {
		case trace.Refresh:
			if second < len(refreshes) {
				refreshes[second]++
			}
		case trace.Retry, trace.Reconnect:
			j.judgeEarly(r, before)
		}
	}
	j.traffic.Boot = summarize(j.boots())
	var sum int
	for _, count := range refreshes {
		sum += count
	}
	j.traffic.RefreshesMean, j.traffic.RefreshesPeak = float64(sum)/float64(len(refreshes)), slices.Max(refreshes)
}

// boots returns the time from each power-on after the warm-up to the phone's first 200, or to the run's end.
func (j *judge) boots() (times []time.Duration) {
	booting := map[int]trace.Time{}
	for _, event := range j.events {
		if event.PowerOn != nil && event.At >= j.runStart {
			booting[event.PowerOn.Phone] = event.At
		}
		if r := event.Registration; r != nil && accepted(r.Status) && booting[r.Phone] != 0 {
			times = append(times, event.At.Sub(booting[r.Phone]))
			delete(booting, r.Phone)
		}
	}
	for _, on := range booting {
		times = append(times, j.events[len(j.events)-1].At.Sub(on))
	}
	return times
}

// judgeBindings allows a phone one binding for each flow. One that lost power came back as another device, and
// what it had before may stay until it expires.
func (j *judge) judgeBindings() {
	reboots := map[int]int{}
	for _, event := range j.events {
		if event.PowerOff != nil {
			reboots[event.PowerOff.Phone]++
		}
	}
	for _, held := range j.observed.DoubleBindings {
		flows, ofDevice := j.population.Phones[held.Phone].Flows(), map[string]int{}
		for _, device := range held.Devices {
			ofDevice[device]++
		}
		if len(ofDevice) > 1+reboots[held.Phone] || slices.Max(slices.Collect(maps.Values(ofDevice))) > flows {
			j.count(scenario.DoubleRegistrations, "phone %d has %d flows, and bindings of %q at %v",
				phoneIndex(held.Phone), flows, held.Devices, j.runStart.Add(j.scenario.Run.Duration()))
		}
	}
}

// judgeEarly takes a retry or reconnection, and the time at which its flow last registered.
func (j *judge) judgeEarly(r *trace.Registration, confirmed trace.Time) {
	// A phone learns late that its connection is gone, so its server's fault explains that until it has registered again.
	cause := slices.IndexFunc(j.faults, func(f *fault) bool {
		held := j.history.addresses[r.Server.Addr()].during(f.At, f.End)
		return f.At <= r.Started && confirmed <= max(f.End, f.Repaired).Add(recovery) && held.anyOn(j.losers(f))
	})
	if j.population.Phones[r.Phone].Transport == scenario.UDP {
		j.traffic.EarlyUDPRegisters++
	}
	if cause >= 0 && r.Reason == trace.Reconnect {
		j.faults[cause].report.Reconnections++
	}
	if cause < 0 {
		j.count(scenario.BystanderReregisters, "phone %d on %v at %v: %s", phoneIndex(r.Phone), r.Server, r.Started, r.Reason)
	}
}
