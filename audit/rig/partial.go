package rig

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"stayline/audit/history"
)

// The faults in this file leave a node running, but not working as it should.

// impair drops the frames between nodes that match any rule, for long enough to show whether calls flow again meanwhile.
// It returns once each server has work again, which for one that was set aside takes 20 s or more.
func (s *strike) impair(kind string, matches ...string) error {
	var rules []string
	for _, match := range matches {
		rules = append(rules, "forward "+match)
	}
	err := drop(rules)
	s.fault.Kind, s.fault.From, s.fault.Detail = kind, history.Now(), strings.Join(matches, "; ")
	s.wait(9*time.Second, 11*time.Second)
	s.fault.To = history.Now()
	err = errors.Join(err, heal())
	s.check(s.await(s.ctx, "back at work", asidePatience, func(now status) bool {
		return serving(now) == len(s.servers()) && !slices.ContainsFunc(now.Nodes, func(n nodeStatus) bool { return n.Server && len(n.Addresses) == 0 })
	}))
	s.fault.Back = history.Now()
	return err
}

// link names the victim and one other node in the fault, and returns a match for each direction between them.
func (s *strike) link() (there, back string) {
	others := slices.DeleteFunc(s.servers(), func(n *node) bool { return n == s.victim })
	other := others[s.random.IntN(len(others))]
	s.fault.Nodes = append(s.fault.Nodes, other.name)
	return between(s.victim.name, other.name), between(other.name, s.victim.name)
}

func between(from, to string) string { return "iifname " + from + " oifname " + to }

func (s *strike) pairCut() error {
	there, back := s.link()
	return s.impair(history.PairCut, there, back)
}

// lossyLink loses 15 to 40% each way.
func (s *strike) lossyLink() error {
	there, back := s.link()
	share := fmt.Sprintf(" numgen random mod 100 lt %d", 15+s.random.IntN(26))
	return s.impair(history.LossyLink, there+share, back+share)
}

// blockedPort closes one of the ports that docs/deployment.md wants open between nodes.
func (s *strike) blockedPort() error {
	ports := []string{"tcp dport 7404", "udp dport 7405", "tcp dport 7405"}
	if slices.Index(s.nodes, s.victim) < s.members {
		ports = append(ports, "tcp dport 7400", "tcp dport 7401", "tcp dport 7402", "udp dport 7403")
	}
	return s.impair(history.BlockedPort, "oifname "+s.victim.name+" "+ports[s.random.IntN(len(ports))])
}

// meddle runs a script on the victim's machine, and leaves the mending to the node.
func (s *strike) meddle(script string) error {
	err := shell("nsenter -t %d -n sh -ec '%s'", s.victim.machine.Process.Pid, script)
	s.fault.To = history.Now()
	s.wait(3*time.Second, 4*time.Second)
	return err
}

// noAddresses removes the floating addresses, as a network manager would. A victim that has none has no trouble to name.
func (s *strike) noAddresses() error {
	var script []string
	for _, n := range s.status(s.ctx).Nodes {
		for _, address := range n.Addresses {
			if n.Name == s.victim.name && address != s.victim.endpoint.String() {
				script = append(script, "ip address flush dev eth0 to "+address)
			}
		}
	}
	if len(script) == 0 {
		return s.flushRules()
	}
	return s.meddle(strings.Join(script, "; "))
}

func (s *strike) flushRules() error {
	s.fault.Kind = history.FlushedRules
	return s.meddle("nft flush ruleset")
}

// killWarden kills the warden, or on a member as often the grantor.
func (s *strike) killWarden() error {
	s.fault.Detail = "stayline-warden"
	if slices.Index(s.nodes, s.victim) < s.members && s.random.IntN(2) == 0 {
		s.fault.Detail = "stayline-grant"
	}
	for _, pid := range s.victim.children() {
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); strings.TrimSpace(string(name)) == s.fault.Detail {
			err := syscall.Kill(pid, syscall.SIGKILL)
			s.fault.To = history.Now()
			s.wait(3*time.Second, 4*time.Second)
			return err
		}
	}
	return fmt.Errorf("%s has no process %s", s.victim.name, s.fault.Detail)
}
