// Package sim runs a whole cluster on a virtual clock. The leases, servers, calls, registrars and trunks are
// the real code, and the phones are the lab's; the network, the store's replication, the gate and the relay
// are models. A Plan decides everything, so a failure repeats exactly.
package sim

import (
	"context"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"strings"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/provision/directory"
)

// Plan is one run.
type Plan struct {
	Seed    uint64
	Servers int
	// Separate puts the store's members on nodes of their own.
	Separate bool
	Fixed    bool // Addresses do not move.
	Lease    time.Duration
	Move     config.Move // What the servers are told of the time that an address takes to move.
	// The nodes are dealt out to Sites, if there are any, which are SiteRTT apart.
	Sites   int
	SiteRTT time.Duration
	// Routed gives each site a segment of its own, which its addresses cannot leave.
	Routed bool
	// NoStandbys leaves all audio to the fence in the store, as the engine with a socket for each port does.
	NoStandbys bool
	// HangFor is how long the store takes to answer again after each fault.
	HangFor time.Duration
	// JamFor is how long the ledger saves no call after an emergency number is dialled.
	JamFor time.Duration
	// Rough adds loss, duplicates, long delays, late commits and clocks that run at different rates.
	Rough bool
	// Connected puts half the phones on TCP.
	Connected bool
	// Hasty parties talk for longer, and go on with their stories though an outage has silenced them.
	Hasty bool
	// Moving has connections move with their address in a drain, as TLS does between real servers.
	Moving bool
	// Connections is how many each address is said to have, which paces a drain.
	Connections int
	// Reticent parties often mute for a while, and some of them ignore OPTIONS.
	Reticent bool
	// Office adds feature servers and lamps, for OfficeStories.
	Office bool
	// Signed has trunks sign and verify, and mobiles woken. It does not go with Office.
	Signed bool
	// Queues gives the tenants queues, for QueueStories.
	Queues bool
	// Recorded has every call recorded, and paused for a while. It does not go with Office.
	Recorded bool
	// Followed has every call make events, and judges them.
	Followed bool
	// Unfinished keeps the cluster at the lowest level, as in an upgrade that has not been finished.
	Unfinished bool
	// AsksHolders has an heir ask before a claim whether connections hold any of the lost owner's messages. None ever does.
	AsksHolders bool
	// MaxCalls is each server's limit, if it is to be met.
	MaxCalls int
	// Calls names the stories that are played, at the same time.
	Calls  []string
	Faults []Fault
}

func (p Plan) level() level.Level {
	if p.Unfinished {
		return level.Oldest
	}
	return level.Highest
}

// Outcome is what a run found.
type Outcome struct {
	// Broken is the first promise that was broken, or nil.
	Broken error
	// Steps is the number of things that servers did for calls: sends, writes and orders to a relay.
	Steps int
	// Takeovers counts the claims of a fenced server's calls.
	Takeovers int
	// StandIns counts the addresses that a standby began to relay.
	StandIns int
	// Told counts the stories that reached their end. The others lost a call that was not yet saved, or a transfer.
	Told  int
	Bills Bills
	// Digest is the same for two runs only if they sent and wrote at the same times.
	Digest uint64
}

// runLimit ends a run that is getting nowhere. Clearing an end that has vanished takes a few SIP timeouts.
const runLimit = 8 * time.Minute

type world struct {
	scheduler
	plan  Plan
	rand  *rand.Rand
	trace io.Writer // Nil for none.

	nodes        []*node
	incarnations map[ident.Incarnation]*incarnation
	store        replicas
	// routes gives the incarnation to which the network delivers each service address.
	routes map[netip.Addr]*incarnation
	moves  map[netip.Addr][]time.Duration // When each was handed to another.
	street street
	judge  judge
	faults faults
	sounds sounds
	// changed is the provisioning once a phone has changed it.
	changed *directory.Snapshot

	foreseen  string // The part of an error's text that a story causes servers to log.
	elections []span
	holdUps   []time.Duration // When a write or a message between servers began to be slow.
	digest    hash.Hash64
	outcome   Outcome
}

// Run plays a plan, and describes what happens to trace unless that is nil.
func Run(plan Plan, trace io.Writer) (outcome Outcome) {
	w := &world{
		plan: plan, rand: rand.New(rand.NewPCG(plan.Seed, 1)), trace: trace, digest: fnv.New64a(),
		incarnations: map[ident.Incarnation]*incarnation{}, routes: map[netip.Addr]*incarnation{},
		moves: map[netip.Addr][]time.Duration{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			w.fail("panic: %v\n%s", cause, debug.Stack())
		}
		w.street.close()
		outcome = w.outcome
		outcome.Digest = w.digest.Sum64()
	}()
	w.judge.open(w)
	w.openRecordings()
	w.found()
	w.openEvents()
	w.street.open(w)
	for w.outcome.Broken == nil && !w.judge.finished {
		w.step()
	}
	w.judgeRecordings()
	w.judgeEvents()
	return w.outcome
}

func (w *world) fail(format string, args ...any) {
	if w.outcome.Broken == nil {
		w.outcome.Broken = fmt.Errorf("at %v: "+format, append([]any{w.now.Round(time.Millisecond)}, args...)...)
		w.note("BROKEN %v", w.outcome.Broken)
	}
}

func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f "+format+"\n", append([]any{w.now.Seconds()}, args...)...)
	}
}

func (w *world) newThread() *thread { return &thread{scheduler: &w.scheduler} }

func (w *world) newRand() *rand.Rand { return rand.New(rand.NewPCG(w.rand.Uint64(), 2)) }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)+1))
}

// mishap is true with the given probability in a rough run, and never otherwise.
func (w *world) mishap(probability float64) bool {
	return w.plan.Rough && w.rand.Float64() < probability
}

// delay draws the time of one hop between nodes. In a rough run a few take up to worst.
func (w *world) delay(worst time.Duration) time.Duration {
	if w.mishap(0.02) {
		if worst == lateCommit {
			w.holdUps = append(w.holdUps, w.now)
		}
		return w.between(time.Millisecond, worst)
	}
	return w.between(100*time.Microsecond, time.Millisecond)
}

// slowSince reports whether a write or a message between servers may have been held up since the given time.
func (w *world) slowSince(at time.Duration) bool {
	return max(w.store.stalled, w.store.ledgerStalled) > at || len(w.holdUps) > 0 && w.holdUps[len(w.holdUps)-1]+lateCommit > at
}

// logHandler traces a server's log, and takes an error in it for a failure.
type logHandler struct {
	world *world
	who   string
}

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError || h.world.trace != nil
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	text := record.Message
	record.Attrs(func(attr slog.Attr) bool {
		text += " " + attr.String()
		return true
	})
	h.world.note("%s: %s", h.who, text)
	if record.Level >= slog.LevelError && (h.world.foreseen == "" || !strings.Contains(text, h.world.foreseen)) {
		h.world.fail("%s logged an error: %s", h.who, text)
	}
	return nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h logHandler) WithGroup(string) slog.Handler      { return h }
