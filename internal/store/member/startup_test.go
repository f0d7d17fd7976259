package member

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/nettest"
)

// facing is the situation of a member whose disk is sound, and which has listened for long enough.
func facing(own report, answers ...report) situation {
	found := &disk{ID: own.ID, Last: own.Last, Seats: own.Seats, Removed: own.Removed, header: own.history(), state: &raftpb.HardState{Term: &own.Last.Term}}
	return situation{found: found, own: own, answers: answers, heard: answers, waited: time.Second, reread: time.Minute, cluster: "ours"}
}

// judgeFully lets any leader give its proof.
func judgeFully(s situation) verdict {
	if v := judge(s); v.step == stepProve {
		s.proof = &standing{v.leader.Last.Term, v.leader.Seats}
	}
	return judge(s)
}

// stopped is the report of a disk among some voters. A disk's machine is the last digit of its ID.
func stopped(id raftID, among ...raftID) report {
	r := report{Member: machine(int(id % 10)), ID: id, Last: position{2, 10}, Committed: 10, History: &history{Founding: 7}}
	for _, id := range among {
		r.Seats = append(r.Seats, seat{ID: id, Member: machine(int(id % 10))})
	}
	return r
}

func (r report) leading() report {
	r.Running, r.Leader = true, r.ID
	return r
}

func (r report) without(removed ...raftID) report {
	r.Removed = removed
	return r
}

func (r report) in(h history) report {
	r.History, r.Last.Term = &h, h.Name.firstTerm()+2
	return r
}

func (r report) headerless() report {
	r.History = nil
	return r
}

