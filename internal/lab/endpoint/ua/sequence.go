package ua

import (
	"fmt"
	"strconv"
	"time"

	"stayline/internal/lab/trace"
)

// rememberTime is how long a dialog that has ended still has its messages checked.
const rememberTime = 2 * TransactionTimeout

// numbering is what an end remembers of the cluster's numbers in one dialog, also after its end.
type numbering struct {
	leg       trace.EndID
	call      trace.CallID
	remoteTag string
	requests  map[uint32]string // The transaction that had each CSeq.
	endedAt   time.Time
}

// numberingOf returns that of the dialog with our tag, or nil.
func (a *Agent) numberingOf(tag string) *numbering {
	l := a.legs[tag]
	if l == nil {
		return a.ended[tag]
	}
	if l.numbering == nil || l.numbering.remoteTag != l.remoteTag || l.numbered != tag {
		l.numbering, l.numbered = &numbering{leg: l.ID, remoteTag: l.remoteTag}, tag
	}
	l.numbering.call = l.Call
	return l.numbering
}

// remember keeps the numbering of a dialog that is ending, and forgets the old ones.
func (a *Agent) remember(tag string) {
	n, now := a.numberingOf(tag), a.World.Loop.Now()
	for len(a.endedTags) > 0 && now.Sub(a.ended[a.endedTags[0]].endedAt) > rememberTime {
		delete(a.ended, a.endedTags[0])
		a.endedTags = a.endedTags[1:]
	}
	n.endedAt, a.endedTags = now, append(a.endedTags, tag)
	put(&a.ended, tag, n)
}

// noteRequest logs a request that has the CSeq of another in its dialog.
func (a *Agent) noteRequest(m *Message) {
	n := a.numberingOf(m.ToTag)
	if n == nil || n.remoteTag != m.FromTag || m.Method == "CANCEL" {
		return
	}
	if earlier, used := n.requests[m.Sequence]; used && earlier != m.Branch+m.Method {
		detail := fmt.Sprintf("%s has CSeq %d, as an earlier request had", m.Method, m.Sequence)
		a.World.Log(trace.Event{DialogError: &trace.DialogError{End: n.leg, Call: n.call, Kind: "cseq_reused", Detail: detail}})
	}
	put(&n.requests, m.Sequence, m.Branch+m.Method)
}

// noteReply logs a response or an ACK in the dialog with our tag. Neither has a CSeq that shows its sender's epoch, so a header does.
func (a *Agent) noteReply(m *Message, tag string) {
	epoch, err := strconv.ParseUint(m.Header("Owner-Epoch"), 10, 32)
	if n := a.numberingOf(tag); n != nil && err == nil {
		a.World.Log(trace.Event{Reply: &trace.Reply{End: n.leg, Method: m.Method, Status: m.Status, Epoch: uint32(epoch)}})
	}
}
