package admin

import (
	"sync/atomic"

	"golang.org/x/time/rate"
)

// What one issued token may ask of one node. Most requests read the store, which the calls need too.
const (
	requestsPerSecond = 100
	requestBurst      = 200
	requestsAtOnce    = 16
	bytesAtOnce       = 64 << 20
)

// allowance is one token's share of a node. A nil one has no limit.
type allowance struct {
	rate    *rate.Limiter
	running atomic.Int32
	bytes   atomic.Int64
}

func newAllowance() *allowance {
	return &allowance{rate: rate.NewLimiter(requestsPerSecond, requestBurst)}
}

// begin reports whether a request with a body of so many bytes may run. If so, end must follow.
func (a *allowance) begin(bytes int64) bool {
	if a == nil {
		return true
	}
	running, held := a.running.Add(1), a.bytes.Add(weight(bytes))
	if running > requestsAtOnce || weight(bytes) > 0 && held > bytesAtOnce || !a.rate.Allow() {
		a.end(bytes)
		return false
	}
	return true
}

func (a *allowance) end(bytes int64) {
	if a != nil {
		a.running.Add(-1)
		a.bytes.Add(-weight(bytes))
	}
}

// weight lets small bodies pass beside large ones, and the largest pass alone.
func weight(bytes int64) int64 {
	if bytes <= 1<<20 {
		return 0
	}
	return min(bytes, bytesAtOnce)
}
