package sip

import (
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
)

// RetryAfter returns the wait that a response asks for, without its comment and parameters (RFC 3261 §20.33).
func RetryAfter(response *sipgo.Response) (wait time.Duration, found bool) {
	value := Value(response, "Retry-After")
	if end := strings.IndexAny(value, " \t(;"); end >= 0 {
		value = value[:end]
	}
	seconds, err := strconv.ParseUint(value, 10, 32)
	return time.Duration(seconds) * time.Second, err == nil
}
