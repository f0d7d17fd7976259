package check

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"stayline/audit/history"
	"stayline/audit/message"
)

type packet struct {
	history.Packet
	*message.Message
}

// dialog is the key of the packet's dialog.
func (p packet) dialog() string { return p.Party + " " + p.Get("Call-ID") }

func (c *checker) readPackets() {
	for _, p := range c.Packets {
		m, err := message.Parse(p.Text)
		if err != nil {
			c.broken("SIP: messages are well formed", p.At, "%s: %v", p.Party, err)
			continue
		}
		c.packets = append(c.packets, packet{p, m})
	}
}

// dialog is what one end has been sent so far.
type dialog struct {
	cseq         int
	transactions map[string]bool
	origin       []string // the o= line
	sdp          string
	final        int // the response to the INVITE that made it
}

// dialogs checks the numbers in what each end received.
func (c *checker) dialogs() {
	dialogs, ended := map[string]*dialog{}, map[string]history.Time{}
	for _, leg := range c.Legs {
		callID := leg.CallID
		for _, later := range leg.Later {
			ended[leg.Party+" "+callID], callID = later.From, later.CallID
		}
		ended[leg.Party+" "+callID] = leg.To
	}
	refused := map[string]bool{} // requests whose offer is no part of the session (RFC 3261 §14.1)
	for _, p := range c.packets {
		if p.Sent && p.Status >= 300 {
			refused[p.Transaction()] = true
		}
	}
	for _, p := range c.packets {
		if p.Sent {
			continue
		}
		key := p.dialog()
		if dialogs[key] == nil {
			dialogs[key] = &dialog{transactions: map[string]bool{}}
		}
		d := dialogs[key]
		cseq, method := p.CSeq()
		if method == "INVITE" && p.Status >= 200 && cseq <= 2 && p.Status != 407 {
			if d.final == 503 && p.Status == 200 {
				c.broken("P6: a refused call stays refused", p.At, "%s got 200 after 503", key)
			}
			d.final = cmp.Or(d.final, p.Status)
		}
		identity := p.Transaction() + strconv.Itoa(p.Status)
		if d.transactions[identity] || p.Method == "ACK" || p.Method == "CANCEL" {
			continue
		}
		d.transactions[identity] = true
		// A dialog that is over has no sequence left to keep, and its end answers 481 to any number.
		if over, known := ended[key]; p.Status == 0 && (!known || p.At <= over) {
			if cseq <= d.cseq || cseq >= 1<<31 {
				c.broken("P3, P7: CSeq rises", p.At, "%s got %s %d after %d", key, p.Method, cseq, d.cseq)
			}
			d.cseq = max(d.cseq, cseq)
		}
		if origin := message.SDPLine(p.Body, "o="); len(origin) > 2 && !refused[p.Transaction()] {
			if !follows(d, origin, p.Body) {
				c.broken("P7: SDP versions rise", p.At, "%s got o=%v after o=%v", key, origin, d.origin)
			}
			d.origin, d.sdp = origin, p.Body
		}
	}
}

// strays checks that no message of a dialog reaches another party.
func (c *checker) strays() {
	legs := map[string]history.Leg{} // by Call-ID
	for key, leg := range c.dialogOf {
		legs[strings.TrimPrefix(key, leg.Party+" ")] = leg
	}
	for _, p := range c.packets {
		if leg, known := legs[p.Get("Call-ID")]; known && !p.Sent && c.dialogOf[p.dialog()].ID == 0 {
			c.broken("isolation: a dialog's messages reach only its party", p.At, "%s got %s of %s", p.Party, p.Get("CSeq"), c.describe(leg.ID))
		}
	}
}

// follows applies RFC 3264 §8: the origin stays but for its version, which stays only if all else does.
func follows(d *dialog, origin []string, sdp string) bool {
	if d.origin == nil || sdp == d.sdp {
		return true
	}
	before, _ := strconv.ParseUint(d.origin[2], 10, 64)
	now, _ := strconv.ParseUint(origin[2], 10, 64)
	return now > before && slices.Equal(origin[:2], d.origin[:2]) && slices.Equal(origin[3:], d.origin[3:])
}

