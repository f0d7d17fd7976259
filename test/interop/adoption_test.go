package interop

import (
	"os"
	"regexp"
	"syscall"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
)

// holderOf waits until the server that has a phone's address has a backup for its connections, and returns it.
func (s *site) holderOf(p *phone) (holder network.Host) {
	s.t.Helper()
	change := regexp.MustCompile(`(address held|connections have a new backup).*` + regexp.QuoteMeta(p.Server.Addr().String()) + `\b.*`)
	backed := regexp.MustCompile(`backup\W+[1-9]`)
	eventually(s.t, p.Extension+"'s connection has a backup", func() bool {
		registrations, _ := s.api.Registrations(s.t.Context())
		if len(registrations) == 0 || s.hostOf(registrations[0].Node) < 0 {
			return false
		}
		holder = s.hostOf(registrations[0].Node)
		log, _ := os.ReadFile(s.cluster.LogFile(registrations[0].Node))
		changes := change.FindAll(log, -1)
		return len(changes) > 0 && backed.Match(changes[len(changes)-1])
	})
	return holder
}

func freezeUntilRepaired(s *site, host network.Host) {
	nettest.Must(s.t, s.nodes[host].Process.Signal(syscall.SIGSTOP))
	s.repair = func() { nettest.Must(s.t, s.nodes[host].Process.Signal(syscall.SIGCONT)) }
}

// strikeHolder strikes the server that has a phone's address, and waits until another has it.
func (s *site) strikeHolder(p *phone, strike fault) {
	s.t.Helper()
	s.whole()
	holder := s.holderOf(p)
	strike(s, holder)
	eventually(s.t, "the phones' address has moved", func() bool {
		registrations, _ := s.api.Registrations(s.t.Context())
		return len(registrations) > 0 && registrations[0].Node != "" && registrations[0].Node != s.cluster.Nodes[holder].Name
	})
}

// After a reset, baresip would not connect again before its next refresh, in ten minutes.
func TestConnectionsOutliveTheirServer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		transport     string
		first, second fault
	}{
		"tcp_lost_and_killed": {"tcp", lose, kill},
		"tls_lost_and_frozen": {"tls", lose, freezeUntilRepaired},
	} {
		t.Run(name, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec", "nft", "ip") {
				return
			}
			s := newSite(t, config.ModeARP)
			behind := setup{server: 0, nat: true, Transport: c.transport}
			ann, bob := s.newPhone(baresip, behind), s.newPhone(linphone, behind)
			sources := [2]string{ann.source(), bob.source()}

			s.strikeHolder(ann, c.first)
			bob.call(ann)
			s.strikeHolder(ann, c.second) // The heir, in turn.
			s.whole()
			ann.talksWith(bob)
			bob.hangUpOn(ann)
			s.recorded(1)
			ann.call(bob)
			ann.hangUpOn(bob)
			s.recorded(2)
			if now := [2]string{ann.source(), bob.source()}; now != sources {
				t.Errorf("the phones went from %v to %v", sources, now)
			}
		})
	}
}
