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
)

// allowance is one token's share of a node. A nil one has no limit.
type allowance struct {
	rate    *rate.Limiter
	running atomic.Int32
}

func newAllowance() *allowance {
	return &allowance{rate: rate.NewLimiter(requestsPerSecond, requestBurst)}
}

// begin reports whether a request may run. If so, end must follow.
func (a *allowance) begin() bool {
	if a == nil {
		return true
	}
	if a.running.Add(1) > requestsAtOnce || !a.rate.Allow() {
		a.end()
		return false
	}
	return true
}

func (a *allowance) end() {
	if a != nil {
		a.running.Add(-1)
	}
}