// reinvites checks that each loss of a server costs an end one re-INVITE at most.
func (c *checker) reinvites() {
	accepted := map[history.LegID]map[string]bool{}
	for _, p := range c.packets {
		if cseq, method := p.CSeq(); p.Sent && p.Status == 200 && method == "INVITE" {
			id := c.dialogOf[p.dialog()].ID
			if accepted[id] == nil {
				accepted[id] = map[string]bool{}
			}
			accepted[id][p.dialog()+" "+strconv.Itoa(cseq)] = true
		}
	}
	total, replaced := 0, 0
	for _, leg := range c.Legs {
		count := len(accepted[leg.ID])
		if !leg.Caller && count > 0 {
			count--
		}
		total, replaced = total+count, replaced+len(leg.Later)
		planned, seen := 0, 0
		for _, f := range c.faultsIn(leg.Span) {
			planned += len(f.Nodes)
		}
		for _, span := range c.rebirths {
			if leg.Overlap(history.Span{From: span.From - crashSilence, To: span.To + crashSilence}) > 0 {
				seen++
			}
		}
		// Fixed addresses also need one to move an end for a transfer.
		if allowed := max(planned, seen); count > allowed && !c.Setup.Fixed || count > allowed+1 {
			c.broken("P7: one re-INVITE for each takeover", leg.From, "%s got %d for %d lost servers", c.describe(leg.ID), count, allowed)
		}
	}
	c.note("  %d re-INVITEs, %d dialogs renewed; %d times a server came back as a new incarnation", total, replaced, len(c.rebirths))
}

type status struct {
	Nodes    []nodeStatus
	Troubles []trouble
}

type nodeStatus struct {
	Name               string
	Incarnation, Calls int
	Addresses          []string
	Lease              int `json:"lease_ms"`
}

type trouble struct {
	Kind     string
	LastSeen time.Time `json:"last_seen"`
}

// statusEvery is how often the recorder asks for the status.
const statusEvery history.Time = 1

// rebirth is a span in which a server became a new incarnation, whether or not the audit caused that.
type rebirth struct {
	history.Span
	node string
}

func (c *checker) readRebirths() {
	type sighting struct {
		incarnation int
		at          history.Time
	}
	last := map[string]sighting{}
	c.statuses = replies[status](c, "status")
	for _, r := range c.statuses {
		for _, status := range r.items {
			for _, n := range status.Nodes {
				old := last[n.Name]
				if old.incarnation != 0 && n.Incarnation > old.incarnation {
					c.rebirths = append(c.rebirths, rebirth{history.Span{From: old.at, To: r.To}, n.Name})
				}
				if n.Incarnation != 0 && n.Incarnation >= old.incarnation {
					last[n.Name] = sighting{n.Incarnation, r.From}
				}
			}
		}
	}
}

// trunk replays a carrier's registrar: from the first REGISTER on, it must hold exactly one contact.
func (c *checker) trunk() {
	contacts := map[string]history.Time{} // until when
	var callID string
	for _, p := range c.packets {
		if p.Sent || p.Method != "REGISTER" {
			continue
		}
		lapsed := callID != ""
		for contact, until := range contacts {
			if until < p.At {
				delete(contacts, contact)
			} else {
				lapsed = false
			}
		}
		for contact := range strings.SplitSeq(strings.Join(p.All("Contact"), ","), ",") {
			seconds, _ := strconv.Atoi(cmp.Or(message.Param(contact, "expires"), p.Get("Expires")))
			if contacts[message.URI(contact)] = p.At + history.Time(seconds); seconds == 0 {
				delete(contacts, message.URI(contact))
			}
		}
		callID = cmp.Or(callID, p.Get("Call-ID"))
		if lapsed && !c.outageIn(history.Span{From: p.At, To: p.At}) || len(contacts) != 1 || callID != p.Get("Call-ID") {
			c.broken("P3, P6: a trunk has one registration", p.At, "lapsed: %t, contacts: %v, Call-ID %s and first %s", lapsed, contacts, p.Get("Call-ID"), callID)
		}
	}
	for contact, until := range contacts {
		if until < c.Finished {
			c.broken("P3, P6: a trunk has one registration", until, "%s ran out", contact)
		}
	}
	if callID == "" {
		c.broken("P3, P6: a trunk has one registration", c.Finished, "it never registered")
	}
}
