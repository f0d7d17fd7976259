package member

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// lineage is a model of a log's life. It keeps each machine's disk, and every copy that was ever there to be taken.
type lineage struct {
	disks  map[int]report
	copies map[int][]report
	now    report // The history that has every confirmed write.
	lastID raftID
	forces int64
}

func machine(i int) cluster.Member {
	return cluster.Member{Name: ident.NodeName(fmt.Sprint(i)), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i))}}
}

func machineOf(s seat) int { return int(s.Member.Endpoint.Port()) }

func (l *lineage) seat(i int) {
	l.lastID++
	l.now.Seats = append(slices.Clone(l.now.Seats), seat{ID: l.lastID, Member: machine(i)})
}

// commit writes the history to the disks of all its members.
func (l *lineage) commit(terms uint64) {
	l.now.Last = position{l.now.Last.Term + terms, l.now.Last.Index + 1}
	for _, s := range l.now.Seats {
		own := l.now
		own.Member, own.ID, own.Committed = s.Member, s.ID, own.Last.Index
		l.disks[machineOf(s)], l.copies[machineOf(s)] = own, append(l.copies[machineOf(s)], own)
	}
}

func (l *lineage) keepOnly(keep func(seat) bool) {
	var kept []seat
	for _, s := range l.now.Seats {
		if keep(s) {
			kept = append(kept, s)
		} else {
			l.now.Removed = append(slices.Clone(l.now.Removed), s.ID)
		}
	}
	l.now.Seats = kept
}

// force goes on with some seats, by a clock that may say anything.
func (l *lineage) force(t *rapid.T, keep func(seat) bool, known ...history) {
	l.keepOnly(keep)
	l.forces++ // No two have the same second, or the same part of one.
	next := l.now.history().fork(known, time.Unix(rapid.Int64Range(0, 100).Draw(t, "clock")<<24+l.forces<<20, 16000<<l.forces))
	l.now.History, l.now.Last.Term = &next, next.Name.firstTerm()
}

// A cluster is founded, grows, shrinks and is forced, and members that were left out keep their disks and may go on
// electing. Then all start at once, and one member has an old, empty or newly founded disk, whose term may be the highest.
func TestAfterAnyLifeOnlyTheTrueHistoryStarts(t *testing.T) {
	const machines = 6
	rapid.Check(t, func(t *rapid.T) {
		l := &lineage{disks: map[int]report{}, copies: map[int][]report{}, now: report{Last: position{2, 1}, History: &history{Founding: 7}}}
		for i := range rapid.SampledFrom([]int{1, 3}).Draw(t, "founders") {
			l.seat(i)
		}
		l.commit(0)
		for range rapid.IntRange(0, 8).Draw(t, "changes") {
			i := rapid.IntRange(0, machines-1).Draw(t, "machine")
			is := func(s seat) bool { return machineOf(s) == i }
			switch seated := slices.ContainsFunc(l.now.Seats, is); {
			case !seated:
				l.seat(i)
			case len(l.now.Seats) > 1 && rapid.Bool().Draw(t, "remove"):
				l.keepOnly(func(s seat) bool { return !is(s) })
			default:
				forked := l.now
				l.commit(rapid.Uint64Range(0, 50).Draw(t, "elections that the forced member misses"))
				l.now = forked
				if l.force(t, is); rapid.Bool().Draw(t, "by a release without headers") {
					l.now.History = nil
				}
			}
			l.commit(1)
		}
		for i := 0; len(l.now.Seats) < 3; i++ {
			if !slices.ContainsFunc(l.now.Seats, func(s seat) bool { return machineOf(s) == i }) {
				l.seat(i)
				l.commit(1)
			}
		}
		bad := machineOf(rapid.SampledFrom(l.now.Seats).Draw(t, "bad disk"))
		spoiled := report{Member: machine(bad)}
		switch rapid.SampledFrom([]string{"empty", "founded", "old"}).Draw(t, "kind") {
		case "founded":
			spoiled.ID, spoiled.Seats, spoiled.Last = 1000, []seat{{ID: 1000, Member: spoiled.Member}}, position{100 * forceLeap, 1}
		case "old":
			if spoiled = rapid.SampledFrom(l.copies[bad]).Draw(t, "copy"); spoiled.sole() && spoiled.Last != l.now.Last {
				spoiled.Last.Term += forceLeap / 2 // It has run alone.
			}
		}
		sound := l.disks[bad]
		l.disks[bad] = spoiled
		var reports []report
		for i := range machines {
			own := l.disks[i]
			own.Member = machine(i)
			reports = append(reports, own)
		}
		whole := 0
		for _, i := range rapid.Permutation([]int{0, 1, 2, 3, 4, 5}).Draw(t, "order") {
			own, others := reports[i], slices.Delete(slices.Clone(reports), i, i+1)
			isTrue := own.ID != 0 && own.Last == sound.Last && slices.Equal(own.Seats, sound.Seats)
			if reason := own.replaced(others); isTrue && reason != "" {
				t.Fatalf("the sound disk of %d is given up: %s", i, reason)
			}
			for _, leader := range others {
				if leader.Leader = leader.ID; isTrue && leader.sole() {
					if _, follows := leaderFor(own, []report{leader}); follows {
						t.Fatalf("the sound disk of %d follows %v", i, leader)
					}
				}
			}
			// A founding that shares nothing with the others cannot touch their disks, and gives way to their leader.
			if own.ID == 0 || own.ID == 1000 || judge(facing(own, others...)).step != stepResume {
				continue
			}
			if reports[i].Running = true; !isTrue {
				t.Fatalf("%d starts with %v", i, own)
			}
			whole++
		}
		if whole < store.Majority(len(sound.Seats)) {
			t.Fatalf("only %d of %v start", whole, sound.Seats)
		}
	})
}

