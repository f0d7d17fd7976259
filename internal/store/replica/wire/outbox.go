package wire

import (
	"context"

	"stayline/internal/base/queue"
)

// Outbox sends frames for callers that must not block. They bound how many they have under way.
type Outbox struct{ frames *queue.Queue[Frame] }

// NewOutbox returns an empty outbox.
func NewOutbox() Outbox { return Outbox{queue.New[Frame]()} }

// Add queues a frame.
func (o Outbox) Add(frame Frame) { o.frames.Add(frame, queue.NoLimit) }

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
	}
}
