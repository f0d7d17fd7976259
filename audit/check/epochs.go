package check

import (
	"strconv"
	"strings"

	"stayline/audit/history"
)

// epochs checks that no end gets a response or an ACK of an owner's once any end of its call has heard from a later one.
// A transfer can take a leg to another call, whose epochs its requests then have, so a party that has just made one is left out.
func (c *checker) epochs() {
	const inFlight, clearing = 0.5, 40
	type owner struct {
		call  string
		epoch int
	}
	replacedAt, referredAt := map[owner]history.Time{}, map[string]history.Time{}
	for _, p := range c.packets {
		if p.Sent && p.Method == "REFER" {
			referredAt[p.Party] = p.At
		}
		call, epoch, isReply := p.sender()
		if epoch == 0 {
			continue
		}
		referred, hasReferred := referredAt[p.Party]
		if at, replaced := replacedAt[owner{call, epoch}]; replaced && isReply && p.At > at+inFlight && (!hasReferred || p.At > referred+clearing) {
			c.broken("P3: no old owner's reply follows a new owner's message", p.At, "%s got %d %s of epoch %d, %.1f s late", p.dialog(), p.Status, p.Get("CSeq"), epoch, p.At-at)
		}
		for earlier := (owner{call, epoch - 1}); earlier.epoch > 0 && replacedAt[earlier] == 0; earlier.epoch-- {
			replacedAt[earlier] = p.At
		}
	}
}

// sender returns the call that the cluster's tag names, and the epoch under which it sent the packet; 0 if that does not show.
func (p packet) sender() (call string, epoch int, isReply bool) {
	const ownerless = 1<<31 - 1 // The CSeq of a BYE for a call that is gone.
	ours := "From"
	if p.Status != 0 {
		ours = "To"
	}
	_, tag, _ := strings.Cut(p.Get(ours), ";tag=")
	call, _, named := strings.Cut(tag, "-")
	switch cseq, _ := p.CSeq(); {
	case p.Sent || !named || cseq == ownerless:
	case p.Status != 0 || p.Method == "ACK":
		epoch, _ = strconv.Atoi(p.Get("Owner-Epoch"))
		return call, epoch, true
	default:
		epoch = cseq >> 16
	}
	return call, epoch, false
}
