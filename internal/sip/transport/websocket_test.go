package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/gobwas/ws"

	"stayline/internal/base/nettest"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/siptest"
)

const wssPort = 17443

// browser sends each write as one message, and reads the payloads of all frames as a stream.
type browser struct {
	net.Conn
	unread []byte
}

func openWebSocket(tcp net.Conn) (*browser, error) {
	secure := tls.Client(tcp, &tls.Config{InsecureSkipVerify: true})
	_, _, err := ws.Dialer{Protocols: []string{"sip"}}.Upgrade(secure, &url.URL{Host: "server.test", Path: "/"})
	return &browser{Conn: secure}, err
}

func clientFrame(opcode ws.OpCode, last bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opcode, last, payload)))
}

func (b *browser) Write(p []byte) (int, error) { return b.Conn.Write(clientFrame(ws.OpText, true, p)) }

func readFrame(conn net.Conn) (frame ws.Frame, err error) {
	if frame.Header, err = ws.ReadHeader(conn); err == nil {
		frame.Payload = make([]byte, frame.Header.Length)
		_, err = io.ReadFull(conn, frame.Payload)
	}
	return frame, err
}

func (b *browser) Read(p []byte) (int, error) {
	if len(b.unread) == 0 {
		frame, err := readFrame(b.Conn)
		if err != nil {
			return 0, err
		}
		b.unread = frame.Payload
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

func (c *client) sendFrames(frames ...[]byte) {
	_, err := c.Conn.(*browser).Conn.Write(slices.Concat(frames...))
	nettest.Must(c.t, err)
}

// wantControl skips SIP's own pongs.
func (c *client) wantControl(opcode ws.OpCode, start string) {
	c.t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(patience))
	frame, err := readFrame(c.Conn.(*browser).Conn)
	if bytes.Equal(frame.Payload, pong) {
		c.wantControl(opcode, start)
	} else if frame.Header.OpCode != opcode || !bytes.HasPrefix(frame.Payload, []byte(start)) {
		c.t.Fatalf("got %v, %v, want opcode %d with %q", frame, err, opcode, start)
	}
}

func (r *rig) dialWebSocket() (*client, error) {
	tcp, err := net.Dial("tcp", netip.AddrPortFrom(r.ip, wssPort).String())
	nettest.Must(r.t, err)
	conn, err := openWebSocket(tcp)
	return newClient(r.t, conn), err
}

func (r *crashRig) newBrowser(name string) *crashPhone {
	tcp, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", netip.AddrPortFrom(farEnd, wssPort).String())
	nettest.Must(r.t, err)
	conn, err := openWebSocket(tcp)
	nettest.Must(r.t, err)
	p := &crashPhone{client: newClient(r.t, conn), r: r, name: name, tcp: tcp}
	p.port = p.Flow.Remote.Port()
	return p.register()
}

func TestWebSocketsGoOnAfterACrashAtEveryStep(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	phones := map[string]*crashPhone{}
	for step := range steps {
		phones[step] = r.newBrowser(step)
	}
	half, pinger := phones[halfStep], r.newBrowser("a pong is lost")
	for range 2 { // The heir dies in turn.
		var afterwards []func()
		for step, p := range phones {
			if p != half {
				afterwards = append(afterwards, steps[step](p))
			}
		}
		r.path.lose(pinger.port, func(s segment) bool { return s.toPhone })
		pinger.sendFrames(clientFrame(ws.OpPing, true, []byte("there?")))
		pinger.awaitMark("the ping", func(m connection.Mark) bool { return m.WebSocket.Pong != nil })
		request := half.Register()
		rest := clientFrame(ws.OpContinuation, true, request[50:])
		half.sendFrames(clientFrame(ws.OpText, false, request[:50]), rest[:21])
		(&client{Conn: half.tcp, t: t}).awaitAcknowledged()
		time.Sleep(lull) // For the ACKs that the kernel delays.

		r.takeOver(r.crash(), func() {})
		await(t, r.site(nearEnd).arrivals.settled)
		half.sendFrames(rest[21:])
		half.wantAnswered(request)
		r.path.lose(pinger.port, nil)
		for _, p := range phones {
			r.path.lose(p.port, nil)
		}
		for _, check := range afterwards {
			check()
		}
		for _, p := range phones {
			r.Send(p.notice("new"))
			p.want("new")
			request := p.Register()
			p.send(request)
			p.wantAnswered(request)
		}
		pinger.wantControl(ws.OpPong, "there?")
	}
}

func TestAWebSocketMovesInTheMiddleOfAFrame(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r := newDrainRig(t, withCertificate(t, "server.test"))
	c, err := r.dialWebSocket()
	nettest.Must(t, err)
	ok := r.greet(c)
	r.Send(ok)
	c.wantStatus(200)
	frame := clientFrame(ws.OpBinary, true, c.Invite("101"))
	c.sendFrames(frame[:3])
	r = r.pass(func() { c.sendFrames(frame[3:]) })
	if got := await(t, r.arrivals); got.message.CSeq().MethodName != sipgo.INVITE || got.flow != ok.Flow || ok.Flow.Transport != sip.WSS {
		t.Fatalf("%v on %v", got.message.CSeq(), got.flow)
	}
	r.Send(ok)
	c.wantStatus(200)
}

func TestABadMessageKeepsItsWebSocketAndABadFrameEndsIt(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	for status, last := range map[string][]byte{"\x03\xe8": clientFrame(ws.OpClose, true, []byte("\x03\xe8")), "\x03\xea": []byte("\x81\x01a")} {
		p := r.newBrowser(status)
		p.send(bytes.Replace(p.Register(), []byte("Content-Length: 0"), []byte("Content-Length: 9"), 1))
		p.wantStatus(400)
		p.send(append(p.Register(), make([]byte, sip.MaxMessage)...))
		p.wantStatus(513)
		p.send(append(bytes.Replace(p.Register(), []byte("Content-Length: 0\r\n"), nil, 1), "body"...))
		if body := p.awaitRequest().message.Body(); string(body) != "body" {
			t.Errorf("a message without a length has the body %q", body)
		}
		p.sendFrames(last)
		p.wantControl(ws.OpClose, status)
		if _, err := p.next(patience); !errors.Is(err, io.EOF) {
			t.Error(err)
		}
		eventually(t, "the connection and its mark are gone", func() bool { return !r.Connected(p.flow) && len(r.backup.left()) == 0 })
	}
}

// One WebSocket message must never become two SIP messages, or the start of one.
func FuzzDelimitedMessagesAreFramedWhole(f *testing.F) {
	request := (&siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c", Flow: sip.Flow{Remote: netip.AddrPortFrom(nearEnd, 1)}}).Register()
	f.Add(request)
	f.Add(slices.Concat(request, request))
	f.Add(append(bytes.Replace(request, []byte("Content-Length: 0\r\n"), nil, 1), "body"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, _ := sip.Delimit(data)
		message = bytes.TrimLeft(message, "\r\n")
		if size, err := messageSize(message); size != len(message) || err != nil {
			t.Errorf("%d of %d bytes, %v", size, len(message), err)
		}
	})
}
