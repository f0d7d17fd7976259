package trunk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/inet"
	"stayline/internal/sip"
)

const (
	dnsTimeout = 5 * time.Second
	maxLookups = 256 // At once. Past it a lookup fails.
	maxHosts   = 16
	// srvPatience is how long SRV may hold up a URI on TCP or TLS whose name has an address of its own.
	srvPatience = time.Second
	// aaaaPatience is the same for AAAA, once a name has an IPv4 address.
	aaaaPatience = 300 * time.Millisecond
)

// Records is the part of net.Resolver that DNS uses.
type Records interface {
	LookupSRV(ctx context.Context, service, proto, name string) (string, []*net.SRV, error)
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// DNS is a Resolver by SRV, A and AAAA records (RFC 3263 §4.2).
type DNS struct {
	// IPv6, if set, reports whether AAAA records are of use.
	IPv6 func() bool

	ctx     context.Context
	records Records
	lookups errgroup.Group
}

// NewDNS returns a resolver whose lookups end with ctx.
func NewDNS(ctx context.Context, records Records) *DNS {
	d := &DNS{ctx: ctx, records: records}
	d.lookups.SetLimit(maxLookups)
	return d
}

// Resolve implements Resolver. It never blocks. Without an error there is at least one address.
func (d *DNS) Resolve(host string, transport sip.Transport, done func([]netip.AddrPort, error)) {
	d.start(host, transport, d.resolve, done)
}

// ResolveURI is Resolve for a call, which unlike a trunk has no earlier addresses to keep while DNS fails.
func (d *DNS) ResolveURI(host sip.Host, done func([]netip.AddrPort)) {
	d.start(host.Name, host.Transport, d.resolveURI, func(remotes []netip.AddrPort, _ error) { done(remotes) })
}

type resolveFunc func(ctx context.Context, host string, transport sip.Transport) ([]netip.AddrPort, error)

func (d *DNS) start(host string, transport sip.Transport, resolve resolveFunc, done func([]netip.AddrPort, error)) {
	if remote, literal := transport.Literal(host); literal {
		done([]netip.AddrPort{remote}, nil)
		return
	}
	started := d.lookups.TryGo(func() error {
		ctx, cancel := context.WithTimeout(d.ctx, dnsTimeout)
		defer cancel()
		done(resolve(ctx, host, transport))
		return nil
	})
	if !started {
		done(nil, errors.New("too many DNS lookups wait"))
	}
}

// resolveURI makes do with the name's own address if SRV fails or is slow. That may be another machine, which on UDP
// would swallow the call instead of refusing a connection.
func (d *DNS) resolveURI(ctx context.Context, host string, transport sip.Transport) ([]netip.AddrPort, error) {
	if transport == sip.UDP || strings.Contains(host, ":") {
		return d.resolve(ctx, host, transport)
	}
	bySRV := make(chan []netip.AddrPort, 1)
	go func() { // It may outlast this call, since a query under way ends only at ctx's deadline.
		defer close(bySRV)
		remotes, _ := d.resolve(ctx, host, transport)
		bySRV <- remotes
	}()
	select {
	case remotes := <-bySRV:
		if len(remotes) > 0 {
			return remotes, nil
		}
	case <-time.After(srvPatience):
	}
	own, err := d.resolve(ctx, sip.HostAt(host, int(transport.DefaultPort()), transport).Name, transport)
	if err != nil {
		if late := <-bySRV; len(late) > 0 {
			return late, nil
		}
	}
	return own, err
}

func (d *DNS) resolve(ctx context.Context, host string, transport sip.Transport) ([]netip.AddrPort, error) {
	targets, err := d.targets(ctx, host, transport)
	targets = targets[:min(len(targets), maxHosts)]
	found, errs := make([][]netip.Addr, len(targets)), make([]error, len(targets))
	var lookups sync.WaitGroup // Side by side, so that one without an answer takes no time from the others.
	for i, target := range targets {
		lookups.Go(func() { found[i], errs[i] = d.addresses(ctx, target.Target) })
	}
	lookups.Wait()
	err = errors.Join(append(errs, err)...)
	var remotes []netip.AddrPort
	count := map[int]int{}
	for i, target := range targets {
		ips := found[i]
		slices.SortFunc(ips, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) })
		for _, ip := range ips {
			if remote := netip.AddrPortFrom(ip.Unmap(), target.Port); count[inet.Family(remote.Addr())] < maxHosts && !slices.Contains(remotes, remote) {
				count[inet.Family(remote.Addr())]++
				remotes = append(remotes, remote)
			}
		}
	}
	if len(remotes) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s has no address", host))
	}
	return remotes, nil
}

// addresses gives none while it is unknown whether the name has IPv4 ones, or a trunk would change its family.
func (d *DNS) addresses(ctx context.Context, name string) ([]netip.Addr, error) {
	if d.IPv6 == nil || !d.IPv6() {
		return d.records.LookupNetIP(ctx, "ip4", name)
	}
	aaaa := make(chan []netip.Addr, 1)
	go func() { // It ends with ctx.
		ips, _ := d.records.LookupNetIP(ctx, "ip6", name)
		aaaa <- ips
	}()
	var enough <-chan time.Time
	ips, err := d.records.LookupNetIP(ctx, "ip4", name)
	if _, otherFamily := errors.AsType[*net.AddrError](err); unknown(err) && !otherFamily { // The latter is from the hosts file.
		return nil, err
	}
	if len(ips) > 0 {
		enough = time.After(aaaaPatience)
	}
	select {
	case more := <-aaaa:
		return slices.Concat(ips, more), err
	case <-enough:
		return ips, nil
	}
}

// unknown reports whether DNS failed to say if a record exists, as by a timeout, SERVFAIL or REFUSED.
func unknown(err error) bool {
	failure, ok := errors.AsType[*net.DNSError](err)
	return err != nil && (!ok || !failure.IsNotFound)
}

// targets come in a steady order, by priority and then weight. Drawing by weight would rewrite the trunk's
// record, on every server, at each lookup.
func (d *DNS) targets(ctx context.Context, host string, transport sip.Transport) ([]*net.SRV, error) {
	if name, digits, hasPort := strings.Cut(host, ":"); hasPort {
		port, err := strconv.ParseUint(digits, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("%s has a bad port", host)
		}
		return []*net.SRV{{Target: name, Port: uint16(port)}}, nil
	}
	service, proto := "sip", strings.ToLower(transport.String())
	if transport.Secure() {
		service, proto = "sips", "tcp"
	}
	_, targets, err := d.records.LookupSRV(ctx, service, proto, host)
	if len(targets) == 0 && unknown(err) {
		return nil, err // The records may exist, and the name's own address be another machine.
	}
	if len(targets) == 0 {
		return []*net.SRV{{Target: host, Port: transport.DefaultPort()}}, nil
	}
	slices.SortFunc(targets, func(a, b *net.SRV) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(b.Weight, a.Weight), cmp.Compare(a.Target, b.Target), cmp.Compare(a.Port, b.Port))
	})
	return targets, nil
}
