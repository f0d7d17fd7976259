package rig

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"stayline/audit/history"
)

// The parts of a node's folder that can be lost or old, as patterns.
const (
	wholeDisk = "data"
	rootLog   = "data/store/raft-*"
	ledgerLog = "data/store/ledger-*"
)

func (n *node) erase(part string) error { return shell("cd '%s'; rm -r %s", n.dir, part) }

// restore replaces a part with that of the copy which keepDisk made.
func (n *node) restore(part string) error {
	return shell("cd '%s'; rm -r %s; mv old/%[2]s %s; rm -r old", n.dir, part, filepath.Dir(part))
}

// keepDisk restarts a node, and copies its disk while it is down.
func (s *strike) keepDisk(n *node) error {
	from := history.Now()
	n.kill()
	err := errors.Join(shell("cd '%s'; mkdir old; cp -a %s old", n.dir, wholeDisk), n.start())
	s.log(history.Fault{Span: history.Span{From: from, To: history.Now()}, Kind: "kill", Nodes: []string{n.name}})
	s.check(s.awaitWhole(s.ctx))
	s.wait(3*time.Second, 6*time.Second)
	s.fault.From = history.Now()
	return err
}

// aimAt makes the victim a node that has the part: only members have logs.
func (s *strike) aimAt(part string) {
	if part != wholeDisk && slices.Index(s.nodes, s.victim) >= s.members {
		s.victim = s.nodes[s.random.IntN(s.members)]
		s.fault.Nodes = []string{s.victim.name}
	}
}

func (s *strike) empty(part string) error {
	s.aimAt(part)
	s.victim.kill()
	s.wait(0, 2*time.Second)
	return errors.Join(s.victim.erase(part), s.victim.start())
}

func (s *strike) old(part string) error {
	s.aimAt(part)
	if err := s.keepDisk(s.victim); err != nil {
		return err
	}
	s.victim.kill()
	return errors.Join(s.victim.restore(part), s.victim.start())
}

// amnesia leaves the newest writes on one member only, and starts the other two first: one has missed them, and one has forgotten them, in one log or in both.
func (s *strike) amnesia() error {
	order := s.random.Perm(s.members)
	behind, forgetful := s.nodes[order[0]], s.nodes[order[1]]
	forget, part := forgetful.erase, []string{wholeDisk, rootLog, ledgerLog}[s.random.IntN(3)]
	s.fault.Detail = "empty " + part
	if s.random.IntN(2) == 0 {
		if err := s.keepDisk(forgetful); err != nil {
			return err
		}
		forget, s.fault.Detail = forgetful.restore, "old "+part
	}
	behind.kill()
	s.wait(3*time.Second, 4*time.Second)
	s.log(history.Fault{Span: history.Span{From: s.fault.From, To: history.Now()}, Kind: "kill", Nodes: []string{behind.name}})
	s.fault.From = history.Now()
	return s.outage(s.nodes, func() error {
		err := errors.Join(forget(part), behind.start(), forgetful.start())
		s.wait(4*time.Second, 5*time.Second)
		return errors.Join(err, startAll(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == behind || n == forgetful })))
	})
}
