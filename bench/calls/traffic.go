package main

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"stayline/internal/lab/scenario"
)

// Calls are short, so that the rate is what is measured and not the number of calls held.
const shortestTalk, longestTalk = 100 * time.Millisecond, 300 * time.Millisecond

// attempt is a call that is about to be made.
type attempt struct {
	caller *end
	callee *end // Nil for a carrier, which answers by itself.
	target string
	outcome
}

// offer starts calls at random times, whatever becomes of them, and returns when the last has ended.
func (t *town) offer(rate float64, period time.Duration) []outcome {
	var tenantWeights, trunkWeights []float64
	for i, tenant := range t.population.Tenants {
		if tenantWeights = append(tenantWeights, tenant.CallWeight); len(t.phones[i]) < 2 {
			tenantWeights[i] = 0
		}
	}
	for _, trunk := range t.population.Trunks {
		trunkWeights = append(trunkWeights, trunk.Weight)
	}
	tenants, trunks := scenario.NewPicker(tenantWeights), scenario.NewPicker(trunkWeights)
	outcomes := make([]outcome, int(rate*period.Seconds()))
	var group sync.WaitGroup
	due := time.Now()
	for i := range outcomes {
		due = due.Add(time.Duration(t.random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		t.calls++
		var a attempt
		for a.caller == nil {
			tenant := 0
			if t.random.Float64() >= t.surge {
				tenant = tenants.Pick(t.random)
			}
			switch kind := t.random.Float64(); {
			case kind < t.mix.Inbound:
				a = t.inbound(tenant, trunks.Pick(t.random))
			case kind < t.mix.Inbound+t.mix.Outbound:
				a = t.outbound(tenant, trunks.Pick(t.random))
			default:
				a = t.internal(tenant)
			}
			a.tenant = t.population.Tenants[tenant].Name
		}
		a.due = due
		talk := t.extraTalk + shortestTalk + time.Duration(t.random.Int64N(int64(longestTalk-shortestTalk)))
		group.Go(func() { outcomes[i] = t.call(a, talk) })
	}
	group.Wait()
	return outcomes
}

func (t *town) tag(side string) string { return fmt.Sprint(t.prefix(), side, t.calls) }

// prefix begins the Call-IDs of this share's calls.
func (t *town) prefix() string { return fmt.Sprint("s", t.share, "-") }

func (t *town) phone(tenant int, side string) *end {
	return t.open(t.phones[tenant][t.random.IntN(len(t.phones[tenant]))], t.tag(side))
}

// pair lets the callee know the call by its caller's number. It fails while that number calls the phone already.
func (t *town) pair(a attempt) attempt {
	if _, taken := t.inboxes.LoadOrStore(pairing(a.from, a.callee.user()), a.callee.inbox); taken {
		return attempt{}
	}
	return a
}

func (t *town) internal(tenant int) attempt {
	caller, callee := t.phone(tenant, "a"), t.phone(tenant, "b")
	if caller.Index == callee.Index {
		return attempt{}
	}
	return t.pair(attempt{caller, callee, caller.uri(callee.Extension), outcome{from: caller.Extension, to: callee.Extension}})
}

func (t *town) outbound(tenant, trunk int) attempt {
	caller, carrier := t.phone(tenant, "a"), t.population.Trunks[trunk]
	number := fmt.Sprintf("%s%07d", carrier.Prefix, t.random.IntN(1e7))
	return attempt{caller, nil, caller.uri(number), outcome{from: caller.Extension, to: number, trunk: carrier.Name}}
}

// inbound goes to any server, as from a carrier that has all service addresses on its list.
func (t *town) inbound(tenant, trunk int) attempt {
	callee, name := t.phone(tenant, "b"), t.population.Trunks[trunk].Name
	server := netip.AddrPortFrom(t.servers[t.random.IntN(len(t.servers))][0], sipPort)
	caller := t.openCarrier(t.trunks[t.random.IntN(len(t.trunks))], server, fmt.Sprintf("+4420%08d", t.calls%1e8), t.tag("a"))
	target := fmt.Sprintf("sip:%s@%s;trunk=%s", callee.Direct, server, name)
	return t.pair(attempt{caller, callee, target, outcome{from: caller.Extension, to: callee.Direct, trunk: name}})
}

func (t *town) call(a attempt, talk time.Duration) outcome {
	o := a.outcome
	o.id, o.began = a.caller.callID(), time.Now()
	defer t.inboxes.Delete(a.caller.tag)
	if a.callee == nil {
		o.err = a.caller.dial(a.target, talk, &o)
		return o
	}
	answered := make(chan error, 1)
	go func() { answered <- a.callee.answer() }()
	if o.err = a.caller.dial(a.target, talk, &o); o.err != nil {
		close(a.callee.abandoned)
	}
	o.err = cmp.Or(o.err, <-answered)
	t.inboxes.Delete(a.callee.tag)
	t.inboxes.Delete(pairing(o.from, a.callee.user()))
	return o
}
