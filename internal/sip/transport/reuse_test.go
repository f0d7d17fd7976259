package transport

import (
	"net"
	"net/netip"
	"testing"

	"stayline/internal/base/nettest"
)

func TestAConnectionFromTheSamePortIsAnotherFlow(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	first := r.dial("tcp")
	forFirst := r.greet(first)
	nettest.Must(t, first.Conn.(*net.TCPConn).SetLinger(0))
	nettest.Must(t, first.Close())

	conn, err := (&net.Dialer{LocalAddr: first.LocalAddr()}).Dial("tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.Port).String())
	nettest.Must(t, err)
	second := newClient(t, conn)
	forSecond := r.greet(second)

	r.Send(forFirst)
	if data, err := second.next(lull); err == nil {
		t.Fatalf("the second phone got the first one's message:\n%s", data)
	}
	if failed := await(t, r.failures); failed.Flow != forFirst.Flow || r.Connected(forFirst.Flow) {
		t.Fatalf("%v failed, and the first flow is connected: %t", failed.Flow, r.Connected(forFirst.Flow))
	}
	r.Send(forSecond)
	second.wantStatus(200)
}
