package member

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"stayline/internal/store"
)

// The rules by which a stopped member may vote again. They are pure: boot.go gathers what they judge.
// Raft assumes that a member remembers what it acknowledged, and a disk alone cannot show that it does.

// mayFound reports whether no member that answered has ever had a leader.
func mayFound(answers []report) bool {
	return !slices.ContainsFunc(answers, func(r report) bool { return r.Damaged || r.Leader != 0 || r.Last.Term > foundingTerm })
}

// commits reports whether the member leads, with a majority behind it. Only a leader's own word counts: followers
// go on naming one that has lost the majority, and a learner does so for ever.
func (r report) commits() bool { return r.Leader != 0 && r.Leader == r.ID && !r.Deserted }

// objection says why a disk must not resume beside a majority that has just committed a write without it,
// or is empty if it may. That majority holds every committed entry, so a log that is merely short is harmless.
func objection(own report, seats []seat, answers []report) string {
	if !slices.ContainsFunc(seats, func(s seat) bool { return s.ID == own.ID && s.Member.Endpoint == own.Member.Endpoint }) {
		return "its disk belongs to a member that was removed"
	}
	if len(voters(own.Seats)) == 1 && voters(own.Seats)[0].ID == own.ID {
		return "its disk is old: it is from when this member was the only one"
	}
	for _, answer := range answers {
		// The leader would never send again what this member once acknowledged.
		if answer.Witnessed > own.Last.Index {
			return fmt.Sprintf("its disk is old: the log ends at %d, but %s saw it reach %d", own.Last.Index, answer.Member.Name, answer.Witnessed)
		}
	}
	return ""
}

// coldStart decides for a member that finds no leader. It returns why the member must wait, or "" if it may start.
//
// Provided that at most one disk is old, the most advanced log among all members holds every committed entry.
// Only a bare majority starts, and that log is in it. A leader then needs the vote of every one of them, so its
// log is at least as advanced. The others follow once there is a leader.
func coldStart(own report, answers []report) string {
	reports := append([]report{own}, answers...)
	slices.SortFunc(reports, func(a, b report) int {
		return cmp.Or(b.Last.compare(a.Last), cmp.Compare(a.Member.Name, b.Member.Name))
	})
	var (
		all     = voters(reports[0].Seats)
		missing []string
		unfit   int
		running int
		stopped []raftID
	)
	for _, s := range all {
		i := slices.IndexFunc(reports, func(r report) bool { return r.Member.Endpoint == s.Member.Endpoint })
		if i < 0 {
			missing = append(missing, string(s.Member.Name))
		} else if reports[i].ID != s.ID {
			unfit++
		}
	}
	for _, r := range reports {
		switch {
		case !slices.ContainsFunc(all, func(s seat) bool { return s.ID == r.ID }):
		case r.Running:
			running++
		default:
			stopped = append(stopped, r.ID)
		}
	}
	slices.Sort(missing)
	spare, place := len(all)-store.Majority(len(all)), slices.Index(stopped, own.ID)
	switch {
	case len(missing) > 0 && len(missing)+unfit+1 > spare:
		return fmt.Sprintf("no majority can vouch for this disk: waiting for %s, whose log may be further on "+
			"than this one (term %d, index %d); if it is lost for good, see `stayline members force`",
			strings.Join(missing, " and "), own.Last.Term, own.Last.Index)
	case unfit > spare || len(all) == 0:
		return "a majority of the members have lost their disks (see `stayline members force`)"
	case place < 0 || running+place >= store.Majority(len(all)):
		return "waiting for the members with the most advanced logs to elect a leader"
	}
	return ""
}
