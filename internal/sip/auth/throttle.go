package auth

import (
	"hash/maphash"
	"net/netip"
	"time"

	"stayline/internal/base/inet"
	"stayline/internal/sip/recent"
)

// attempt is one try at an account's password.
type attempt struct {
	caller Caller
	source netip.AddrPort
}

// scope picks the attempts that share one allowance of wrong passwords.
type scope struct {
	account, ip, port bool
	reads             bool // It counts reads of the store instead.
	burst             int
	refill            time.Duration // One more wrong password is allowed after each.
}

// The narrow scopes run out first, and an attempt that they refuse costs the wide ones nothing. So one phone with
// a wrong password, or one scanner, does not use up the allowance of the office that shares its IP address.
var (
	ownFlow       = scope{account: true, ip: true, port: true, burst: 10, refill: 30 * time.Second}
	accountFromIP = scope{account: true, ip: true, burst: 10, refill: 30 * time.Second}
	anyFromPort   = scope{ip: true, port: true, burst: 50, refill: time.Second}
	anyFromIP     = scope{ip: true, burst: 500, refill: 200 * time.Millisecond}
	accountAtAll  = scope{account: true, burst: 50, refill: 5 * time.Second}
)

// readScopes bound the reads of the store that refused attempts cause.
var readScopes = []scope{
	{reads: true, ip: true, port: true, burst: 50, refill: 200 * time.Millisecond},
	{reads: true, burst: 1000, refill: time.Millisecond},
}

const throttleLimit = 1 << 17

// throttle slows password guessing. It keeps hashes, so that long names cost it no memory.
type throttle struct {
	seed    maphash.Seed
	debts   *recent.Map[uint64, time.Time] // When each scope's allowance is whole again.
	trusted *recent.Map[uint64, struct{}]
}

func newThrottle() *throttle {
	return &throttle{
		seed:    maphash.MakeSeed(),
		debts:   recent.New[uint64, time.Time](throttleLimit),
		trusted: recent.New[uint64, struct{}](throttleLimit),
	}
}

func (t *throttle) key(s scope, a attempt) uint64 {
	var key struct {
		caller Caller
		ip     netip.Addr
		port   uint16
		reads  bool
	}
	key.reads = s.reads
	if s.account {
		key.caller = a.caller
	}
	if s.ip {
		key.ip = inet.Source(a.source.Addr())
	}
	if s.port {
		key.ip, key.port = a.source.Addr(), a.source.Port()
	}
	return maphash.Comparable(t.seed, key)
}

// scopes leaves out those that strangers could exhaust, for a phone that has proved itself from this source.
func (t *throttle) scopes(a attempt) []scope {
	for _, s := range []scope{ownFlow, accountFromIP} {
		if _, known := t.trusted.Get(t.key(s, a)); known {
			return []scope{s}
		}
	}
	return []scope{accountFromIP, anyFromPort, anyFromIP, accountAtAll}
}

func (t *throttle) allows(now time.Time, a attempt) bool { return t.hasRoom(now, t.scopes(a), a) }

func (t *throttle) failed(now time.Time, a attempt) { t.charge(now, t.scopes(a), a) }

// mayRead counts a read of the store for a refused attempt, if there is room for one.
func (t *throttle) mayRead(now time.Time, a attempt) bool {
	room := t.hasRoom(now, readScopes, a)
	if room {
		t.charge(now, readScopes, a)
	}
	return room
}

func (t *throttle) hasRoom(now time.Time, scopes []scope, a attempt) bool {
	for _, s := range scopes {
		if whole, owed := t.debts.Get(t.key(s, a)); owed && whole.Sub(now) > time.Duration(s.burst-1)*s.refill {
			return false
		}
	}
	return true
}

func (t *throttle) charge(now time.Time, scopes []scope, a attempt) {
	for _, s := range scopes {
		key := t.key(s, a)
		whole, _ := t.debts.Get(key)
		if whole.Before(now) {
			whole = now
		}
		t.debts.Put(key, whole.Add(s.refill))
	}
}

func (t *throttle) trust(a attempt) {
	t.trusted.Put(t.key(ownFlow, a), struct{}{})
	t.trusted.Put(t.key(accountFromIP, a), struct{}{})
}

// knowsFlow reports whether the account has proved itself from this very address and port.
func (t *throttle) knowsFlow(a attempt) bool {
	_, known := t.trusted.Get(t.key(ownFlow, a))
	return known
}
