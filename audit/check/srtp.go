package check

import (
	"slices"

	"stayline/audit/history"
	"stayline/audit/message"
)

// encryption checks that an end with SRTP gets nothing else, under keys of its own, and no index twice.
func (c *checker) encryption() {
	users := map[string]history.LegID{} // by key
	for _, p := range c.packets {
		leg, media := c.dialogOf[p.dialog()], message.SDPLine(p.Body, "m=audio")
		if !leg.Encrypted || len(media) < 2 {
			continue
		}
		keys := message.Cryptos(p.Body)
		kept := media[1] == "RTP/SAVP" && len(keys) > 0
		if leg.Browser {
			kept = media[1] == "UDP/TLS/RTP/SAVPF" && len(message.SDPLine(p.Body, "a=fingerprint:")) > 0
		}
		if !kept {
			c.broken("SRTP: it is never dropped", p.At, "%s got %s with %d keys", c.describe(leg.ID), media[1], len(keys))
		}
		for _, key := range keys {
			if other, used := users[key.Key]; used && other != leg.ID {
				c.broken("SRTP: each leg has its own keys", p.At, "%s shares one with %s", c.describe(leg.ID), c.describe(other))
			}
			users[key.Key] = leg.ID
		}
	}
	var legs, packets uint32
	for id, runs := range c.heard {
		if !c.legs[id].Encrypted {
			continue
		}
		legs++
		for i, run := range runs {
			packets += run.Packets
			if run.Forged {
				c.broken("SRTP: every packet is authentic", run.From, "%s refused %d from %s, with SSRC %d from number %d", c.describe(id), run.Packets, run.Source, run.SSRC, run.Seq)
			} else if slices.ContainsFunc(runs[:i], func(old history.Audio) bool { return shareIndex(old, run) }) {
				c.broken("SRTP: no index is used twice", run.From, "%s got number %d of SSRC %d", c.describe(id), run.Seq, run.SSRC)
			}
		}
	}
	c.note("  %d packets of SRTP on %d legs", packets, legs)
}

// shareIndex compares sequence numbers alone, since no leg lasts the 22 minutes in which they come round.
func shareIndex(a, b history.Audio) bool {
	return a.SSRC == b.SSRC && (uint32(b.Seq-a.Seq) < a.Packets || uint32(a.Seq-b.Seq) < b.Packets)
}
