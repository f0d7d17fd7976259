package member

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"stayline/internal/store"
)

// The rules by which a stopped member may vote again. They are pure, and judge puts them together.
// Raft assumes that a member remembers what it acknowledged, and a disk alone cannot show that it does.

// mayFound reports whether no member that answered has ever had a leader.
func mayFound(answers []report) bool {
	return !slices.ContainsFunc(answers, func(r report) bool { return r.Damaged || r.Leader != 0 || r.Last.Term > foundingTerm })
}

// commits reports whether the member leads, with a majority behind it. Only a leader's own word counts: followers
// go on naming one that has lost the majority, and a learner does so for ever.
func (r report) commits() bool { return r.Leader != 0 && r.Leader == r.ID && !r.Deserted }

// leaderFor returns the leader that a stopped member may follow, if one has answered.
func leaderFor(own report, answers []report) (leader report, found bool) {
	all := append([]report{own}, answers...)
	for _, answer := range answers {
		if answer.commits() && answer.replaced(all) == "" && own.mayFollow(answer) && (!found || own.relationTo(answer) != foreign) {
			leader, found = answer, true
		}
	}
	return leader, found
}

// objection says why a disk must not resume beside a majority that has just committed a write without it,
// or is empty if it may. That majority holds every committed entry, so a log that is merely short is harmless.
func objection(own, leader report, seats []seat, answers []report) string {
	if reason := leader.replaces(own); reason != "" {
		return reason
	}
	if !slices.ContainsFunc(seats, func(s seat) bool { return s.ID == own.ID && s.Member.Endpoint == own.Member.Endpoint }) {
		return "its disk belongs to a member that was removed"
	}
	all := voters(own.Seats)
	left := slices.DeleteFunc(slices.Clone(all), func(s seat) bool { return slices.Contains(leader.Removed, s.ID) })
	if len(left) < store.Majority(len(all)) {
		// A copy from before this member was forced may end in entries that the force replaced.
		return "its disk is old: the majority that it knows has been removed"
	}
	for _, answer := range answers {
		// The leader would never send again what this member once acknowledged.
		if answer.Witnessed > own.Last.Index {
			return fmt.Sprintf("its disk is old: the log ends at %d, but %s saw it reach %d", own.Last.Index, answer.Member.Name, answer.Witnessed)
		}
	}
	return ""
}

// supersedes reports whether a majority that has just committed holds every
// confirmed write that a disk does. It must still seat the disk, and the disk must not have gone on alone.
func supersedes(leader report, proof standing, own report) bool {
	seated := slices.ContainsFunc(proof.Seats, func(s seat) bool { return s.ID == own.ID && s.Member.Endpoint == own.Member.Endpoint })
	return seated && !own.sole() && !own.unseated(leader) && own.history().Name == leader.history().Name && own.Last.Term <= proof.Term
}

// coldStart decides for a member that finds no leader. It returns why the member must wait, or "" if it may start.
//
// Provided that at most one disk is old, the most advanced log among all members holds every committed entry.
// Only a bare majority starts, and that log is in it. A leader then needs the vote of every one of them, so its
// log is at least as advanced. The others follow once there is a leader.
func coldStart(own report, answers []report) string {
	if reason := dispute(own, answers); reason != "" {
		return reason
	}
	reports := append(kin(own, answers), own)
	slices.SortFunc(reports, func(a, b report) int {
		return cmp.Or(b.Last.compare(a.Last), cmp.Compare(a.Member.Name, b.Member.Name))
	})
	best := reports[slices.IndexFunc(reports, func(r report) bool { return r.ID != 0 && !r.Unable || r.ID == own.ID })]
	newest := slices.MaxFunc(reports, func(a, b report) int { return cmp.Compare(a.Committed, b.Committed) })
	if reason := lacksProof(own, best, voters(newest.Seats), reports); reason != "" {
		return reason
	}
	// A crash during a change of members leaves some with the old seats. A candidate needs a majority of those that it knows.
	for _, r := range reports {
		if (r.Running || r.ID == best.ID || r.ID == newest.ID) && needed(own, voters(r.Seats), reports) {
			return ""
		}
	}
	return "waiting for the members with the most advanced logs to elect a leader"
}

// lacksProof says why the best log that can start may not hold every committed entry.
func lacksProof(own, best report, all []seat, reports []report) string {
	var (
		missing, unable []string
		lost, ahead     int
		proven          bool // An unable member has committed more than the best log holds.
	)
	for _, s := range all {
		i := slices.IndexFunc(reports, func(r report) bool { return r.Member.Endpoint == s.Member.Endpoint })
		switch {
		case i < 0:
			missing = append(missing, string(s.Member.Name))
		case reports[i].ID != s.ID:
			lost++
		case reports[i].Unable:
			unable = append(unable, string(s.Member.Name))
			if reports[i].Last.compare(best.Last) > 0 {
				ahead++
			}
			proven = proven || reports[i].Committed > best.Last.Index
		}
	}
	slices.Sort(missing)
	slices.Sort(unable)
	// A running member reports only what it has applied, so its log may hold more.
	proven = proven && !slices.ContainsFunc(reports, func(r report) bool { return r.Running })
	switch spare := len(all) - store.Majority(len(all)); {
	case len(missing) > 0 && len(missing)+lost+ahead+1 > spare:
		return fmt.Sprintf("no majority can vouch for this disk: waiting for %s, whose log may be further on "+
			"than this one (term %d, index %d); if it is lost for good, see `stayline members force`",
			strings.Join(missing, " and "), own.Last.Term, own.Last.Index)
	case lost > spare || len(all) == 0:
		return "a majority of the members have lost their disks, or have another cluster's (see `stayline members force`)"
	case proven || len(missing)+lost+len(unable) > spare:
		return fmt.Sprintf("waiting for %s, whose log is needed but which cannot start", strings.Join(unable, " and "))
	}
	return ""
}

// needed reports whether a member is among the most advanced that a bare majority of some voters still lacks.
func needed(own report, all []seat, reports []report) bool {
	var (
		running int
		stopped []raftID
	)
	for _, r := range reports {
		switch {
		case !slices.ContainsFunc(all, func(s seat) bool { return s.ID == r.ID }) || r.Unable:
		case r.Running:
			running++
		default:
			stopped = append(stopped, r.ID)
		}
	}
	place := slices.Index(stopped, own.ID)
	return place >= 0 && running+place < store.Majority(len(all))
}

// onlyPaused reports whether a member may go on with nobody to vouch for it, as if it had never stopped. Any other whose
// disk may be old rules that out, since that one may have started in a bare majority while this one was stopped.
func onlyPaused(own report, lastHeard []report) bool {
	return own.Unbroken && !slices.ContainsFunc(lastHeard, func(r report) bool { return !r.Unbroken && own.expects(r) })
}
