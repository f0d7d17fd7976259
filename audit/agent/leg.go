package agent

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"stayline/audit/history"
	"stayline/audit/message"
)

var lastLeg atomic.Uint32

// dialog is the part of a leg that an INVITE with Replaces or a REFER renews.
type dialog struct {
	callID        string
	local, remote string // From and To of our requests
	early         string // the tag of a provisional response to our first INVITE, which makes a dialog (RFC 3261 §12.1)
	target        string
	cseq, theirs  int
	invites       map[string]*message.Message // all of ours, by transaction
	offering      bool                        // a re-INVITE of ours is pending
	unacked       int                         // the CSeq of a 200 of ours that has no ACK yet
}

// Leg is one dialog with its audio. Its agent's mutex guards it.
type Leg struct {
	dialog
	ID     history.LegID
	agent  *Agent
	seen   history.Leg
	peer   netip.AddrPort   // the flow: where the first INVITE went or came from, or with two flows the last
	invite *message.Message // the first INVITE, in its last version

	sockets    []*net.UDPConn   // the last is the one that we offer
	speaking   int              // the socket that we send from
	anchors    []netip.AddrPort // all that we were given, after an invalid one; we send to the last
	sdpVersion int
	holding    bool
	keys       keys
	webRTC     *webRTC // of a browser
	pressed    *press
	tones      atomic.Uint64 // heard since Heard was last called

	transferred chan int // the final status in a NOTIFY
	ended       chan struct{}
	running     sync.WaitGroup
}

// newLeg is called with mu held.
func (a *Agent) newLeg(call int, callID string, peer netip.AddrPort) (*Leg, error) {
	id := history.LegID(lastLeg.Add(1))
	l := &Leg{
		ID: id, agent: a, peer: peer,
		seen: history.Leg{
			Span: history.Span{From: history.Now()}, ID: id, Call: call, Party: a.Name, Carrier: a.Carrier, CallID: callID,
			Encrypted: a.encrypts(), Browser: a.Browser, Renewable: a.Replaces || a.CallsBack, TwoFlows: a.TwoFlows,
		},
		dialog: dialog{callID: callID, invites: map[string]*message.Message{}}, anchors: make([]netip.AddrPort, 1), transferred: make(chan int, 1), ended: make(chan struct{}),
	}
	if err := l.openAudio(); err != nil {
		return nil, err
	}
	a.legs[callID] = l
	return l, nil
}

// Seen is the leg's story so far.
func (l *Leg) Seen() history.Leg {
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	return l.seen
}

// Acknowledged reports whether each 200 of the leg's has had its ACK.
func (l *Leg) Acknowledged() bool {
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	return l.unacked == 0
}

// Ended is closed when the leg is over.
func (l *Leg) Ended() <-chan struct{} { return l.ended }

// end reports whether the leg was still going. The caller holds mu.
func (l *Leg) end(why history.Ending) bool {
	if l.seen.Ending != "" {
		return false
	}
	l.seen.To, l.seen.Ending = history.Now(), why
	l.agent.Log.Add(history.History{Legs: []history.Leg{l.seen}})
	close(l.ended)
	for _, socket := range l.sockets {
		retire(socket)
	}
	return true
}

// Close abandons every leg that is left, and returns once their audio is in the log.
func (a *Agent) Close() {
	a.mu.Lock()
	var legs []*Leg
	for _, l := range a.legs {
		l.end(history.Abandoned)
		legs = append(legs, l)
	}
	a.mu.Unlock()
	for _, l := range legs {
		l.running.Wait()
	}
}

// Idle reports whether all of the party's legs have ended.
func (a *Agent) Idle() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range a.legs {
		if l.seen.Ending == "" {
			return false
		}
	}
	return true
}

func (l *Leg) sdp() string {
	address, direction := l.agent.advertised(l.sockets[len(l.sockets)-1]), "sendrecv"
	if l.holding {
		direction = "sendonly"
	}
	profile, formats, attributes, family := "RTP/AVP", "0", "a=rtpmap:0 PCMU/8000\r\n", "IP4"
	if l.agent.Keypad {
		formats, attributes = fmt.Sprint("0 ", eventType), fmt.Sprintf("%sa=rtpmap:%d telephone-event/8000\r\n", attributes, eventType)
	}
	if key := l.keys.offered; key != nil {
		profile, attributes = "RTP/SAVP", attributes+key.String()+"\r\n"
	} else if l.webRTC != nil {
		profile, attributes = "UDP/TLS/RTP/SAVPF", attributes+l.webRTC.attributes()
	}
	if address.Addr().Is6() {
		family = "IP6"
	}
	return fmt.Sprintf("v=0\r\no=- %d %d IN %s\r\ns=-\r\nc=IN %[3]s\r\nt=0 0\r\nm=audio %d %s %s\r\n%sa=%s\r\n",
		l.ID, l.sdpVersion, family+" "+address.Addr().String(), address.Port(), profile, formats, attributes, direction)
}

// adopt takes the target, the anchor and the keys from an INVITE or its 200.
func (l *Leg) adopt(m *message.Message) {
	l.target = message.URI(m.Get("Contact"))
	if anchor := message.Audio(m.Body); anchor.IsValid() {
		l.anchors = append(l.anchors, anchor)
		l.keys.agree(m.Body, l.agent.Suite)
		if l.webRTC != nil {
			l.agreeWebRTC(m.Body)
		}
	}
}

// nextHop is the outbound proxy of a phone behind NAT, and else the remote target.
func (l *Leg) nextHop() netip.AddrPort {
	if host := message.Host(l.target); host.IsValid() && !l.agent.NAT {
		return host
	}
	return l.peer
}

func (l *Leg) build(method string, cseq int) *message.Message {
	return l.agent.introduce(&message.Message{Method: method, URI: l.target}).
		Set("Via", l.agent.via()).Set("Max-Forwards", "70").Set("From", l.local).Set("To", l.remote).
		Set("Call-ID", l.callID).Set("CSeq", fmt.Sprint(cseq, " ", method))
}

// ask runs a new request of the dialog; fill may add to it, under mu.
func (l *Leg) ask(method string, fill func(*message.Message)) int {
	a := l.agent
	a.mu.Lock()
	to := l.nextHop()
	a.mu.Unlock()
	return a.authenticate(func() *message.Message {
		a.mu.Lock()
		defer a.mu.Unlock()
		l.cseq++
		request := l.build(method, l.cseq)
		if method == "INVITE" {
			l.invites[request.Transaction()] = request.WithSDP(l.sdp())
		}
		if fill != nil {
			fill(request)
		}
		return request
	}, to, timeout).Status
}

// sibling is an ACK or CANCEL in an INVITE's own transaction (RFC 3261 §9.1, §17.1.1.3).
func sibling(invite *message.Message, method string) *message.Message {
	cseq, _ := invite.CSeq()
	m := invite.Reply(0).Set("CSeq", fmt.Sprint(cseq, " ", method)).Set("Max-Forwards", "70")
	m.Method, m.URI = method, invite.URI
	return m
}

func tagged(user, host string) string {
	return fmt.Sprintf("<sip:%s@%s>;tag=%s", user, host, rand.Text())
}
