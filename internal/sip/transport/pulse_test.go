package transport

import (
	"fmt"
	"net"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

// setDeaf has the client's kernel drop all that is sent to it, or stop that.
func (c *client) setDeaf(deaf bool) {
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	nettest.Must(c.t, err)
	nettest.Must(c.t, rawconn.Control(raw, func(fd int) error {
		if !deaf {
			return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
}

// say sends a message of the call "held", and returns its arrival.
func (r *rig) say(c *client, firstLine string, method sipgo.RequestMethod) input {
	c.send(fmt.Appendf(nil, "%s\r\nVia: SIP/2.0/TCP 127.0.0.1;branch=z9hG4bK1\r\nFrom: <sip:a@b>;tag=1\r\nTo: <sip:c@d>;tag=2\r\n"+
		"Call-ID: held\r\nCSeq: 1 %s\r\nMax-Forwards: 70\r\nContent-Length: 0\r\n\r\n", firstLine, method))
	return await(r.t, r.arrivals)
}

func (r *rig) hangUp(c *client) (heldUpSince time.Time) {
	bye := r.say(c, "BYE sip:c@d SIP/2.0", sipgo.BYE)
	return r.HeldUpSince(bye.flow, "held", bye.at)
}

func TestAByeIsKnownToHaveWaitedOnlyInAConnectionThatStalled(t *testing.T) {
	stall := func(r *rig, c *client, flow sip.Flow) time.Time {
		c.setDeaf(true)
		began := clock.Now()
		eventually(r.t, "the stall is noticed", func() bool { return !r.HeldUpSince(flow, "", clock.Now()).IsZero() })
		return began
	}
	for name, play := range map[string]func(r *rig, c *client, flow sip.Flow) (got, want time.Time){
		"no stall": func(r *rig, c *client, _ sip.Flow) (_, _ time.Time) {
			if data, err := c.next(4 * pulseEvery); err == nil {
				r.t.Errorf("it was sent %s", data)
			}
			return r.hangUp(c), time.Time{}
		},
		"a stall": func(r *rig, c *client, flow sip.Flow) (_, _ time.Time) {
			time.Sleep(2 * pulseEvery)
			began := stall(r, c, flow)
			c.setDeaf(false)
			return r.hangUp(c), began
		},
		"a stall, and a new connection": func(r *rig, c *client, flow sip.Flow) (_, _ time.Time) {
			began := stall(r, c, flow)
			return r.hangUp(r.dial("tcp")), began
		},
		"a stall in which the phone repeats what we have": func(r *rig, c *client, flow sip.Flow) (_, _ time.Time) {
			c.setDeaf(true)
			began := r.say(c, "SIP/2.0 200 OK", sipgo.INVITE).at
			stall(r, c, flow)
			return r.hangUp(r.dial("tcp")), began
		},
		"a stall that is over": func(r *rig, c *client, flow sip.Flow) (_, _ time.Time) {
			stall(r, c, flow)
			c.setDeaf(false)
			data, err := c.next(patience)
			nettest.Must(r.t, err)
			c.send(sip.Reply(siptest.Parse[*sipgo.Request](r.t, data), flow, sipgo.StatusOK, "OK").Data)
			time.Sleep(lull)
			return r.hangUp(c), time.Time{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, someIP(), Config{})
			c := r.dial("tcp")
			if got, want := play(r, c, r.say(c, "SIP/2.0 200 OK", sipgo.INVITE).flow); got.Sub(want).Abs() > pulseEvery {
				t.Errorf("it was held up since %v, and not %v", got, want)
			}
		})
	}
}

func TestOnlyAConnectionWithACallHasAPulse(t *testing.T) {
	label := func(id string, method sipgo.RequestMethod, status int) sip.Label {
		return sip.Label{Transaction: sip.Transaction{CallID: id, Method: method}, Status: status, InDialog: true}
	}
	var p pulse
	for _, step := range []struct {
		sip.Label
		wanted bool
	}{
		{label("r", sipgo.REGISTER, 200), false}, {label("s", sipgo.NOTIFY, 0), false}, {label("o", sipgo.OPTIONS, 200), false},
		{label("a", sipgo.INVITE, 180), true}, {label("a", sipgo.INVITE, 486), false},
		{label("b", sipgo.INVITE, 200), true}, {label("b", sipgo.INVITE, 491), true}, {label("c", sipgo.OPTIONS, 0), true},
		{label("b", sipgo.BYE, 0), true}, {label("c", sipgo.OPTIONS, 481), false},
	} {
		if p.note(step.Label, 1); p.wanted() != step.wanted {
			t.Errorf("after %v it is %v", step.Label, p.wanted())
		}
	}
}

// The phone's next message waits for our ACK, and that for the backup.
func TestAMarkThatWaitsForItsBackupHoldsThePeerUp(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.say(p.client, "SIP/2.0 200 OK", sipgo.INVITE)
		time.Sleep(lull)
		r.backup.locked(func() { r.backup.fates[p.port] = unconfirmedMark })
		r.say(p.client, "SIP/2.0 200 OK", sipgo.INVITE)
		time.Sleep(pulseEvery + pulseSlack/2)
		sent := clock.Now()
		r.backup.locked(func() {
			r.backup.fates[p.port] = confirmedMark
			close(r.backup.confirm[p.port])
		})
		eventually(t, "the hold-up is known", func() bool { return !r.HeldUpSince(p.flow, "held", sent).IsZero() })
	})
}
