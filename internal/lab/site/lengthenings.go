package site

import (
	"bytes"
	"encoding/json"
	"os"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// lengthenedFor is how long a server keeps asking for a longer lease after it has logged that it does.
const lengthenedFor = 6 * time.Second

// Lengthenings are the times at which a server logged that it asked for a longer lease. The lab cannot read its renewals.
type Lengthenings []Lengthening

// Lengthening is one line of the log.
type Lengthening struct {
	Time    time.Time       `json:"time"`
	Message string          `json:"msg"`
	Lease   scenario.Millis `json:"lease_ms"`
}

// ReadLengthenings reads a server's log.
func ReadLengthenings(path string) (asked Lengthenings, err error) {
	log, err := os.ReadFile(path)
	for line := range bytes.Lines(log) {
		var entry Lengthening
		if json.Unmarshal(line, &entry) == nil && entry.Message == "lease lengthened" {
			asked = append(asked, entry)
		}
	}
	return asked, err
}

// At returns the longest lease that the server may have been asking for at a time, or zero for the configured one.
func (asked Lengthenings) At(at trace.Time, configured time.Duration) (longest time.Duration) {
	for _, entry := range asked {
		// The line is written a moment after the renewal that asked.
		if age := at.Sub(trace.At(entry.Time)); age < lengthenedFor && age > -configured {
			longest = max(longest, entry.Lease.Duration())
		}
	}
	return longest
}
