package trace

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
)

// Read yields a log's events in the order written, which is only roughly that of time. It stops at the first error.
func Read(r io.Reader) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		decoder := json.NewDecoder(r)
		for line := 1; ; line++ {
			var event Event
			err := decoder.Decode(&event)
			if errors.Is(err, io.EOF) {
				return
			}
			if err != nil {
				yield(Event{}, fmt.Errorf("event %d: %w", line, err))
				return
			}
			if !yield(event, nil) {
				return
			}
		}
	}
}
