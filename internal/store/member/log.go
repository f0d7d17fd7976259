package member

import (
	"context"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store/quorum"
)

// A member votes in two Raft logs, the root and the ledger. The rules for starting, for elections and for learners
// are written once, against these two interfaces, and each log is held to them by itself.

// raftLog is a log whose server is stopped.
type raftLog interface {
	// readDisk says what the member's files hold.
	readDisk() *disk
	// found begins the log, for a member without a disk that finds no leader. Its error says what it waits for.
	found(ctx context.Context, b *boot, answers []report) (plan, error)
	// prove has the others commit a write, and returns their seats and term from after it, also with errRetired.
	prove(ctx context.Context, leader cluster.Member) ([]seat, uint64, error)
	// spendVotes records that the member has voted in every term up to one in which the others committed without it,
	// since an old disk may have forgotten such a vote. One forgotten in a later term is harmless: that candidate's
	// log lacks the write, and any majority has a member that holds it.
	spendVotes(found *disk, term uint64) error
	// obey readies a disk to start as the only member, on the operator's order.
	obey(found *disk, next history) error
	// mayJoin says what the member has to wait for before it tries to join. It changes nothing.
	mayJoin(ctx context.Context, seats []seat) error
	// join gives up the member's old seat and takes a new one as a learner. The old disk is set aside last, when a
	// majority has committed that it no longer counts.
	join(ctx context.Context, leader report, seats []seat) (plan, error)
	// start returns errBroken for a disk that must not be tried again.
	start(ctx context.Context, plan plan) (server, error)
}

// server is one run of a log's Raft.
type server interface {
	id() raftID
	leaderID() raftID // 0 if it knows of none.
	position() position
	seats() []seat // In order of ID.
	// elected is closed when a leader is next known, where there was none or another.
	elected() <-chan struct{}
	// followed reports whether the member has ever had a leader.
	followed() bool
	// describe adds what only this log reports.
	describe(own *report)
	// answered says that a member has just answered a greeting.
	answered(member cluster.Member)
	// withheld says why it answers no client yet, if that is so.
	withheld() string
	// settled reports whether an operator's order to go on alone has been carried out, or is not needed.
	settled(ctx context.Context) bool
	// alone reports whether it runs on such an order.
	alone() bool

	// ledAt is when Raft last heard a leader.
	ledAt() time.Time
	forgetLeader(ctx context.Context)
	// campaign gives way to those of members that come earlier in the order, if there is one.
	campaign(ctx context.Context, order ...raftID)
	// transfer hands leadership over, and gives up when ctx ends.
	transfer(ctx context.Context, heir raftID)
	// promote does nothing for a learner that Raft does not find ready.
	promote(ctx context.Context, s seat) error
	remove(ctx context.Context, s seat) error

	// duties run beside the server until ctx ends.
	duties() []func(context.Context)
	// guard returns what watch returns, or the server's failure if that comes first.
	guard(watch func() error) error
	// stopped says why the server has stopped by itself, if it has.
	stopped() error
	// close stops the server, once wait has returned, and returns its failure if it had one.
	close(wait func()) error
}

type (
	raftID = quorum.ID
	seat   = quorum.Seat
)

func voters(seats []seat) []seat { return quorum.Voters(seats) }

func membersOf(seats []seat) (members []cluster.Member) {
	for _, s := range seats {
		members = append(members, s.Member)
	}
	return members
}

func leads(r server) bool { return r.leaderID() == r.id() }

func votes(r server) bool {
	own, seated := quorum.Find(r.seats(), r.id())
	return seated && !own.Learner
}

func leaderOf(r server) (seat, bool) { return quorum.Find(r.seats(), r.leaderID()) }

// plan says how to start a server.
type plan struct {
	path    string
	history history
	fresh   bool // The disk is new: a founder's or a learner's.
	// The root's founders derive their IDs from the token in founding.
	founders []cluster.Member
	founding string
	alone    bool
	sole     bool   // A kept disk has no other voter.
	unbroken bool   // See report.Unbroken.
	logStart uint64 // The index of a kept disk's last snapshot.
}
