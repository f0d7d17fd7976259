package leg

import (
	"bytes"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/path"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

const (
	// largestDatagram is the size above which a request may be cut into fragments (RFC 3261 §18.1.1).
	largestDatagram = 1300
	// sizeProofs is how many small probes must be answered, and no large one, before the size is blamed.
	sizeProofs    = 2
	sizeProbeName = "size."
)

// oversize follows a large first INVITE that a host on UDP leaves unanswered, since many networks drop fragments.
// Its later copies also go by TCP to the same port (RFC 3261 §18.2.1). They belong to the same transaction, so the
// host rings once whichever it gets. If the INVITE has a part that it can do without, a small and a large OPTIONS go
// with each copy. They tell lost fragments from a cut or a slow host (journal/bugs/emergency-invite-lost-as-fragments.md).
type oversize struct {
	copies uint32
	// smallAnswered counts rounds, of which lastSmall is the latest's CSeq.
	smallAnswered, lastSmall uint32
	largeAnswered            bool
}

// blamed reports whether the host has shown that it gets small datagrams and no large ones.
func (v *oversize) blamed() bool { return v.smallAnswered >= sizeProofs && !v.largeAnswered }

// copied is for each copy of the INVITE after the first.
func (v *oversize) copied(s Side, o *Outgoing) {
	if !s.Calling() || s.IsPhone() || !s.datagrams() {
		return
	}
	way := byTCP(s.Path.Flow)
	data := o.dialog(s.Leg).Write(dialog.Origin{Transport: sip.TCP, Address: o.SentBy}, o.request(s))
	if len(data) <= largestDatagram {
		return
	}
	if v.copies++; v.copies > 1 { // One lost datagram is no reason to leave the transport that the trunk names.
		s.Messages = append(s.Messages, s.wire().message(sip.Packet{Flow: way.Flow, Dial: way.Dial, Data: data}))
	}
	if o.Location != nil && !v.largeAnswered {
		host := "sip:" + s.Path.Flow.Remote.String()
		probe := &dialog.Dialog{CallID: sizeProbeName + s.CallID, Local: s.Local, LocalTag: s.LocalTag, Remote: "<" + host + ">", Target: host}
		small := dialog.Request{Method: sipgo.OPTIONS, Seq: 2 * v.copies, OwnBranch: true}
		large := small
		large.Seq, large.Fields = small.Seq+1, txn.Fields("").With("Content-Type", "text/plain")
		for range 2 { // It is just as long as the INVITE. The second round allows for the digits of Content-Length.
			large.Body = bytes.Repeat([]byte("x"), max(0, len(large.Body)+len(data)-len(s.wire().write(probe, large).Data)))
		}
		s.wire().send(probe, small)
		s.wire().send(probe, large)
	}
}

func byTCP(flow sip.Flow) path.Way {
	flow.Transport = sip.TCP
	return path.Way{Flow: flow, Dial: sip.HostOf(flow.Remote.Addr())}
}

func (l *Leg) answersSizeProbe(m sipgo.Message) bool {
	_, isResponse := m.(*sipgo.Response)
	id, isProbe := strings.CutPrefix(m.CallID().Value(), sizeProbeName)
	return isResponse && isProbe && id == l.CallID && l.Out != nil
}

func (v *oversize) probeAnswered(seq uint32) {
	if seq%2 == 1 {
		v.largeAnswered = true
	} else if seq > v.lastSmall {
		v.smallAnswered, v.lastSmall = v.smallAnswered+1, seq
	}
}

// takes reports whether a response to the INVITE counts. If the first comes by TCP, the leg goes on there. A host that
// keeps its transports apart refuses the later of two copies as a merged request (RFC 3261 §8.2.2.2).
func (v *oversize) takes(s Side, res *sipgo.Response, flow sip.Flow) bool {
	if v.copies > 1 && res.StatusCode == sipgo.StatusLoopDetected {
		return false
	}
	if way := byTCP(s.Path.Flow); s.datagrams() && !s.IsPhone() && s.Out.first() && !s.Out.Proceeding && flow == way.Flow {
		s.Route().take(way)
	}
	return true
}

// LeftUDP reports whether the leg's first INVITE was for UDP, and reached its host only by TCP.
func (l *Leg) LeftUDP() bool { return l.Out != nil && l.Out.oversize.copies > 0 && !l.datagrams() }
