package rig

import (
	"errors"
	"os/exec"
	"path/filepath"

	"stayline/audit/history"
)

// newSecret changes the cluster's secret as docs/upgrades.md says, and then tries the old one. Each restart is a drain of its own.
func (s *strike) newSecret() error {
	secret, err := exec.CommandContext(s.ctx, s.client.Binary, "secret", "new").Output()
	if err = errors.Join(err, shell("cd '%s'; mkdir -p retired; cp node.yaml secret retired", s.victim.dir)); err != nil {
		return err
	}
	s.fault.Kind, s.fault.Nodes = history.Drain, nil
	for _, step := range []string{"accept", "use", "retire"} {
		for _, n := range s.nodes {
			if s.fault.Nodes != nil {
				s.log(s.fault)
			}
			command := s.client.Run(s.ctx, history.Command{Args: []string{"secret", step}, Via: n.config(), Stdin: string(secret)})
			s.fault.From, s.fault.Nodes, s.fault.Detail, s.fault.Error = history.Now(), []string{n.name}, "secret "+step, command.Error
			err := n.stop()
			s.fault.To = history.Now()
			if err = errors.Join(err, n.start()); err != nil || !s.check(s.awaitWhole(s.ctx)) || s.fault.Error != "" {
				return err
			}
		}
	}
	s.client.Run(s.ctx, history.Command{Args: []string{"list", "tenants"}, Via: filepath.Join(s.victim.dir, "retired", "node.yaml"), Wrong: true})
	return nil
}
