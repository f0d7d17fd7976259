package agent

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/url"
	"time"

	"stayline/audit/history"
	"stayline/audit/message"
)

// Dial starts a call. The channel is closed once it is answered or has failed.
func (a *Agent) Dial(call int, from, uri string) (*Leg, <-chan struct{}, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	l, err := a.newLeg(call, rand.Text(), a.server)
	if err != nil {
		return nil, nil, err
	}
	l.seen.Caller, l.local, l.remote, l.target = true, tagged(from, a.Domain), "<"+uri+">", uri
	settled := make(chan struct{})
	go func() {
		defer close(settled)
		status := l.ask("INVITE", func(m *message.Message) { l.invite = m })
		if status == 0 {
			a.failOver(l.peer)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		switch {
		case l.seen.Answered != 0:
		case status == 0:
			l.end(history.TimedOut)
		default:
			l.seen.Status = status
			l.end(history.Refused)
		}
	}()
	return l, settled, nil
}

// Answer accepts a ringing call, unless it is over.
func (l *Leg) Answer() {
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	if l.seen.Ending == "" {
		l.seen.Status, l.seen.Answered = 200, history.Now()
		l.accept(l.invite, l.peer)
		go l.speak()
	}
}

// Cancel withdraws a call that rings (RFC 3261 §9.1).
func (l *Leg) Cancel() {
	l.agent.mu.Lock()
	invite, ringing := l.invite, l.seen.Admitted && l.seen.Status == 0
	l.agent.mu.Unlock()
	if ringing {
		l.agent.transact(sibling(invite, "CANCEL"), l.peer, timeout)
	}
}

// Replay sends the first INVITE again, as a network that has delayed a copy would.
func (l *Leg) Replay() {
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	l.agent.send(l.invite, l.peer)
}

// HangUp ends the leg at once, and then waits for the answer to its BYE.
func (l *Leg) HangUp(why history.Ending) {
	l.agent.mu.Lock()
	needsBye := l.end(why) && l.seen.Answered != 0
	l.agent.mu.Unlock()
	if needsBye {
		l.ask("BYE", nil)
	}
}

// Hold holds or resumes the call. Every second leg goes on sending while it holds, as sendonly allows.
func (l *Leg) Hold(holding bool) error {
	return l.reinvite(func() error {
		l.holding = holding
		l.sdpVersion++
		return nil
	})
}

// Move takes the party's audio to a new port, and with SRTP to a new key. It listens on both (RFC 3264 §8.3.1).
// A browser only offers the same again.
func (l *Leg) Move() error {
	if l.agent.Browser {
		return l.Hold(false)
	}
	old := l.sockets[len(l.sockets)-1]
	defer retire(old)
	return l.reinvite(l.openAudio)
}

// reinvite makes a change, under mu, and offers it until the cluster takes it or refuses it for good.
func (l *Leg) reinvite(change func() error) error {
	a := l.agent
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		a.mu.Lock()
		if l.seen.Ending != "" {
			a.mu.Unlock()
			return fmt.Errorf("leg %d ended before its re-INVITE", l.ID)
		}
		if l.unacked != 0 || l.renewing() { // RFC 3261 §14.1
			a.mu.Unlock()
			Sleep(a.ctx, frame)
			continue
		}
		err := change()
		change, l.offering = func() error { return nil }, err == nil
		a.mu.Unlock()
		if err != nil {
			return err
		}
		status := l.ask("INVITE", nil)
		a.mu.Lock()
		l.offering = false
		a.mu.Unlock()
		switch status {
		case 200:
			return nil
		case 491, 500:
			Sleep(a.ctx, mathrand.N(2*time.Second))
		default:
			return fmt.Errorf("leg %d: the re-INVITE got %d", l.ID, status)
		}
	}
	return fmt.Errorf("leg %d: no re-INVITE was taken in %v", l.ID, timeout)
}

// Refer transfers the leg's peer to a URI, in place of the dialog of replaces if that is not nil, and waits for the outcome.
func (l *Leg) Refer(uri string, replaces *Leg) error {
	responded := make(chan int, 1)
	go func() {
		responded <- l.ask("REFER", func(m *message.Message) {
			if replaces != nil {
				uri += "?Replaces=" + url.QueryEscape(fmt.Sprintf("%s;to-tag=%s;from-tag=%s",
					replaces.callID, message.Param(replaces.remote, "tag"), message.Param(replaces.local, "tag")))
			}
			m.Set("Refer-To", "<"+uri+">")
		})
	}()
	// The NOTIFY may overtake the response (RFC 6665 §4.1.2.4).
	status, deadline := 202, time.After(3*timeout)
	for status == 202 {
		select {
		case status = <-responded:
		case status = <-l.transferred:
		case <-deadline:
			return fmt.Errorf("leg %d: no NOTIFY told the transfer's outcome", l.ID)
		}
	}
	if status != 200 {
		return fmt.Errorf("leg %d: the transfer got %d", l.ID, status)
	}
	return nil
}
