package judge

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const forever = trace.Time(math.MaxInt64 / 2)

// tenure is one incarnation's time with a call or an address.
type tenure struct {
	owner    ident.Incarnation
	node     ident.NodeName
	epoch    ident.Epoch
	from, to trace.Time
	// takenFrom is the fenced incarnation that had it before; 0 if it was new or handed over.
	takenFrom ident.Incarnation
}

// tenures are in order, and leave no time between them.
type tenures []tenure

// during returns those that overlap the stretch.
func (ts tenures) during(from, to trace.Time) tenures {
	for len(ts) > 0 && ts[0].to <= from {
		ts = ts[1:]
	}
	for len(ts) > 0 && ts[len(ts)-1].from > to {
		ts = ts[:len(ts)-1]
	}
	return ts
}

func (ts tenures) anyOn(nodes []ident.NodeName) bool {
	return slices.ContainsFunc(ts, func(t tenure) bool { return slices.Contains(nodes, t.node) })
}

func (ts tenures) allOf(owner ident.Incarnation) bool {
	return len(ts) > 0 && !slices.ContainsFunc(ts, func(t tenure) bool { return t.owner != owner })
}

// history is the store's history by call, address and server.
type history struct {
	calls     map[ident.CallID]tenures
	addresses map[netip.Addr]tenures
	names     map[ident.Incarnation]ident.NodeName
	joined    map[ident.Incarnation]trace.Time
	fenced    map[ident.Incarnation]trace.Time
}

// readHistory also counts each change that would leave two owners able to act.
func (j *judge) readHistory() {
	h := history{
		calls: map[ident.CallID]tenures{}, addresses: map[netip.Addr]tenures{},
		names: map[ident.Incarnation]ident.NodeName{}, joined: map[ident.Incarnation]trace.Time{}, fenced: map[ident.Incarnation]trace.Time{},
	}
	j.history = h
	for _, change := range j.observed.History {
		if server := change.Server; server != nil {
			h.names[server.Incarnation] = server.Name
			h.joined[server.Incarnation] = cmp.Or(h.joined[server.Incarnation], change.At)
		}
	}
	for _, change := range j.observed.History {
		switch {
		case change.Server != nil:
			if change.Server.Fenced && h.fenced[change.Server.Incarnation] == 0 {
				h.fenced[change.Server.Incarnation] = change.At
			}
		case change.Call != nil:
			call := change.Call
			ts := j.pass("call "+string(call.ID), h.calls[call.ID], tenure{owner: call.Owner, epoch: call.Epoch, from: change.At})
			if call.Gone {
				ts[len(ts)-1].to = min(ts[len(ts)-1].to, change.At)
			}
			h.calls[call.ID] = ts
		case change.Address != nil:
			address, before := change.Address, h.addresses[change.Address.IP]
			ts := j.pass("address "+address.IP.String(), before, tenure{owner: address.Holder, epoch: address.Epoch, from: change.At})
			if len(before) > 0 && len(ts) > len(before) {
				last := before[len(before)-1]
				if last.owner != 0 && last.owner != address.Holder && !address.Planned && h.fenced[last.owner] == 0 {
					j.count(scenario.DoubleOwners, "address %s was taken from %s, which was not fenced", address.IP, last.node)
				}
			}
			h.addresses[address.IP] = ts
		}
	}
}

// pass adds a tenure, unless it only repeats the last.
func (j *judge) pass(what string, ts tenures, next tenure) tenures {
	next.node, next.to = j.history.names[next.owner], forever
	if len(ts) == 0 {
		return tenures{next}
	}
	last := &ts[len(ts)-1]
	if last.owner == next.owner && last.epoch == next.epoch {
		return ts
	}
	if next.epoch <= last.epoch {
		j.count(scenario.DoubleOwners, "%s went from %s at epoch %d to %s at epoch %d", what, last.node, last.epoch, next.node, next.epoch)
	}
	if j.history.fenced[last.owner] != 0 {
		next.takenFrom = last.owner
	}
	last.to = min(last.to, next.from)
	return append(ts, next)
}
