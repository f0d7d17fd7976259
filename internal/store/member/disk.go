package member

import (
	"cmp"

	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/cluster"
	ledgerdisk "stayline/internal/store/replica/disk"
)

// position is the end of a Raft log.
type position struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// compare orders logs as an election does (Raft §5.4.1).
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// foundingTerm is the term of the entries that founders write for themselves, before any election.
const foundingTerm = ledgerdisk.FoundingTerm

// fate says where a disk's files go when it is given up. A later one holds over an earlier.
type fate int

const (
	kept     fate = iota // Aside, until an operator deletes them.
	unmerged             // They may hold call records that the others lack.
	spare                // A majority has shown that they hold nothing of their own.
)

// disk is what a stopped member's files say. With no ID and no Problem it is empty.
type disk struct {
	Path   string
	ID     raftID
	Last   position
	header history
	// Seats and Removed are as of Committed. A sole voter's whole log counts as committed.
	Seats     []seat
	Removed   []raftID
	Committed uint64
	Problem   error // Why it must not be used.

	// remnant is what is known of a disk with a Problem. It may lack the ID, or the seats.
	remnant *disk
	fate    fate
	founder bool // It counts as empty while no member's log has begun, and has a founder's seat.

	start *walpb.Snapshot   // Where the root's log begins.
	tail  []*raftpb.Entry   // The root's entries after Committed.
	state *raftpb.HardState // The last term, and the vote in it.
}

// hasSpent reports whether the disk can vote in no term up to this one.
func (d *disk) hasSpent(term uint64) bool {
	return d.state.GetTerm() > term || d.state.GetTerm() == term && d.state.GetVote() != 0
}

// continues reports whether it is the same disk as before, with a log that is no shorter.
func (d *disk) continues(before *disk) bool {
	return d.Problem == nil && d.ID == before.ID && d.Last.Index >= before.Last.Index
}

func (d *disk) sole() bool { return report{ID: d.ID, Seats: d.Seats}.sole() }

func (d *disk) empty() bool { return d.ID == 0 && d.Problem == nil }

func (d *disk) history() history { return d.header.at(d.Last.Term) }

// announce readies the header for a history that the log is about to begin.
func (d *disk) announce(next history) error {
	next.Name = d.history().Name
	return writeHeader(d.Path, next)
}

// remains is what can be reported of a disk, even of one with a Problem.
func (d *disk) remains(self cluster.Member) report {
	if d.remnant != nil {
		return d.remnant.remains(self)
	}
	own := report{Member: self, ID: d.ID, Last: d.Last, Seats: d.Seats, Removed: d.Removed, History: new(d.history())}
	for _, s := range d.Seats {
		if s.Member.Endpoint == self.Endpoint {
			own.ID = cmp.Or(own.ID, s.ID)
		}
	}
	return own
}
