package check

import (
	"cmp"
	"encoding/xml"
	"slices"

	"stayline/audit/history"
)

const (
	// lampDelay is how long a lamp may lag behind its phone.
	lampDelay history.Time = 2
	// vanishing is how long the cluster may take to clear an end whose hang-up a fault hid.
	vanishing history.Time = 75
)

// glow is what one NOTIFY told a lamp.
type glow struct {
	Version int      `xml:"version,attr"`
	States  []string `xml:"dialog>state"`
	at      history.Time
}

func (g glow) lit() bool {
	return slices.ContainsFunc(g.States, func(state string) bool { return state != "terminated" })
}

// lamps checks each second that a busy lamp shows what its phone does, unless a server is changing hands.
func (c *checker) lamps() {
	glows := map[string][]glow{} // by watcher
	for _, p := range c.packets {
		g := glow{at: p.At}
		if p.Sent || p.Method != "NOTIFY" || p.Get("Event") != "dialog" {
			continue
		}
		if err := xml.Unmarshal([]byte(p.Body), &g); err != nil {
			c.broken("SIP: messages are well formed", p.At, "%s: %v", p.Party, err)
		}
		// A phone ignores a version that is not higher (RFC 4235 §4.3).
		if old := glows[p.Party]; len(old) == 0 || g.Version > old[len(old)-1].Version {
			glows[p.Party] = append(old, g)
		}
	}
	for _, lamp := range c.Lamps {
		legs := slices.DeleteFunc(slices.Clone(c.Legs), func(leg history.Leg) bool { return leg.Party != lamp.Phone })
		for at := lamp.From + lampDelay; at < c.Finished-lampDelay; at++ {
			next, _ := slices.BinarySearchFunc(glows[lamp.Watcher], at, func(g glow, at history.Time) int { return cmp.Compare(g.at, at) })
			around := history.Span{From: at - lampDelay, To: at + lampDelay}
			busy, certain := c.busy(legs, around)
			if next == 0 || certain && !c.changingHands(around) && glows[lamp.Watcher][next-1].lit() != busy {
				c.broken("lamps: a busy lamp follows its phone", at, "%s was told %d times of %s, and lastly not that busy is %t (SUBSCRIBE got %d)", lamp.Watcher, next, lamp.Phone, busy, lamp.Status)
				break
			}
		}
	}
}

// busy reports whether a phone with those legs was in a call for a whole span, or in none, and whether either is certain.
func (c *checker) busy(legs []history.Leg, span history.Span) (busy, certain bool) {
	certain = true
	for _, leg := range legs {
		if leg.Answered != 0 && leg.Answered < span.From && span.To < leg.To && !c.gaveUp(leg) {
			return true, true
		}
		if c.troubled(history.Span{From: leg.To, To: leg.To}) {
			leg.To += vanishing
		}
		certain = certain && leg.Overlap(span) < 0
	}
	return false, certain
}
