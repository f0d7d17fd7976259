package member

import (
	"fmt"
	"slices"

	"stayline/internal/store/quorum"
)

// These rules compare two members' logs, and are pure. Names order histories (see header.go). Within one, each disk has a
// random ID, the log remembers every removal, and terms and indexes order the logs.

// relation is how one log's history stands to another's.
type relation int

const (
	foreign relation = iota // They come from different foundings.
	same
	later // It was forced away from the other.
	earlier
	parted // Either may hold confirmed changes that an operator wants, so no rule settles it.
)

func (r report) history() history {
	if r.History == nil {
		return history{}.at(r.Last.Term)
	}
	return *r.History
}

func (r report) relationTo(other report) relation {
	own, theirs := r.history(), other.history()
	// Two ledgers that were each founded under one root have the same name, and no disk in common.
	forked := own.Founding != 0 && own.Founding == theirs.Founding && own.Name != theirs.Name
	switch {
	case !forked && !slices.ContainsFunc(other.disks(), r.knows):
		return foreign
	case own.Name == theirs.Name && (!r.unseated(other) || !other.unseated(r)):
		return same
	case own.leftBehind(theirs) && !other.unseated(r):
		return later
	case theirs.leftBehind(own) && !r.unseated(other):
		return earlier
	}
	return parted
}

// knows reports whether the history has ever seated a disk.
func (r report) knows(id raftID) bool {
	_, seated := quorum.Find(r.Seats, id)
	return id != 0 && (seated || id == r.ID || slices.Contains(r.Removed, id))
}

// disks lists every ID that the report names.
func (r report) disks() []raftID {
	ids := append(slices.Clone(r.Removed), r.ID)
	for _, s := range r.Seats {
		ids = append(ids, s.ID)
	}
	return ids
}

// unseated reports whether the log has removed a disk that the other still seats.
func (r report) unseated(other report) bool {
	return slices.ContainsFunc(other.Seats, func(s seat) bool { return slices.Contains(r.Removed, s.ID) })
}

// sole reports whether the disk takes itself for the only voter, and so can commit with nobody to vouch for it.
func (r report) sole() bool {
	all := voters(r.Seats)
	return len(all) == 1 && all[0].ID == r.ID
}

// expects reports whether the history has a voter at the other's endpoint, with whichever disk.
func (r report) expects(other report) bool {
	return slices.ContainsFunc(voters(r.Seats), func(s seat) bool { return s.Member.Endpoint == other.Member.Endpoint })
}

// replaces says why the other's disk must never run again, as this history proves. It is empty if it proves nothing.
func (r report) replaces(other report) string {
	_, seatsItself := quorum.Find(other.Seats, other.ID)
	_, seated := quorum.Find(voters(r.Seats), other.ID)
	switch stands := r.relationTo(other); {
	case other.ID == 0:
	case stands == foreign && other.sole() && r.commits() && r.expects(other):
		return fmt.Sprintf("its disk is of another cluster than the one that %s leads, in which this member has a seat", r.Member.Name)
	case stands != later && (stands != same || other.unseated(r)):
	case slices.Contains(r.Removed, other.ID):
		return fmt.Sprintf("its disk belongs to a member that was removed, as %s knows", r.Member.Name)
	// A force of the first two releases began no era, and shows only in its removals.
	case stands == later || seatsItself && !r.knows(other.ID) && r.unseated(other):
		return fmt.Sprintf("its disk is of a history that %s left behind when the store was forced", r.Member.Name)
	// A learner that runs may hear of its promotion a moment before the leader has applied it.
	case other.sole() && seated && slices.ContainsFunc(voters(r.Seats), func(s seat) bool { return s.ID != other.ID && (!r.Running || !other.Running || !other.knows(s.ID)) }):
		return fmt.Sprintf("its disk is old: it is from when this member was the only one, as %s knows", r.Member.Name)
	}
	return ""
}

// replaced returns the first reason that any of some reports gives against a disk.
func (r report) replaced(by []report) string {
	for _, other := range by {
		if reason := other.replaces(r); reason != "" {
			return reason
		}
	}
	return ""
}

// mayFollow reports whether a leader's history may decide what becomes of this disk. One that has never heard of it
// has no proof that the disk holds nothing of its own, unless this member's place there has another cluster's disk.
func (r report) mayFollow(leader report) bool {
	switch stands := leader.relationTo(r); {
	case r.ID == 0:
		return true
	case stands == foreign:
		return leader.expects(r)
	default:
		return stands == same && leader.knows(r.ID) || leader.replaces(r) != ""
	}
}

// yields reports whether a running member must stop, so that two histories that have parted do not both confirm changes.
// It keeps its disk, so a wrong clock can only stop the wrong one until the operator has chosen.
func (r report) yields(to report) bool {
	return to.commits() && r.relationTo(to) == parted && to.history().Name >= r.history().Name
}

// dispute says why a member must not start beside the answers, whose histories it cannot be ranked with.
func dispute(own report, answers []report) string {
	all := append([]report{own}, answers...)
	for _, other := range answers {
		replaced := other.replaced(all) != ""
		switch stands := own.relationTo(other); {
		case stands == foreign:
		case replaced && other.Running && other.sole():
			return fmt.Sprintf("waiting for %s to stop using a disk from when it was the only member", other.Member.Name)
		case !replaced && (stands == parted || other.commits()):
			return fmt.Sprintf("%s has a history of this cluster that has parted from this disk's, and either may hold confirmed changes; "+
				"stop the members of the one to give up, and in their data_dir move store/raft-* to store/aside/ and store/ledger-* to store/unmerged/", other.Member.Name)
		}
	}
	return ""
}

// kin returns the answers with the disks of other histories left out, as if those were empty.
func kin(own report, answers []report) []report {
	all, ours := append([]report{own}, answers...), slices.Clone(answers)
	for i, other := range answers {
		if own.relationTo(other) == foreign || other.replaced(all) != "" {
			ours[i] = report{Member: other.Member}
		}
	}
	return ours
}
