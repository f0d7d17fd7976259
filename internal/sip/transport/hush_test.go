package transport

import (
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster/gate"
	"stayline/internal/sip"
)

// gatedRig returns a rig behind the kernel's gate, or nil where the test need not go on.
func gatedRig(t *testing.T) *rig {
	if !nettest.Isolate(t) {
		return nil
	}
	return newRig(t, someIP(), Config{Gate: kernelGate(t)})
}

func kernelGate(t *testing.T) *gate.Keeper {
	keeper := gate.New(gate.Config{Log: slog.New(slog.DiscardHandler)})
	var renewing sync.WaitGroup
	t.Cleanup(func() {
		renewing.Wait()
		_ = keeper.Close()
	})
	if err := keeper.Unavailable(); err != nil {
		nettest.Lacks(t, "%v", err)
	}
	renew := func() { keeper.Extend(clock.BootNow().Add(3 * time.Second)) }
	renew()
	renewing.Go(func() {
		for clock.Pause(t.Context(), lull) {
			renew()
		}
	})
	return keeper
}

func smallBuffer(_, _ string, raw syscall.RawConn) error {
	return rawconn.Control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 2048) })
}

func (c *client) unacknowledged() (bytes int) {
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	nettest.Must(c.t, err)
	nettest.Must(c.t, rawconn.Control(raw, func(fd int) (err error) {
		bytes, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return err
	}))
	return bytes
}

func (c *client) awaitAcknowledged() {
	c.t.Helper()
	for deadline := time.Now().Add(patience); c.unacknowledged() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("no ACK came")
		}
	}
}

func TestAPhoneNoticesByItselfADeathBeforeItsBindingIsStored(t *testing.T) {
	r := gatedRig(t)
	if r == nil {
		return
	}
	c := r.dial("tcp")
	c.send(c.Register())
	first := await(t, r.arrivals)
	r.Send(sip.Reply(first.message.(*sipgo.Request), first.flow, 401, "Unauthorized"))
	c.wantStatus(401)
	ok := r.greet(c)
	time.Sleep(2 * lull)
	r.streamOf(ok.Flow).wire.abort(true)
	c.wantReset()
}

func TestARegisteredPhoneIsAcknowledged(t *testing.T) {
	r := gatedRig(t)
	if r == nil {
		return
	}
	c := r.dial("tcp")
	ok := r.greet(c)
	c.send(ping)
	if time.Sleep(lull); c.unacknowledged() == 0 {
		t.Error("its first REGISTER was acknowledged without an answer")
	}
	r.Send(ok)
	c.wantStatus(200)
	if line, err := c.reader.ReadString('\n'); line != "\r\n" {
		t.Errorf("the keep-alive got %q, %v", line, err)
	}
	start := time.Now()
	r.greet(c)
	if c.awaitAcknowledged(); time.Since(start) > longestHush/2 {
		t.Error("it stayed hushed")
	}
}

func TestAPeerThatWaitsForEachACKIsNotHeldUp(t *testing.T) {
	r := gatedRig(t)
	if r == nil {
		return
	}
	c := r.dial("tcp")
	start, data := time.Now(), c.Register()
	for _, part := range [][]byte{data[:10], data[10:20], data[20:30]} {
		c.send(part)
		c.awaitAcknowledged()
	}
	c.send(data[30:])
	if await(t, r.arrivals); time.Since(start) > longestHush/2 {
		t.Error("it had to wait for the end of the hush")
	}
}
