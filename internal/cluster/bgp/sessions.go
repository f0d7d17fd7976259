package bgp

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/osrg/gobgp/v4/pkg/apiutil"
	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/inet"
	"stayline/internal/base/trouble"
)

const (
	sessionDown trouble.Kind = "bgp_session_down"
	// patience covers the first two attempts to connect.
	patience = 6 * time.Second
)

// sessions follows the state of each session, and explains those that are down.
type sessions struct {
	config config.BGP
	self   netip.Addr
	log    *slog.Logger

	mu   sync.Mutex
	down map[netip.Addr]outage
}

type outage struct {
	since  time.Time
	reason string // Why the router or we ended the last attempt; empty if no connection was made.
}

func newSessions(c config.BGP, self netip.Addr, log *slog.Logger) *sessions {
	s := &sessions{config: c, self: self, log: log, down: map[netip.Addr]outage{}}
	for _, peer := range c.Peers {
		s.down[peer] = outage{since: time.Now()}
	}
	return s
}

func (s *sessions) changed(event *apiutil.WatchEventMessage_PeerEvent, at time.Time) {
	if event.Type != apiutil.PEER_EVENT_STATE {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := event.Peer.State
	before, wasDown := s.down[state.NeighborAddress]
	switch {
	case state.SessionState == bgp.BGP_FSM_ESTABLISHED:
		delete(s.down, state.NeighborAddress)
		s.log.Info("BGP session up", "router", state.NeighborAddress)
	case !wasDown:
		s.down[state.NeighborAddress] = outage{at, state.DisconnectMessage}
		s.log.Warn("BGP session down", "router", state.NeighborAddress, "reason", state.DisconnectMessage)
	case state.SessionState == bgp.BGP_FSM_IDLE && state.DisconnectMessage != "":
		s.down[state.NeighborAddress] = outage{before.since, state.DisconnectMessage}
	}
}

func (s *sessions) up() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.down) < len(s.config.Peers)
}

func (s *sessions) carry(ip netip.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.config.Peers, func(peer netip.Addr) bool {
		_, down := s.down[peer]
		return !down && inet.SameFamily(peer, ip)
	})
}

func (s *sessions) report(ctx context.Context) {
	for logged := ""; clock.Pause(ctx, time.Second); {
		detail := s.explain()
		if detail != "" {
			trouble.Node.Raise(sessionDown, detail)
		}
		if detail != logged && detail != "" {
			s.log.Error(detail)
		}
		logged = detail
	}
}

// explain cannot tell a wrong password from a router that is off: the kernel drops a segment whose MD5 is wrong.
func (s *sessions) explain() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var routers []string
	for _, peer := range s.config.Peers {
		if out, down := s.down[peer]; down && time.Since(out.since) > patience {
			routers = append(routers, strings.TrimSuffix(fmt.Sprintf("%s (%s)", peer, out.reason), " ()"))
		}
	}
	if len(routers) == 0 {
		return ""
	}
	password := "no password"
	if s.config.PasswordFile != "" {
		password = "the password in " + s.config.PasswordFile
	}
	return fmt.Sprintf("no BGP session with %s; check that the router is up in AS %d, and has %s as a neighbour in AS %d with %s",
		strings.Join(routers, " and "), s.config.PeerAS, s.self, s.config.AS, password)
}
