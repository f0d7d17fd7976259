package trace

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// backlog holds the events of 10,000 calls that all fall silent and are repaired at once.
const backlog = 1 << 17

// rest lets events gather, since waking a thread and writing for each costs more than the event.
const rest = 10 * time.Millisecond

// Writer logs one share's events without ever blocking the endpoints.
type Writer struct {
	share   int
	events  chan Event
	done    chan error
	dropped atomic.Uint64
}

// NewWriter starts a writer, which flushes whenever it has caught up.
func NewWriter(w io.Writer, share int) *Writer {
	writer := &Writer{share: share, events: make(chan Event, backlog), done: make(chan error, 1)}
	go func() { writer.done <- writer.drain(bufio.NewWriterSize(w, 1<<16)) }()
	return writer
}

// Log queues an event, at the present time unless it has one. The caller no longer changes what the event points to.
func (w *Writer) Log(event Event) {
	event.Share = w.share
	if event.At == 0 {
		event.At = At(time.Now())
	}
	select {
	case w.events <- event:
	default:
		w.dropped.Add(1)
	}
}

// Close writes what is queued. It fails if any event was lost, since such a log cannot be judged.
func (w *Writer) Close() error {
	close(w.events)
	err := <-w.done
	if dropped := w.dropped.Load(); dropped > 0 {
		err = errors.Join(err, fmt.Errorf("%d events were lost because the log was written too slowly", dropped))
	}
	return err
}

func (w *Writer) drain(out *bufio.Writer) error {
	encoder := json.NewEncoder(out)
	for event := range w.events {
		err := encoder.Encode(event)
		if err == nil && len(w.events) == 0 {
			err = out.Flush()
			time.Sleep(rest)
		}
		if err != nil {
			return fmt.Errorf("write the endpoints' log: %w", err)
		}
	}
	return out.Flush()
}
