package member

import (
	"fmt"
	"slices"
	"time"
)

// situation is all that a stopped member knows, for one log.
type situation struct {
	found   *disk
	own     report
	answers []report // To its last greeting.
	heard   []report // The latest of every member that this process has heard.
	noted   seatNote
	cluster string
	// ordered says that it is to go on alone, and bound that no majority changes that.
	ordered, bound bool
	outvoted       bool          // Its last server stopped with errOutvoted.
	waited, reread time.Duration // See boot.
	// proof is the others' seats and term after a write that they have just committed, and nil until judge asks for one.
	proof *standing
}

// step is what a stopped member does next.
type step int

const (
	stepWait    step = iota
	stepProve        // Have the leader commit a write, and judge again.
	stepResume       // With a proof, it first spends its votes.
	stepUnpause      // Resume as if it had never stopped.
	stepJoin         // Give up its seat and disk, and take new ones.
	stepDisown       // Give up the disk alone, which is of another founding.
	stepForce
	stepFound
	stepReread
)

type verdict struct {
	step   step
	reason string // For waiting or joining.
	leader report
	fate   fate // Of a disk that is given up.
}

// judge is the whole rule for starting. It is pure.
func judge(s situation) verdict {
	switch leader, led := leaderFor(s.own, s.answers); {
	case led && !s.bound && s.proof == nil:
		return verdict{step: stepProve, leader: leader}
	case led && !s.bound:
		return s.beside(leader)
	case s.found.ID != 0 && s.ordered && s.found.Problem != nil:
		return verdict{reason: fmt.Sprintf("%v, and can be forced only there", s.found.Problem)}
	case s.found.ID != 0 && s.ordered:
		return verdict{step: stepForce}
	case s.found.Problem != nil && s.waited > s.reread:
		return verdict{step: stepReread}
	case s.own.ID == 0:
		return verdict{step: stepFound}
	}
	return s.leaderless()
}

// beside judges a disk once the others have shown that they can commit without it.
func (s situation) beside(leader report) verdict {
	v := verdict{step: stepJoin, leader: leader}
	switch {
	case s.found.Problem != nil:
		v.reason = s.found.Problem.Error()
	case s.own.ID == 0:
		v.reason = "its disk is empty"
	case leader.relationTo(s.own) == foreign: // Nothing would show that the member belongs here once its seat had been removed.
		if v.step = stepDisown; s.cluster != "" && s.own.history().Cluster == s.cluster {
			v.fate = unmerged
		}
		return v
	case eraOf(s.found.state.GetTerm()) > eraOf(s.proof.Term): // It may count entries as committed that the others have replaced.
		v.reason, v.fate = "its disk was readied for a force, and the others have a majority again", unmerged
	default:
		v.reason, v.fate = objection(s.own, leader, s.proof.Seats, s.answers), unmerged
	}
	if v.reason == "" {
		return verdict{step: stepResume}
	}
	if !s.outvoted && supersedes(leader, *s.proof, s.found.remains(s.own.Member)) {
		v.fate = spare
	}
	return v
}

// leaderless judges a sound disk for which no majority vouches.
func (s situation) leaderless() verdict {
	// What has once shown the disk to be replaced holds, even if that member is down again.
	if reason := s.own.replaced(slices.Concat(s.heard, s.answers)); reason != "" {
		return verdict{reason: reason + "; waiting for a majority to rejoin"}
	}
	if reason := s.noted.outdates(s.own); reason != "" {
		return verdict{reason: reason}
	}
	if !s.own.sole() && onlyPaused(s.own, s.heard) && dispute(s.own, s.answers) == "" {
		return verdict{step: stepUnpause}
	}
	if reason := coldStart(s.own, s.answers); reason != "" {
		return verdict{reason: reason}
	}
	if s.own.sole() && s.waited < recently {
		return verdict{reason: "listening for members that this disk does not know"}
	}
	return verdict{step: stepResume}
}
