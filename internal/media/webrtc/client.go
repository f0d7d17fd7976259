package webrtc

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/logging"
)

const (
	// handshakeTime allows for five losses of one flight.
	handshakeTime = 10 * time.Second
	firstRepeat   = 200 * time.Millisecond
	// A server's part of a handshake is two or three datagrams. One that has sent maxDatagrams is refused.
	maxDatagrams = 48
)

// Client is our side of one DTLS handshake with an end that insists on being the server. No browser does.
type Client struct{ in chan []byte }

// NewClient returns one that has yet to Run.
func NewClient() *Client { return &Client{make(chan []byte, maxDatagrams)} }

// Take copies a datagram from the server, or drops it if too many wait.
func (c *Client) Take(datagram []byte) {
	select {
	case c.in <- slices.Clone(datagram):
	default:
	}
}

// Run returns within handshakeTime. It gives send each datagram for the server, to keep.
func (c *Client) Run(ctx context.Context, secret Secret, send func([]byte)) (Agreement, error) {
	ctx, stop := context.WithTimeout(ctx, handshakeTime)
	defer stop()
	w := &wire{in: c.in, done: ctx.Done(), stop: stop, send: send}
	conn, err := dtls.ClientWithOptions(w, w.LocalAddr(), dtls.WithCertificates(secret.certificate()), dtls.WithInsecureSkipVerify(true),
		dtls.WithSRTPProtectionProfiles(profiles...), dtls.WithFlightInterval(firstRepeat), dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{Writer: io.Discard}))
	if err != nil {
		return Agreement{}, err
	}
	defer conn.Close()
	err = conn.HandshakeContext(ctx)
	if stop(); err != nil { // Or Close would tell the server that the keys are void.
		return Agreement{}, err
	}
	profile, _ := conn.SelectedSRTPProtectionProfile() // Without one, no keys are extracted.
	state, _ := conn.ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return Agreement{}, errors.New("the DTLS server has no certificate")
	}
	return agree(&state, profile, true, state.PeerCertificates[0])
}

// wire is the net.PacketConn of a Client.
type wire struct {
	in   <-chan []byte
	send func([]byte)
	done <-chan struct{}
	stop func()
	read int
}

func (w *wire) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if w.read++; w.read > maxDatagrams {
		w.stop()
		return 0, nil, net.ErrClosed
	}
	select {
	case datagram := <-w.in:
		return copy(buffer, datagram), w.LocalAddr(), nil
	case <-w.done:
		return 0, nil, net.ErrClosed
	}
}

func (w *wire) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	select {
	case <-w.done:
	default:
		w.send(slices.Clone(datagram))
	}
	return len(datagram), nil
}

func (w *wire) Close() error                   { w.stop(); return nil }
func (*wire) LocalAddr() net.Addr              { return &net.UDPAddr{} }
func (*wire) SetDeadline(time.Time) error      { return nil }
func (*wire) SetReadDeadline(time.Time) error  { return nil }
func (*wire) SetWriteDeadline(time.Time) error { return nil }
