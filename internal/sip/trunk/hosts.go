package trunk

import (
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/sip"
)

const (
	resolveEvery = time.Minute
	resolveRetry = 5 * time.Second
	probeEvery   = 15 * time.Second
	// A host is down after probeMisses probes in a row, each sent four times in probeTimeout, got no answer.
	probeTimeout = 4 * time.Second
	probeMisses  = 2
)

// lookup is the state of the search for the carrier's hosts.
type lookup struct {
	host string // What has been asked for. Empty when it is time to ask again.
	err  error
}

// probe is what is known of one host beyond its stored health.
type probe struct {
	answered bool
	misses   int
}

// findHosts keeps the hosts that it has while DNS fails.
func (l *line) findHosts() {
	host, transport := l.spec.Host, sip.ParseTransport(l.spec.Transport)
	if remote, literal := transport.Literal(host); literal {
		l.setHosts([]netip.AddrPort{remote})
		return
	}
	if l.lookup.host == host {
		return
	}
	l.lookup.host = host
	l.m.cfg.Resolver.Resolve(host, transport, func(remotes []netip.AddrPort, err error) {
		l.m.cfg.Loop.Post(func() {
			if l.stopped || l.lookup.host != host {
				return
			}
			again := resolveRetry
			if err == nil {
				again = resolveEvery
				l.setHosts(remotes)
			} else if l.lookup.err == nil {
				l.m.cfg.Log.Warn("cannot resolve a trunk's host", "trunk", l.record.Name, "error", err)
			}
			l.lookup.err = err
			l.after(again, func() {
				l.lookup.host = ""
				l.advance()
			})
			l.advance()
		})
	})
}

func (l *line) setHosts(remotes []netip.AddrPort) {
	hosts := make([]cluster.TrunkHost, len(remotes))
	for i, remote := range remotes {
		if hosts[i].Remote = remote; l.host(remote) != nil {
			hosts[i] = *l.host(remote)
		}
	}
	l.record.Hosts = hosts
}

// host returns nil for a host that the trunk no longer has.
func (l *line) host(remote netip.AddrPort) *cluster.TrunkHost {
	if i := slices.IndexFunc(l.record.Hosts, func(h cluster.TrunkHost) bool { return h.Remote == remote }); i >= 0 {
		return &l.record.Hosts[i]
	}
	return nil
}

// startProbes asks at once only where there is a choice of hosts to be made.
func (l *line) startProbes() {
	wait := time.Duration(0)
	if len(l.record.Hosts) == 1 {
		wait = probeEvery
	}
	for _, host := range l.record.Hosts {
		if l.probes[host.Remote] == nil {
			l.probes[host.Remote] = &probe{}
			l.after(wait, func() { l.probe(host.Remote) })
		}
	}
}

// probe takes any answer but 503 as a sign of health (RFC 3261 §11.2).
func (l *line) probe(remote netip.AddrPort) {
	if l.host(remote) == nil {
		delete(l.probes, remote)
		return
	}
	request := request{method: sipgo.OPTIONS, remote: remote, callID: l.m.token(), seq: 1, timeout: probeTimeout}
	l.exchange(request, func(response *sipgo.Response) {
		state, wait := l.probes[remote], probeEvery
		switch {
		case response != nil && response.StatusCode != sipgo.StatusServiceUnavailable:
			*state = probe{answered: true}
			l.judge(remote, cluster.HostUp)
		case !state.answered:
			l.judge(remote, cluster.HostSilent)
		default:
			if state.misses++; state.misses >= probeMisses {
				l.judge(remote, cluster.HostDown)
			}
			if wait = 0; response != nil {
				wait = probeTimeout
			}
		}
		l.after(wait, func() { l.probe(remote) })
		l.advance()
	})
}

func (l *line) judge(remote netip.AddrPort, health cluster.Health) {
	host := l.host(remote)
	if host == nil || host.Health == health {
		return
	}
	if host.Health == cluster.HostDown || health == cluster.HostDown {
		l.m.cfg.Log.Warn("a trunk's host changed", "trunk", l.record.Name, "host", remote, "up", health == cluster.HostUp)
		// A carrier that was down may have lost the registration, and another host may have to take it.
		if host.Registrar || !l.record.Registered {
			l.registerSoon()
		}
	}
	host.Health = health
}
