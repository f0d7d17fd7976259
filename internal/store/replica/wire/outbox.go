package wire

import (
	"context"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/queue"
)

// Outbox sends frames for callers that must not block. They bound how many they have under way.
type Outbox struct {
	frames *queue.Queue[Frame]
	apart  *atomic.Int64
}

// NewOutbox returns an empty outbox.
func NewOutbox() Outbox { return Outbox{queue.New[Frame](), new(atomic.Int64)} }

// Add queues frames.
func (o Outbox) Add(frames ...Frame) {
	for _, frame := range frames {
		o.frames.Put(frame, queue.NoLimit)
	}
	o.frames.Wake()
}

// KeepApart has so much time pass between two writes.
func (o Outbox) KeepApart(apart time.Duration) { o.apart.Store(int64(apart)) }

// Drain sends all that waits in one write, again and again. It closes the connection when that fails or ctx ends.
func (o Outbox) Drain(ctx context.Context, conn *Conn) {
	defer o.frames.Close()
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	for frames := []Frame(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-o.frames.Ready():
		}
		if frames = o.frames.Take(frames); conn.Send(frames...) != nil {
			return
		}
		clear(frames)
		if apart := time.Duration(o.apart.Load()); apart > 0 && len(frames) > 0 {
			clock.Pause(ctx, apart)
		}
	}
}
