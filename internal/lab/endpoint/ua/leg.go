package ua

import (
	"errors"
	"net/netip"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// User is the person at a leg. Its methods may call the leg's.
type User interface {
	// Changed follows the answer, the first ACK, and each new session.
	Changed()
	// Ended is called once, when the leg's record is complete.
	Ended()
	// Notified gives the final result of a transfer.
	Notified(status int)
	// Prompted says whether the parties have just done something that explains a re-INVITE.
	Prompted() bool
}

type state int

const (
	calling state = iota
	ringing
	answered // We sent 200 and wait for the first ACK.
	confirmed
	over
)

// Leg is one dialog and its audio.
type Leg struct {
	trace.End
	Stream *audio.Stream // Nil until a callee accepts.

	agent *Agent
	user  User
	state state
	path  trace.Path
	heard Flow

	// RFC 3261 §12.
	callID              string // The end's SIPCallID, until the dialog is replaced.
	localTag, remoteTag string
	local, remote       string
	target              sip.Uri
	routes              []sip.Uri
	flow                Flow
	sequence            uint32
	remoteSequence      int64 // -1 until the cluster has sent a request.
	numbering           *numbering
	numbered            string // The local tag that numbering is for.

	session  session
	timer    sessionTimer
	reliable reliability
	// incoming is the cluster's INVITE, until it fails or its 200 is acknowledged. offered says that the 200 had the offer.
	incoming    *server
	offered     bool
	stopAckWait func()
	// outgoing is our first INVITE, once it is proceeding. inviting covers any INVITE of ours.
	outgoing  *client
	inviting  bool
	cancelled bool
	// leaving is a hang-up that waits for the first ACK (RFC 3261 §15).
	leaving trace.Cause
}

// Use ties a leg to a call of the lab.
type Use struct {
	Call  trace.CallID
	Quiet bool
	User  User
}

func (a *Agent) newLeg(tag, callID string, flow Flow) *Leg {
	l := &Leg{
		End:   trace.End{ID: trace.EndID(a.World.NextID()), Party: a.Party, SIPCallID: callID, Invited: a.World.Now()},
		agent: a, callID: callID, localTag: tag, flow: flow, remoteSequence: -1, stopAckWait: nothing, timer: sessionTimer{stop: nothing},
	}
	put(&a.legs, tag, l)
	return l
}

func (l *Leg) open(use Use) error {
	a := l.agent
	stream, err := a.World.Audio.Open(a.AudioHost(), audio.Owner{Habits: a.Habits, End: l.ID, Call: use.Call, Seed: a.World.Seed, Quiet: use.Quiet})
	if err != nil {
		return err
	}
	l.Call, l.user, l.Stream = use.Call, use.User, stream
	l.session = session{address: stream.Local(), id: uint32(l.ID)}
	if a.Hidden.IsValid() {
		l.session.address = netip.AddrPortFrom(a.Hidden, stream.HiddenPort())
	}
	if a.Party.Transport == string(scenario.WSS) {
		l.session.browser = newBrowser()
	} else if a.Party.SRTP {
		l.session.key = newKey()
	}
	return nil
}

// DialogID is the Call-ID of the leg's present dialog.
func (l *Leg) DialogID() string { return l.callID }

// Up says whether the leg is answered and not over.
func (l *Leg) Up() bool { return l.state == answered || l.state == confirmed }

// Confirmed says whether the leg is up and its first ACK has passed.
func (l *Leg) Confirmed() bool { return l.state == confirmed }

// Over says whether the leg has ended.
func (l *Leg) Over() bool { return l.state == over }

// TwoWay says whether the leg is up and has agreed to both send and receive.
func (l *Leg) TwoWay() bool { return l.Up() && l.session.agreed() == direction{true, true} }

// Server is where the leg's requests go.
func (l *Leg) Server() netip.AddrPort {
	hop := l.target
	if len(l.routes) > 0 {
		hop = l.routes[0]
	}
	flow := l.agent.usable(l.flow)
	address, ok := Address(hop)
	if !ok || flow.Transport() != scenario.UDP || l.agent.Quirks.OutboundProxyOnly {
		return flow.Server()
	}
	return address
}

func (l *Leg) nextSequence() uint32 {
	l.sequence++
	return l.sequence
}

func (l *Leg) request(method, sdp string, headers ...string) *outgoing {
	request := &outgoing{
		method: method, uri: l.target.String(), from: l.local, to: l.remote, callID: l.callID, routes: l.routes,
		headers: headers, body: sdp, flow: l.agent.usable(l.flow), next: l.Server(), nextSequence: l.nextSequence,
	}
	if method != "ACK" {
		request.sequence = l.nextSequence()
	}
	return request
}

// dialogHeaders go in each INVITE and its 2xx.
func (l *Leg) dialogHeaders() []string {
	contact := "Contact: <" + l.agent.contactURI(l.agent.usable(l.flow)) + ">"
	switch {
	case l.agent.takesRefer():
		return []string{contact, allow + ", REFER"}
	case l.agent.Quirks.NoReplaces:
		return []string{contact, allow}
	}
	return []string{contact, allow, "Supported: replaces"}
}

// retarget takes a new Contact, and keeps to the flow that brought it (RFC 3261 §12.2).
func (l *Leg) retarget(m *Message) {
	if contacts := m.Contacts(); len(contacts) > 0 {
		l.target = contacts[0].Address
	}
	l.flow = m.Flow
}

// read parses and checks the cluster's SDP. One that cannot be used is logged, and gives nil.
func (l *Leg) read(body []byte) *description {
	d, err := parseDescription(body)
	if err == nil && ((d.key != nil) != (l.session.key != nil) || (d.webRTC != nil) != (l.session.browser != nil)) {
		err = errors.New("one side uses SRTP and the other does not")
	}
	if err != nil {
		l.LogError("sdp", err.Error())
		return nil
	}
	// Until the answer, descriptions may come from different forks.
	if earlier := l.session.remote; earlier != nil && l.Up() {
		if fault := d.follows(earlier); fault != "" {
			l.LogError("sdp_version", fault)
		}
	}
	return d
}

// apply starts to use the cluster's description, once ours is written.
func (l *Leg) apply(d *description) {
	l.session.remote = d
	agreed := l.session.agreed()
	err := l.Stream.Negotiate(audio.Session{
		Remote: d.address, Send: agreed.send, Receive: agreed.receive, EventPayloadType: d.eventType,
		SendKey: l.session.key, ReceiveKey: d.key, WebRTC: l.session.browser.with(d.webRTC),
	})
	if err != nil {
		l.LogError("sdp", err.Error())
	}
}

// changed logs a new path, and tells the user.
func (l *Leg) changed() {
	l.logPath()
	l.user.Changed()
}

// hear notes the connection that brought a message of the dialog. The cluster may use either of a phone's two.
func (l *Leg) hear(flow Flow) {
	if flow.Transport() != scenario.UDP {
		l.heard = flow
		l.logPath()
	}
}

func (l *Leg) logPath() {
	if !l.Up() || l.session.remote == nil {
		return
	}
	path := trace.Path{End: l.ID, Call: l.Call, Signal: l.Server(), Anchor: l.session.remote.address}
	if l.heard != nil {
		path.Signal = l.heard.Server()
	}
	if path != l.path {
		l.path = path
		l.agent.World.Log(trace.Event{Path: &path})
	}
}

// RebindWithin has the NAT of a phone with the quirk nat_rebinds change its ports once, before long.
func (l *Leg) RebindWithin(limit time.Duration) {
	const retry = 500 * time.Millisecond
	a := l.agent
	if !a.Quirks.NATRebinds || !a.Party.NAT {
		return
	}
	a.World.Loop.After(a.World.Between(0, limit), func() {
		switch {
		case l.state == over:
		case !l.Confirmed() || !a.World.Audio.Rebind(l.Stream, a.AudioHost()):
			l.RebindWithin(retry)
		case a.Rebind != nil:
			a.Rebind()
		}
	})
}

// LogError logs a dialog error.
func (l *Leg) LogError(kind, detail string) {
	l.agent.World.Log(trace.Event{DialogError: &trace.DialogError{End: l.ID, Call: l.Call, Kind: kind, Detail: detail}})
}

// HangUp ends a leg that is up, with BYE.
func (l *Leg) HangUp(cause trace.Cause) {
	switch l.state {
	case answered:
		l.leaving = cause
	case confirmed:
		world := l.agent.World
		world.farewell++
		l.agent.send(l.request("BYE", ""), func(_ *client, r reply) {
			if final(r.status) {
				world.farewell--
			}
		})
		l.Ended = world.Now().Add(l.agent.Habits.RTT)
		l.Drop(cause)
	}
}

// Drop ends the leg without a word.
func (l *Leg) Drop(cause trace.Cause) {
	if l.state == over {
		return
	}
	if cause == trace.Stuck && l.state == calling && l.cancelled {
		cause = trace.Timeout // The caller did hang up.
	}
	l.state, l.Cause = over, cause
	if l.Ended == 0 {
		l.Ended = l.agent.World.Now()
	}
	l.agent.remember(l.localTag)
	delete(l.agent.legs, l.localTag)
	l.stopAckWait()
	l.timer.stop()
	if s := l.incoming; s != nil && s.status < sip.StatusOK {
		s.respond(sip.StatusRequestTerminated, "")
	} else if s != nil && success(s.status) {
		s.stopRepeating()
	}
	if l.Stream != nil {
		l.Stream.Close()
		l.Audio = l.Stream.Counts()
	}
	record := l.End
	l.agent.World.Log(trace.Event{End: &record})
	if l.user != nil {
		l.user.Ended()
	}
}
