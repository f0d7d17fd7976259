package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/probe"
	"stayline/internal/store/quorum"
	ledgerdisk "stayline/internal/store/replica/disk"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/replica/wire"
)

const (
	ledgerDirs diskDirs = "ledger-*"
	// foundingKey holds the ledger's founding.
	foundingKey = "member/ledger"

	// Only the ledger's leader answers these.
	proveLedger probe.Method[struct{}, standing] = "/ledger/prove"
	joinLedger  probe.Method[seat, struct{}]     = "/ledger/join"
)

// founding is agreed in the root, whose members of the moment become the ledger's first.
type founding struct {
	Fork  string `cbor:"1,keyasint"`
	Seats []seat `cbor:"2,keyasint"`
	// Begun is set before any client is served. From then on empty disks mean a loss, and found nothing.
	Begun bool `cbor:"3,keyasint,omitempty"`
}

type standing struct {
	Term  uint64 `cbor:"1,keyasint"`
	Seats []seat `cbor:"2,keyasint"`
}

// ledgerLog is the ledger, as a raftLog.
type ledgerLog struct {
	*supervisor
	root    *supervisor
	state   *voter.State
	retain  int
	archive Archive
	// open is the disk from when it is read or made until a voter takes it.
	open *ledgerdisk.Log
}

func (l *ledgerLog) serve(mux *http.ServeMux) {
	voter.Serve(mux, l.voter)
	proveLedger.Serve(mux, func(ctx context.Context, _ struct{}) (standing, error) {
		v := l.voter()
		if v == nil {
			return standing{}, errStopped
		}
		status, err := v.Commit(ctx)
		return standing{status.Term, status.Seats}, err
	})
	joinLedger.Serve(mux, func(ctx context.Context, joiner seat) (struct{}, error) {
		return struct{}{}, l.admit(ctx, joiner)
	})
}

func (l *ledgerLog) voter() *voter.Voter {
	if r, runs := l.running().(*ledgerServer); runs {
		return r.Voter
	}
	return nil
}

// admit seats a learner in place of the member's old disk.
func (l *ledgerLog) admit(ctx context.Context, joiner seat) error {
	v := l.voter()
	if v == nil {
		return errStopped
	}
	for _, s := range v.Status().Seats {
		if s.Member.Endpoint == joiner.Member.Endpoint {
			if _, err := v.Remove(ctx, s); err != nil {
				return err
			}
		}
	}
	status, err := v.AddLearner(ctx, joiner)
	if _, seated := quorum.Find(status.Seats, joiner.ID); err == nil && !seated {
		return errors.New("another change of members is under way")
	}
	return err
}

func (l *ledgerLog) closeDisk() {
	if l.open != nil {
		_ = l.open.Close() // All that counts is synced.
		l.open = nil
	}
}

func (l *ledgerLog) readDisk() *disk {
	l.closeDisk()
	path, err := ledgerDirs.only(l.dir)
	if err != nil || path == "" || !ledgerdisk.Exists(path) {
		return &disk{Problem: err}
	}
	open, err := ledgerdisk.Open(path)
	if err != nil && ledgerdisk.Unbegun(path) {
		return &disk{}
	}
	if err != nil {
		return &disk{Problem: fmt.Errorf("%w: %w", errBroken, err)}
	}
	l.open = open
	return ledgerDisk(path, open, !mayFound(l.peers.reports()))
}

// ledgerDisk calls a log empty if it never took part in an election, or is a learner's that was sent nothing. But a founder's
// seat is needed once another's log has begun.
func ledgerDisk(path string, open *ledgerdisk.Log, othersBegun bool) *disk {
	held := open.Found
	founder := held.State.GetTerm() == foundingTerm && held.Start.Term == foundingTerm && len(held.Start.Roll.Seats) > 1
	if (held.Start.Index == 0 || held.State.GetTerm() <= foundingTerm) && (!founder || !othersBegun) {
		return &disk{founder: founder}
	}
	found := &disk{Path: path, ID: open.Self.ID, Committed: max(held.State.GetCommit(), held.Start.Index), state: held.State, header: readHeader(path)}
	found.Last.Term, found.Last.Index = held.Last()
	roll := held.Roll(found.Committed)
	for found.Seats = roll.Seats; found.sole() && found.Committed < found.Last.Index; found.Committed++ {
		roll, _ = roll.After(held.Entries[found.Committed-held.Start.Index])
		found.Seats = roll.Seats
	}
	found.Removed = roll.Removed
	return found
}

// create makes a disk for a history, under the founding of the root that runs.
func (l *ledgerLog) create(self seat, h history) (plan, error) {
	root, runs := l.root.running().(*raftServer)
	if !runs {
		return plan{}, errNoRoot
	}
	h.Founding, h.Cluster = uint64(root.Cluster().ID()), l.book.Cluster
	l.closeDisk()
	path, err := l.freshDir(h)
	if err != nil {
		return plan{}, err
	}
	open, err := ledgerdisk.Create(path, self)
	if err == nil {
		l.open = open
	}
	return plan{fresh: true, history: h}, err
}

var errNoRoot = errors.New("waiting for the root")