func TestWhatAStoppedMemberDoes(t *testing.T) {
	var (
		a, b, c = stopped(1, 1, 2, 3), stopped(2, 1, 2, 3), stopped(3, 1, 2, 3)
		sole    = stopped(1, 1)
		empty   = report{Member: machine(1)}
		founded = history{Founding: 7}
		first   = founded.fork(nil, time.Unix(1000, 0))
		unaware = founded.fork(nil, time.Unix(2000, 0))
		aware   = founded.fork([]history{first}, time.Unix(5, 0))
		forcedB = stopped(2, 2).without(1, 3).in(first).leading()
		another = stopped(11, 11).in(history{Founding: 8})
	)
	but := func(s situation, change func(*situation)) situation {
		change(&s)
		return s
	}
	damaged := func(s *situation) {
		s.found, s.own = &disk{Problem: errBroken, remnant: s.found}, report{Member: s.own.Member, Damaged: true}
	}
	ordered := func(s *situation) { s.ordered = true }
	for name, c := range map[string]struct {
		situation
		step   step
		fate   fate
		reason string
	}{
		"a majority commits without it": {facing(a, b.leading()), stepResume, kept, ""},
		"its term is a little ahead":    {but(facing(a, b.leading()), func(s *situation) { s.found.state.Term = new(uint64(4)) }), stepResume, kept, ""},
		"it was readied for a force":    {but(facing(a, b.leading()), func(s *situation) { s.found.state.Term = new(uint64(forceLeap)) }), stepJoin, spare, "readied"},
		"it was seen further on":        {but(facing(a, b.leading()), func(s *situation) { s.answers[0].Witnessed = 11 }), stepJoin, spare, "saw it reach"},
		"it is empty":                   {facing(empty, b.leading()), stepJoin, kept, "empty"},
		"it is damaged":                 {but(facing(a, b.leading()), damaged), stepJoin, spare, errBroken.Error()},
		"it was only outvoted":          {but(but(facing(a, b.leading()), damaged), func(s *situation) { s.outvoted = true }), stepJoin, kept, ""},
		"it was removed":                {facing(a, stopped(2, 2, 3).without(1).leading()), stepJoin, unmerged, "was removed"},

		"all answer, and it is needed":   {facing(a, b, c), stepResume, kept, ""},
		"all answer, and it is not":      {facing(c, a, b), stepWait, kept, "most advanced"},
		"one is missing":                 {facing(a, b), stepWait, kept, "waiting for 3"},
		"it only paused":                 {but(facing(a), func(s *situation) { s.own.Unbroken = true }), stepUnpause, kept, ""},
		"it is empty, and nobody leads":  {facing(empty, b), stepFound, kept, ""},
		"it is damaged, and has waited":  {but(but(facing(a), damaged), func(s *situation) { s.reread = 0 }), stepReread, kept, ""},
		"it is the only member":          {facing(sole), stepResume, kept, ""},
		"it is that, and has just begun": {but(facing(sole), func(s *situation) { s.waited = 0 }), stepWait, kept, "listening"},
		"it was that, says a note":       {but(facing(sole), func(s *situation) { s.noted.seats = a.Seats }), stepWait, kept, "has joined since"},
		"it was that, says a member":     {facing(sole, b), stepWait, kept, "was the only one"},
		"it was that, says a leader":     {facing(sole, b.leading()), stepJoin, unmerged, "was the only one"},
		"the leader was that":            {facing(b, sole.leading(), c), stepWait, kept, "stop using"},

		"it is ordered to go on alone":         {but(facing(a, b), ordered), stepForce, kept, ""},
		"it is ordered, but has a leader":      {but(facing(a, b.leading()), ordered), stepResume, kept, ""},
		"its root has gone on alone":           {but(facing(a, b.leading()), func(s *situation) { s.ordered, s.bound = true, true }), stepForce, kept, ""},
		"a force removed it":                   {facing(a, forcedB), stepJoin, unmerged, "was removed"},
		"a force without a header removed it":  {facing(a, forcedB.headerless()), stepJoin, unmerged, "was removed"},
		"a force without an era removed it":    {facing(a, forcedB.in(founded)), stepJoin, unmerged, "was removed"},
		"a force without an era never knew it": {facing(stopped(4, 1, 2, 3, 4), forcedB.in(founded)), stepJoin, unmerged, "left behind"},
		"a force never knew it":                {facing(b, sole.in(first).leading()), stepJoin, unmerged, "left behind"},
		"it is from before its own force":      {facing(a, stopped(12, 1, 12, 13).without(2, 3).in(first).leading()), stepJoin, unmerged, "left behind"},
		"a force began a new ledger":           {facing(b, stopped(11, 11).in(first).leading(), c), stepJoin, unmerged, "left behind"},
		"it is that new ledger":                {facing(stopped(11, 11).in(first), b.leading(), c), stepResume, kept, ""},
		"a second force knew of the first":     {facing(stopped(12, 1, 12).in(first), sole.in(aware).leading()), stepJoin, unmerged, "left behind"},
		"a second force did not":               {facing(stopped(12, 1, 12).in(first), sole.in(unaware).leading()), stepWait, kept, "has parted"},
		"a second force had no header":         {facing(stopped(12, 1, 12).in(first), sole.in(unaware).headerless().leading()), stepJoin, unmerged, "left behind"},
		"two were forced in one second":        {facing(stopped(1, 1).without(2, 3).in(first), forcedB), stepWait, kept, "has parted"},
		"it had removed the forced disk":       {facing(stopped(1, 1, 3).without(2), forcedB), stepWait, kept, "has parted"},

		"it is of another cluster":            {facing(another, b.leading()), stepDisown, kept, ""},
		"it is of another, which was forced":  {facing(another.in(history{Founding: 8, Name: 9}), b.leading()), stepDisown, kept, ""},
		"it is of this cluster, founded anew": {facing(another.in(history{Founding: 8, Cluster: "ours"}), b.leading()), stepDisown, unmerged, ""},
		"a forced disk of another leads":      {facing(b, another.in(history{Founding: 8, Name: 9}).leading(), c), stepResume, kept, ""},
	} {
		if v := judgeFully(c.situation); v.step != c.step || v.fate != c.fate || !strings.Contains(v.reason, c.reason) {
			t.Errorf("%s: step %d and fate %d, because %q", name, v.step, v.fate, v.reason)
		}
	}
}

func TestAHeaderFollowsItsLog(t *testing.T) {
	found, hidden := &disk{Path: t.TempDir(), header: history{Founding: 7}}, history{Name: 500}
	next := found.history().fork(nil, time.Unix(1000, 0))
	nettest.Must(t, found.announce(next))
	header := readHeader(found.Path)
	if got := header.at(2); got.Name != 0 {
		t.Errorf("a force that has written no entry has the name %d", got.Name)
	}
	if got := header.at(next.Name.firstTerm() + 1); !reflect.DeepEqual(got, next) || got.leftBehind(hidden) {
		t.Errorf("a force gave %v, not %v", got, next)
	}
	if got := header.at(2000 * forceLeap); got.Name != 2000 || !got.leftBehind(next) || !got.leftBehind(hidden) {
		t.Errorf("a force after a roll-back gave %v", got)
	}
}

func TestNoFlippedBitInAHeaderNamesAnotherHistory(t *testing.T) {
	dir, written := t.TempDir(), history{Founding: 7}.fork(nil, time.Unix(1000, 0))
	nettest.Must(t, writeHeader(dir, written))
	data, err := os.ReadFile(filepath.Join(dir, headerFile))
	nettest.Must(t, err)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		nettest.Must(t, os.WriteFile(filepath.Join(dir, headerFile), data, 0o600))
		if got := readHeader(dir); !reflect.DeepEqual(got, written) && !reflect.DeepEqual(got, history{}) {
			t.Fatalf("bit %d gave %v", bit, got)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}
