package sim

import (
	"bytes"
	"cmp"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/sip"
)

type dialog struct {
	toTag    string
	highest  uint32
	ended    bool // It was sent BYE.
	requests map[uint32]string
}

// sending notes a message that a server lets go, whether or not it has a way to its end.
func (j *judge) sending(packet sip.Packet) {
	if !bytes.Contains(packet.Data, []byte(" REFER\r\n")) && !bytes.HasPrefix(packet.Data, []byte("CANCEL ")) && !bytes.HasPrefix(packet.Data, []byte("SIP/2.0 183")) {
		return
	}
	switch m, err := ua.Parse(packet.Data, packet.Flow.Local, nil); {
	case err != nil:
	case m.Status == 183:
		j.previewed[m.SIPCallID] = true
	case m.Status == 0 && m.Method == "CANCEL":
		j.cancelled[m.SIPCallID] = cmp.Or(j.cancelled[m.SIPCallID], j.world.now)
	case m.Status >= 200 && m.Method == "REFER":
		j.decided[m.SIPCallID] = cmp.Or(j.decided[m.SIPCallID], j.world.now)
	}
}

// sent checks that an end is never sent a request after one with a higher CSeq, nor one number twice.
func (j *judge) sent(in *incarnation, packet sip.Packet) {
	w := j.world
	j.acted(in)
	m, err := ua.Parse(packet.Data, packet.Flow.Local, nil)
	if err != nil || m.Status != 0 || m.Method == "ACK" || m.Method == "CANCEL" || packet.Call == "" && m.Method != "REGISTER" && m.Method != "BYE" {
		return
	}
	key := m.SIPCallID + " " + m.FromTag
	if m.Method == "REGISTER" {
		key = m.SIPCallID
	}
	// An end that rings again for a copy of an INVITE does so in a dialog of its own.
	if first := j.dialogs[key]; first != nil && m.ToTag != "" {
		if first.toTag = cmp.Or(first.toTag, m.ToTag); first.toTag != m.ToTag {
			key += " " + m.ToTag
		}
	}
	d := j.dialogs[key]
	if d == nil {
		d = &dialog{toTag: m.ToTag, requests: map[uint32]string{}}
		j.dialogs[key] = d
	}
	// Branches are derived from the CSeq, so the branch alone would take a second request for a repeat.
	request := m.Branch + m.Method + string(m.Body())
	earlier, repeated := d.requests[m.Sequence]
	switch {
	case repeated && earlier != request:
		w.fail("%v uses CSeq %d for a second request, %s", in, m.Sequence, m.Method)
	case m.Method == "BYE" && w.street.over(m.SIPCallID): // It gets 481 whatever its number.
	case m.Method == "BYE" && d.ended: // A stateless answer to a stray response cannot know of the first.
	case m.Method == "INVITE" && m.ToTag == "": // It is in no dialog.
	case m.Sequence < d.highest && !j.taken[transaction(m)]:
		w.fail("%v sends %s with CSeq %d, after CSeq %d", in, m.Method, m.Sequence, d.highest)
	}
	d.requests[m.Sequence], d.highest = request, max(d.highest, m.Sequence)
	if m.Method == "BYE" {
		d.ended = true
	}
}

func transaction(m *ua.Message) string { return m.Branch + m.Method }