func (l *ledgerLog) found(ctx context.Context, b *boot, _ []report) (plan, error) {
	ctx, cancel := l.patiently(ctx)
	defer cancel()
	if l.root.running() == nil {
		return plan{}, errNoRoot
	}
	current, err := readRoster(ctx, l.client)
	if err != nil || current.rev == 0 {
		return plan{}, errNoRoot
	}
	agreed, err := agreeFounding(ctx, l.client, newFounding(current.List))
	if err != nil {
		return plan{}, err
	}
	alone := []cluster.Member{l.self}
	roll, forced := ledgerdisk.Roll{Seats: agreed.Seats}, l.binding.given() || l.force.given() && slices.Equal(current.List, alone)
	var begun history
	if forced {
		begun = l.fork(begun)
		begun.Blind = begun.Name // What the lost ledger knew is lost with it.
		// Raft listens to no disk that is removed, and a release without headers goes by the removals.
		roll.Removed = slices.DeleteFunc(l.peers.mention(report{Seats: slices.Concat(agreed.Seats, l.noted.seats)}), func(id raftID) bool { return id == 0 })
		agreed = newFounding(alone)
		roll.Seats = agreed.Seats
	}
	own := slices.IndexFunc(agreed.Seats, func(s seat) bool { return s.Member == l.self })
	switch {
	case forced:
		l.log.Warn("store member begins an empty ledger, on the operator's order")
	case b.found.Problem != nil:
		return plan{}, fmt.Errorf("%w; waiting for a majority to rejoin", b.found.Problem)
	case b.found.founder && !mayFound(l.peers.reports()):
		return plan{}, errReadAgain
	case agreed.Begun || own < 0 || !mayFound(l.peers.reports()):
		return plan{}, errors.New("the disk is empty: waiting for a majority to join")
	}
	founded, err := l.create(agreed.Seats[own], begun)
	if err != nil {
		return plan{}, err
	}
	if founded.alone, err = forced, l.open.Begin(roll, agreed.Fork, l.state.Empty); err == nil && forced {
		err = l.open.Vote(begun.Name.firstTerm())
	}
	return founded, err
}

func newFounding(members []cluster.Member) founding {
	proposed := founding{Fork: rand.Text()}
	for _, member := range members {
		proposed.Seats = append(proposed.Seats, seat{ID: quorum.NewID(), Member: member})
	}
	return proposed
}

// agreeFounding stores a founding unless there is one, and returns the one that holds.
func agreeFounding(ctx context.Context, client store.Client, proposed founding) (founding, error) {
	txn := store.Txn{Reads: []store.Query{{Key: foundingKey}}}
	for {
		result, err := client.Do(ctx, txn)
		if err != nil {
			return founding{}, err
		}
		if found := result.Pages[0].Entries; len(found) > 0 {
			return codec.Decode[founding](found[0].Value)
		}
		txn.If, txn.Then = []store.Cond{{Key: foundingKey}}, []store.Op{{Key: foundingKey, Value: codec.Encode(proposed)}}
	}
}

func (l *ledgerLog) prove(ctx context.Context, leader cluster.Member) ([]seat, uint64, error) {
	after, err := proveLedger.Call(ctx, l.client.Probe(), leader.Endpoint, struct{}{})
	if err != nil {
		return nil, 0, errNoMajority
	}
	return after.Seats, after.Term, nil
}

func (l *ledgerLog) spendVotes(found *disk, term uint64) error {
	if found.hasSpent(term) {
		return nil
	}
	return l.open.Vote(term)
}

// mayJoin follows the root, which alone decides who may be a member.
func (l *ledgerLog) mayJoin(ctx context.Context, _ []seat) error {
	ctx, cancel := l.patiently(ctx)
	defer cancel()
	current, err := readRoster(ctx, l.client)
	if err != nil || current.retired[l.self.Name] || l.root.running() == nil {
		return errors.New("waiting for a seat in the root")
	}
	return nil
}

func (l *ledgerLog) join(ctx context.Context, leader report, _ []seat) (plan, error) {
	self := seat{ID: quorum.NewID(), Member: l.self}
	if _, err := joinLedger.Call(ctx, l.client.Probe(), leader.Member.Endpoint, self); err != nil {
		return plan{}, fmt.Errorf("joining the ledger: %w", err)
	}
	return l.create(self, leader.history())
}

func (l *ledgerLog) start(_ context.Context, plan plan) (server, error) {
	if l.open == nil { // A join failed after it had given up the old disk.
		return nil, errStopped
	}
	if plan.alone && !plan.fresh {
		if err := l.open.GoOnAlone(rand.Text()); err != nil {
			return nil, fmt.Errorf("%w: %w", errBroken, err)
		}
	}
	open := l.open
	l.open = nil
	v, err := voter.Start(voter.Config{
		Disk: open, State: l.state, Dialer: wire.NewDialer(l.self.Endpoint, l.client.TLS()), Retain: l.retain, Log: l.log,
		Stretch: func() int { return l.pace().stretch() }, VotesApart: l.votesApart,
		SendsTail: func() bool { return l.client.Level() >= level.Five },
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBroken, err)
	}
	return &ledgerServer{Voter: v, log: l, plan: plan}, nil
}
