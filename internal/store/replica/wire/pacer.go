package wire

import (
	"context"
	"io"
	"math"
	"time"

	"stayline/internal/base/clock"
)

const (
	// ChunkSize is the least that a Pacer lets through in one round trip.
	ChunkSize = 64 << 10
	maxBurst  = 16 << 20
	// burstTime is how long one burst may keep the link to itself.
	burstTime = 5 * time.Millisecond
	// echoWithin gives up on a member that is frozen.
	echoWithin = 10 * time.Second
)

// Pacer keeps a member's catching up from starving the leader's link, whose speed it need not know. After each
// burst it waits for an echo. What that took beyond a bare round trip is how long the burst filled the link: it
// leaves the link alone for as long again, and sizes the next burst to take burstTime.
type Pacer struct {
	conn        *Conn
	burst, sent int
	began, last time.Time
	roundTrip   time.Duration
	echoes      chan struct{} // Closed when the connection ends.
}

// NewPacer paces a connection whose other end sends nothing but echoes.
func NewPacer(conn *Conn) *Pacer {
	p := &Pacer{conn: conn, burst: ChunkSize, roundTrip: math.MaxInt64, echoes: make(chan struct{}, 1)}
	go func() {
		defer close(p.echoes)
		for _, err := conn.Read(); err == nil; _, err = conn.Read() {
			p.echoes <- struct{}{}
		}
	}()
	return p
}

// Ended receives when the connection has ended, which a writer would learn only by losing a message.
func (p *Pacer) Ended() <-chan struct{} { return p.echoes }

// Close ends the connection.
func (p *Pacer) Close() {
	p.conn.Close()
	for range p.echoes { //nolint:revive // Waits for the reader.
	}
}

// Write is the connection's, but blocks at the end of a burst.
func (p *Pacer) Write(ctx context.Context, frame Frame) error {
	if p.sent == 0 || time.Since(p.last) > burstTime {
		asked := time.Now()
		if p.sent = 0; p.roundTrip == math.MaxInt64 {
			if err := p.Echo(); err != nil {
				return err
			}
			p.roundTrip = time.Since(asked)
		}
		p.began = time.Now()
	}
	p.conn.Write(frame)
	p.last = time.Now()
	if p.sent += len(frame.Body); p.sent < p.burst {
		return nil
	}
	if err := p.Echo(); err != nil {
		return err
	}
	took := time.Since(p.began)
	p.sent, p.roundTrip = 0, min(p.roundTrip, took)
	busy := took - p.roundTrip
	if busy < burstTime {
		p.burst = min(2*p.burst, maxBurst)
	} else {
		p.burst = max(p.burst*3/4, ChunkSize)
	}
	clock.Pause(ctx, min(busy, 20*burstTime)) // A longer wait was a lost packet or a pause, not a full link.
	return ctx.Err()
}

// Echo returns once the other end has taken all that was written.
func (p *Pacer) Echo() error {
	defer time.AfterFunc(echoWithin, p.conn.Close).Stop()
	if err := p.conn.Send(Frame{Kind: Echo}); err != nil {
		return err
	}
	if _, open := <-p.echoes; !open {
		return io.ErrUnexpectedEOF
	}
	return nil
}
