package site

import (
	"bytes"
	"encoding/json"
	"os"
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
	log, err := os.ReadFile(path)
	for line := range bytes.Lines(log) {
		var entry Lengthening
		if bytes.Contains(line, []byte(message)) && json.Unmarshal(line, &entry) == nil && entry.Message == message && entry.Server == server {
			lengths = append(lengths, entry)
		}
	}
	return lengths, err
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
