package trunk

import (
	"fmt"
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
	// boundUntil is how long each host that has taken the registration may go on sending calls.
	boundUntil map[netip.AddrPort]time.Time
}

func (l *line) noteBinding(remote netip.AddrPort, seconds uint32) {
	if l.lookup.boundUntil == nil {
		l.lookup.boundUntil = map[netip.AddrPort]time.Time{}
	}
	l.lookup.boundUntil[remote] = l.m.cfg.Loop.Now().Add(time.Duration(seconds) * time.Second)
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
			if remotes = l.inOneFamily(remotes); err == nil && len(remotes) == 0 {
				err = fmt.Errorf("%s has no address in the trunk's family", host)
			}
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

// setHosts keeps a host that has left DNS for as long as it has our registration, since it may go on sending calls. Removing
// that could remove the new one too, where the carrier's hosts share them.
func (l *line) setHosts(remotes []netip.AddrPort) {
	hosts := make([]cluster.TrunkHost, len(remotes))
	for i, remote := range remotes {
		if hosts[i].Remote = remote; l.host(remote) != nil {
			hosts[i] = *l.host(remote)
			hosts[i].Unlisted = false
		}
	}
	for _, old := range l.record.Hosts {
		if slices.Contains(remotes, old.Remote) {
			continue
		}
		if old.Registrar && !old.Unlisted {
			l.registerSoon()
		}
		if (old.Registrar || old.Unlisted) && l.lookup.boundUntil[old.Remote].IsZero() { // An earlier owner registered there.
			l.noteBinding(old.Remote, l.seconds())
		}
		if old.Unlisted = true; l.m.cfg.Loop.Now().Before(l.lookup.boundUntil[old.Remote]) {
			hosts = append(hosts, old)
		} else {
			delete(l.lookup.boundUntil, old.Remote)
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

// startProbes asks at once, since the last owner's verdicts may say more about its own network than about the carrier's.
func (l *line) startProbes() {
	for _, host := range l.record.Hosts {
		if _, started := l.misses[host.Remote]; !started {
			l.misses[host.Remote] = 0
			l.after(0, func() { l.probe(host.Remote) })
		}
	}
}

// probe takes any answer but 503 as a sign of health (RFC 3261 §11.2).
func (l *line) probe(remote netip.AddrPort) {
	if l.host(remote) == nil {
		delete(l.misses, remote)
		return
	}
	request := request{method: sipgo.OPTIONS, remote: remote, callID: l.m.token(), seq: 1, timeout: probeTimeout}
	l.exchange(request, func(response *sipgo.Response) {
		host, wait := l.host(remote), probeEvery
		switch {
		case host == nil:
		case response != nil && response.StatusCode != sipgo.StatusServiceUnavailable:
			host.Answered, l.misses[remote] = true, 0
			l.judge(host, cluster.HostUp)
		case !host.Answered && host.Health != cluster.HostDown:
			l.judge(host, cluster.HostSilent)
		default:
			if l.misses[remote]++; l.misses[remote] >= probeMisses {
				l.judge(host, cluster.HostDown)
			}
			if wait = 0; response != nil {
				wait = probeTimeout
			}
		}
		l.after(wait, func() { l.probe(remote) })
		l.advance()
	})
}

func (l *line) judge(host *cluster.TrunkHost, health cluster.Health) {
	if host.Health == health {
		return
	}
	if host.Health == cluster.HostDown || health == cluster.HostDown {
		l.m.cfg.Log.Warn("a trunk's host changed", "trunk", l.record.Name, "host", host.Remote, "up", health == cluster.HostUp)
		// A carrier that was down may have lost the registration, and another host may have to take it.
		if host.Registrar || !l.record.Registered {
			l.registerSoon()
		}
	}
	host.Health = health
}
