package site

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// The lines that a grantor and a server log whenever the length of a server's lease changes.
const (
	Granted = "lease given"
	Asked   = "lease asked for"
)

// logLag is how long after a change its line may be written.
const logLag = 160 * time.Millisecond

// Lengthenings are the lengths that one node logged for one server's lease. The lab cannot read its renewals.
type Lengthenings []Lengthening

// Lengthening is one line of the log. It stands until the next.
type Lengthening struct {
	Time    time.Time       `json:"time"`
	Message string          `json:"msg"`
	Server  ident.NodeName  `json:"server"`
	Lease   scenario.Millis `json:"lease_ms"`
}

// ReadLengthenings reads the lines of one kind about a server from a node's log.
func ReadLengthenings(path, message string, server ident.NodeName) (lengths Lengthenings, err error) {
	lengths, err = readLog[Lengthening](path, message)
	return slices.DeleteFunc(lengths, func(l Lengthening) bool { return l.Server != server }), err
}

// readLog decodes the lines of a node's log that have a message.
func readLog[Line any](path, message string) (lines []Line, err error) {
	log, err := os.ReadFile(path)
	for text := range bytes.Lines(log) {
		var line Line
		if bytes.Contains(text, []byte(`"msg":"`+message+`"`)) && json.Unmarshal(text, &line) == nil {
			lines = append(lines, line)
		}
	}
	return lines, err
}

// At returns the longest lease that may have been running at a time, or zero if the log has none.
func (lengths Lengthenings) At(at trace.Time) (longest time.Duration) {
	for i, entry := range lengths {
		lease := entry.Lease.Duration()
		over := i+1 < len(lengths) && at.Sub(trace.At(lengths[i+1].Time)) > lease
		if !over && trace.At(entry.Time).Sub(at) < logLag {
			longest = max(longest, lease)
		}
	}
	return longest
}
