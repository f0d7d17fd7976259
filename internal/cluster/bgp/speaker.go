// Package bgp announces a server's addresses to its routers, with gobgp. A route's rank follows from its address's
// epoch, so the heir's outranks the old holder's and nobody waits for a session to end.
package bgp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"strings"
	"sync"

	"github.com/osrg/gobgp/v4/api"
	"github.com/osrg/gobgp/v4/pkg/apiutil"
	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/server"

	"stayline/internal/base/config"
)

const (
	// No takeover waits for these. They only bound how long a lost server's outranked routes, and a lost router's session, last.
	holdSeconds, keepaliveSeconds = 9, 3
	retrySeconds                  = 2
	maxPassword                   = 80 // TCP_MD5SIG_MAXKEYLEN.
)

// Rank orders the routes to one address: the highest wins.
type Rank uint32

// Speaker is a node's sessions. They outlast its incarnations, so a server that rejoins need not wait for them.
type Speaker struct {
	server   *server.BgpServer
	sessions *sessions

	mu    sync.Mutex
	ranks map[netip.Addr]Rank // Of the routes that are announced.
}

// ReadPassword returns the sessions' password, which is empty if there is no file.
func ReadPassword(c config.BGP) (string, error) {
	if c.PasswordFile == "" {
		return "", nil
	}
	text, err := os.ReadFile(c.PasswordFile)
	password := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if err == nil && (password == "" || len(password) > maxPassword) {
		err = fmt.Errorf("%s must hold a BGP password of 1 to %d bytes", c.PasswordFile, maxPassword)
	}
	return password, err
}

// Start begins to connect to the routers. The node is known to them as self. It takes no connections and no routes.
func Start(ctx context.Context, c config.BGP, self netip.Addr, log *slog.Logger) (*Speaker, error) {
	password, err := ReadPassword(c)
	if err != nil {
		return nil, err
	}
	s := &Speaker{server: server.NewBgpServer(server.LoggerOption(slog.New(slog.DiscardHandler), new(slog.LevelVar)))}
	s.sessions, s.ranks = newSessions(c, self, log), map[netip.Addr]Rank{}
	go s.server.Serve()
	ownOnly := &api.Policy{Name: "own", Statements: []*api.Statement{{
		Name: "own", Conditions: &api.Conditions{RouteType: api.Conditions_ROUTE_TYPE_LOCAL}, Actions: &api.Actions{RouteAction: api.RouteAction_ROUTE_ACTION_ACCEPT},
	}}}
	errs := []error{
		s.server.StartBgp(ctx, &api.StartBgpRequest{Global: &api.Global{Asn: c.AS, RouterId: self.String(), ListenPort: -1}}),
		s.server.AddPolicy(ctx, &api.AddPolicyRequest{Policy: ownOnly}),
		s.server.SetPolicyAssignment(ctx, &api.SetPolicyAssignmentRequest{Assignment: &api.PolicyAssignment{
			Direction: api.PolicyDirection_POLICY_DIRECTION_IMPORT, Policies: []*api.Policy{ownOnly}, DefaultAction: api.RouteAction_ROUTE_ACTION_REJECT,
		}}),
		s.server.WatchEvent(ctx, server.WatchEventMessageCallbacks{OnPeerUpdate: s.sessions.changed}, server.WatchPeer()),
	}
	for _, peer := range c.Peers {
		errs = append(errs, s.server.AddPeer(ctx, &api.AddPeerRequest{Peer: &api.Peer{
			Conf:   &api.PeerConf{NeighborAddress: peer.String(), PeerAsn: c.PeerAS, AuthPassword: password},
			Timers: &api.Timers{Config: &api.TimersConfig{HoldTime: holdSeconds, KeepaliveInterval: keepaliveSeconds, ConnectRetry: retrySeconds}},
		}}))
	}
	if err := errors.Join(errs...); err != nil {
		s.Close()
		return nil, fmt.Errorf("start BGP: %w", err)
	}
	go s.sessions.report(ctx)
	return s, nil
}

// Close ends the sessions, and with them the routes.
func (s *Speaker) Close() { s.server.Stop() }

// Up reports whether any router has a session.
func (s *Speaker) Up() bool { return s.sessions.up() }

// Carry reports whether a session of the address's family is up. Each carries only the routes of its own.
func (s *Speaker) Carry(ip netip.Addr) bool { return s.sessions.carry(ip) }

// Announce adds the route to an address, or raises its rank. A router whose session comes up later gets it then.
func (s *Speaker) Announce(ip netip.Addr, rank Rank) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rank <= s.ranks[ip] {
		return nil
	}
	path, err := s.path(ip, bgp.NewPathAttributeMultiExitDisc(math.MaxUint32-1-uint32(rank))) // The lowest wins, and some routers take the highest for none.
	if err == nil {
		_, err = s.server.AddPath(apiutil.AddPathRequest{Paths: path})
	}
	if err == nil {
		s.ranks[ip] = rank
	}
	return err
}

// Withdraw removes the route, unless its rank has risen above the given one.
func (s *Speaker) Withdraw(ip netip.Addr, rank Rank) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if announced, found := s.ranks[ip]; !found || announced > rank {
		return nil
	}
	delete(s.ranks, ip)
	path, err := s.path(ip)
	if err != nil {
		return err
	}
	return s.server.DeletePath(apiutil.DeletePathRequest{Paths: path})
}

func (s *Speaker) path(ip netip.Addr, more ...bgp.PathAttributeInterface) ([]*apiutil.Path, error) {
	prefix, prefixErr := bgp.NewIPAddrPrefix(netip.PrefixFrom(ip, ip.BitLen()))
	family, ownEnd, hopErr := nextHop(prefix)
	attributes := append([]bgp.PathAttributeInterface{bgp.NewPathAttributeOrigin(bgp.BGP_ORIGIN_ATTR_TYPE_IGP), ownEnd}, more...)
	return []*apiutil.Path{{Family: family, Nlri: prefix, Attrs: attributes}}, errors.Join(prefixErr, hopErr)
}

// nextHop leaves the address open, and each session puts in its own.
func nextHop(prefix *bgp.IPAddrPrefix) (bgp.Family, bgp.PathAttributeInterface, error) {
	if prefix.Prefix.Addr().Is6() {
		reach, err := bgp.NewPathAttributeMpReachNLRI(bgp.RF_IPv6_UC, []bgp.PathNLRI{{NLRI: prefix}}, netip.IPv6Unspecified())
		return bgp.RF_IPv6_UC, reach, err
	}
	hop, err := bgp.NewPathAttributeNextHop(netip.IPv4Unspecified())
	return bgp.RF_IPv4_UC, hop, err
}
