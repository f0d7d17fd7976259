package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
)

func TestSIPCarriesTheMarkOfSignalling(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	phone, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.ip, sipPort)))
	nettest.Must(t, err)
	defer phone.Close()
	raw, err := phone.SyscallConn()
	nettest.Must(t, err)
	nettest.Must(t, rawconn.Control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_RECVTOS, 1) }))
	nettest.Must(t, phone.SetDeadline(time.Now().Add(patience)))
	_, err = phone.Write([]byte("\r\n\r\n"))
	nettest.Must(t, err)
	pong, control := make([]byte, 16), make([]byte, 64)
	_, length, _, _, err := phone.ReadMsgUDP(pong, control)
	nettest.Must(t, err)
	_, class, _, err := unix.ParseOneSocketControlMessage(control[:length])
	if nettest.Must(t, err); class[0]>>2 != dscp {
		t.Errorf("it has the class %d", class[0])
	}
}
