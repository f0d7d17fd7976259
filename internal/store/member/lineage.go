package member

import (
	"fmt"
	"slices"

	"stayline/internal/store/quorum"
)

// A log's history is identified by the disks that it has seated and those that it has removed. Each disk has a random
// ID, and a log remembers every removal. So founding begins a history that shares no ID with any other, and forcing
// one that has removed the members it left behind. Terms and indexes order logs only within one history.
// These rules compare histories, and are pure.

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

// related reports whether two histories come from one founding.
func (r report) related(other report) bool { return slices.ContainsFunc(other.disks(), r.knows) }

// era grows with each force, and with nothing else. A force of an old disk cannot remove those that joined later.
func (r report) era() uint64 { return r.Last.Term / forceLeap }

// overtook reports whether the history has removed a disk that the other still seats, or was forced away without
// knowing it. Within one history it is true in one direction at most.
func (r report) overtook(other report) bool {
	forcedAway := r.era() > other.era() && other.Last.Term > foundingTerm && r.related(other)
	return slices.ContainsFunc(other.Seats, func(s seat) bool { return slices.Contains(r.Removed, s.ID) || forcedAway && !r.knows(s.ID) })
}

// rivals reports whether two histories have parted, and each has removed members of the other. No rule settles that.
func (r report) rivals(other report) bool { return r.overtook(other) && other.overtook(r) }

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
	switch {
	case other.ID == 0 || other.overtook(r):
	case slices.Contains(r.Removed, other.ID):
		return fmt.Sprintf("its disk belongs to a member that was removed, as %s knows", r.Member.Name)
	case seatsItself && !r.knows(other.ID) && r.overtook(other):
		return fmt.Sprintf("its disk is of a history that %s left behind when the store was forced", r.Member.Name)
	// A learner that runs may hear of its promotion a moment before the leader has applied it.
	case other.sole() && seated && slices.ContainsFunc(voters(r.Seats), func(s seat) bool { return s.ID != other.ID && (!r.Running || !other.Running || !other.knows(s.ID)) }):
		return fmt.Sprintf("its disk is old: it is from when this member was the only one, as %s knows", r.Member.Name)
	case other.sole() && !r.related(other) && r.commits() && r.expects(other):
		return fmt.Sprintf("its disk is of another cluster than the one that %s leads, in which this member has a seat", r.Member.Name)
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
	switch {
	case r.ID == 0:
		return true
	case !r.related(leader):
		return leader.expects(r)
	}
	// An earlier build tells no removals, so only its other voters can show that its history is the current one.
	vouched := leader.earlier() && !leader.sole() && !r.overtook(leader)
	return !r.rivals(leader) && (leader.knows(r.ID) || leader.replaces(r) != "" || vouched)
}

// earlier reports whether a running member has a build that does not tell its history.
func (r report) earlier() bool { return r.Running && r.Committed == 0 && r.Last.Index > 0 }

// dispute says why a member must not start beside the answers, whose histories it cannot be ranked with.
func dispute(own report, answers []report) string {
	all := append([]report{own}, answers...)
	for _, other := range answers {
		replaced := other.replaced(all) != ""
		switch {
		case !own.related(other):
		case other.commits() && other.earlier():
			return fmt.Sprintf("%s leads with an earlier build, which cannot show that its history has replaced this disk's; upgrade it", other.Member.Name)
		case replaced && other.Running && other.sole():
			return fmt.Sprintf("waiting for %s to stop using a disk from when it was the only member", other.Member.Name)
		case !replaced && (own.rivals(other) || other.commits()):
			return fmt.Sprintf("%s has a history of this cluster that has parted from this disk's, and either may hold confirmed changes; "+
				"stop the members of the one to give up, and move their folder `store` out of data_dir", other.Member.Name)
		}
	}
	return ""
}

// kin returns the answers with the disks of other histories left out, as if those were empty.
func kin(own report, answers []report) []report {
	all, kept := append([]report{own}, answers...), slices.Clone(answers)
	for i, other := range answers {
		if !own.related(other) || other.replaced(all) != "" {
			kept[i] = report{Member: other.Member}
		}
	}
	return kept
}
