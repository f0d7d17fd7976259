package check

import (
	"slices"

	"stayline/audit/history"
)

const (
	// mostLoss is the share of audio that may be missing once a bad link has been dealt with, beside what fell in the recorder's stalls.
	mostLoss   = 0.02
	packetRate = 50
	// noticing is how long a cut from the phones may go unnoticed; docs/internals/addresses.md gives about 3 s.
	noticing = 4
)

// troubleOf gives the names in docs/reference/troubles.md by which the status may tell of each kind of fault.
var troubleOf = map[string][]string{
	history.PairCut:      {"audio_link", "signalling_link"},
	history.LossyLink:    {"audio_link"},
	history.BlockedPort:  {"audio_link", "signalling_link", "port_blocked", "grantor_silent"},
	history.NoAddresses:  {"address_removed"},
	history.FlushedRules: {"firewall_flushed"},
	history.DeadWarden:   {"warden_restarted"},
	history.NoPhones:     {"cut_off"},
}

// troubles checks that the status names each fault that leaves a node running, and that audio is whole again while it lasts.
func (c *checker) troubles() {
	for _, f := range c.Faults {
		kinds, partial := troubleOf[f.Kind]
		if !partial {
			continue
		}
		untestable := f.Kind == history.NoPhones && (f.To-f.From < noticing || c.heldNothing(f)) // nothing can test a server that holds no address
		if !untestable && !slices.ContainsFunc(c.statuses, func(r reply[status]) bool {
			return f.From < r.To && r.From < f.To+crashSilence && len(r.items) > 0 && slices.ContainsFunc(r.items[0].Troubles, func(t trouble) bool {
				return slices.Contains(kinds, t.Kind) && history.At(t.LastSeen) >= f.From-0.5 // the fault is logged just after its cause
			})
		}) {
			c.broken("troubles: the status names a node that works badly", f.From, "none of %v was shown for %q", kinds, f.Detail)
		}
		if rest := (history.Span{From: f.From + crashSilence, To: f.To}); rest.To-rest.From > 1 {
			c.wholeAudio(rest)
		}
	}
}

// heldNothing reports whether the status showed a fault's server early enough for the fault to be noticed, and never with an address.
func (c *checker) heldNothing(f history.Fault) (shown bool) {
	for _, r := range c.statuses {
		if r.From <= f.From-statusEvery || r.To >= f.To-noticing || len(r.items) == 0 {
			continue
		}
		for _, n := range r.items[0].Nodes {
			if n.Name == f.Nodes[0] && len(n.Addresses) > 0 {
				return false
			}
			shown = shown || n.Name == f.Nodes[0]
		}
	}
	return shown
}

// wholeAudio counts, for each direction of each talk that covers the span, the packets that were sent in it and never came.
func (c *checker) wholeAudio(span history.Span) {
	for _, call := range c.Calls {
		for _, talk := range call.Talks {
			if talk.From > span.From || talk.To < span.To {
				continue
			}
			for i, listener := range talk.Legs {
				var got, first, last uint32
				for _, run := range c.heard[listener] {
					if run.Speaker == talk.Legs[1-i] && run.Overlap(span) >= 0 {
						if got == 0 {
							first = run.Count
						}
						got, last = got+run.Packets, max(last, run.Count+run.Packets)
					}
				}
				if missing := int(last-first) - int(got); float64(missing) > max(5, mostLoss*packetRate*float64(span.To-span.From))+packetRate*float64(c.stalled(span)) && !c.replacedIn(span) {
					c.broken("troubles: audio is whole again within 5 s", span.From, "%s missed %d packets until %v", c.describe(listener), missing, span.To)
				}
			}
		}
	}
}

// replacedIn reports whether a server that no fault had struck was replaced in the span, as a starved one is.
func (c *checker) replacedIn(span history.Span) bool {
	return slices.ContainsFunc(c.rebirths, func(r rebirth) bool {
		return r.Overlap(span) >= 0 && !slices.ContainsFunc(c.faultsIn(r.Span), func(f history.Fault) bool { return slices.Contains(f.Nodes, r.node) })
	})
}