func TestAReportOfManyRemovalsStaysSmallAndKeepsItsProof(t *testing.T) {
	var removed []raftID
	for id := range raftID(100_000) {
		removed = append(removed, id+1)
	}
	p, stale := newPeers(), report{Member: machine(1), ID: 99_999, Seats: []seat{{ID: 99_999}, {ID: 200_000}}}
	p.note(stale, report{})
	own := report{ID: 200_000, Seats: []seat{{ID: 200_000}}, Removed: p.worthTelling(removed)}
	if len(own.Removed) > 2*maxRemoved || own.replaces(stale) == "" {
		t.Fatalf("%d removals are told, and the verdict is %q", len(own.Removed), own.replaces(stale))
	}
}

func TestOnlyADiskThatTheMajoritySeatsIsSpare(t *testing.T) {
	seats := []seat{{ID: 1, Member: machine(1)}, {ID: 2, Member: machine(2)}, {ID: 3, Member: machine(3)}}
	leader := report{Member: machine(1), ID: 1, Seats: seats}
	for name, c := range map[string]struct {
		left  *disk
		spare bool
	}{
		"only its log":      {&disk{ID: 3, Last: position{4, 9}}, true},
		"only its database": {&disk{Seats: seats}, true},
		"nothing":           {&disk{}, false},
		"removed":           {&disk{ID: 4}, false},
		"another member's":  {&disk{ID: 2, Seats: seats}, false},
		"forced":            {&disk{ID: 3, Last: position{forceLeap, 9}}, false},
		"forced and grown":  {&disk{Seats: []seat{seats[2], {ID: 4}}, Removed: []raftID{1, 2}}, false},
		"once alone":        {&disk{Seats: seats[2:]}, false},
	} {
		if found := (&disk{Problem: errBroken, remnant: c.left}); supersedes(leader, standing{5, seats}, found.remains(machine(3))) != c.spare {
			t.Errorf("%s: want spare to be %v", name, c.spare)
		}
	}
}

// The others may have had any life since the copy, with forces of their own.
func TestAForceOfAnyOldCopyIsNeverUndone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := &lineage{disks: map[int]report{}, copies: map[int][]report{}, now: report{Last: position{2, 1}, History: &history{Founding: 7}}}
		for i := range rapid.SampledFrom([]int{1, 3}).Draw(t, "founders") {
			l.seat(i)
		}
		l.commit(0)
		for range rapid.IntRange(1, 8).Draw(t, "changes") {
			i := rapid.IntRange(0, 4).Draw(t, "machine")
			is := func(s seat) bool { return machineOf(s) == i }
			if slices.ContainsFunc(l.now.Seats, is) && rapid.Bool().Draw(t, "force") {
				l.force(t, is)
			} else { // It joins, or has a new disk.
				l.keepOnly(func(s seat) bool { return !is(s) })
				l.seat(i)
			}
			l.commit(1)
		}
		left, last := l.disks, l.now.history()
		l.now, l.disks = rapid.SampledFrom(l.copies[0]).Draw(t, "copy"), map[int]report{}
		known := []history{last}[:rapid.IntRange(0, 1).Draw(t, "knows of the last force")]
		if rapid.Bool().Draw(t, "the copy has no ledger") {
			l.now.Seats, l.now.Removed = nil, nil
			l.seat(0)
		}
		l.force(t, func(s seat) bool { return machineOf(s) == 0 }, known...)
		l.commit(1)
		forced := l.disks[0]
		for i, other := range left {
			if i == 0 {
				continue
			}
			if v := judgeFully(facing(forced, other.leading())); v.step == stepJoin || v.step == stepDisown || other.leading().replaces(forced) != "" {
				t.Fatalf("%v gives way to %v", forced, other)
			}
			v, settled := judgeFully(facing(other, forced.leading())), (len(known) > 0 || other.history().Name == 0) && !other.unseated(forced)
			if joins := v.step == stepJoin && v.fate == unmerged; !joins && (settled || v.step != stepWait) {
				t.Fatalf("beside %v, %v comes to %v", forced, other, v)
			}
		}
	})
}

// The clock was ahead at the earlier force, or is behind now.
func TestAForceFollowsAnEarlierOneThatOnlyANoteOrAnotherMemberKnows(t *testing.T) {
	earlier := report{Member: machine(2), Last: position{Term: uint64(time.Now().AddDate(10, 0, 0).Unix()) * forceLeap}}
	book := SeatBook{Dir: t.TempDir()}
	note, err := book.open(machine(1), "root")
	nettest.Must(t, errors.Join(err, note.keep(earlier)))
	note, err = book.open(machine(1), "root")
	nettest.Must(t, err)
	noted, told := &supervisor{noted: note, peers: newPeers()}, &supervisor{noted: &seatNote{}, peers: newPeers()}
	told.peers.note(earlier, report{})
	for name, m := range map[string]*supervisor{"noted": noted, "told": told} {
		if next := m.fork(history{}); !next.leftBehind(earlier.history()) {
			t.Errorf("%s of the era %d, it begins %d", name, earlier.history().Name, next.Name)
		}
	}
}
