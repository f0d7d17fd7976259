package auth

import (
	"cmp"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// TrunkParam is the parameter of a registered Contact that names the trunk. It tells apart two accounts at
// one carrier that keeps it, and proves nothing by itself.
const TrunkParam = "trunk"

// SetHosts replaces the addresses that the trunks' host names resolve to, by trunk. The guard keeps the map.
func (g *Guard) SetHosts(hosts map[string][]netip.AddrPort) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hosts = hosts
}

// How well a request's source fits a trunk.
const (
	fitsNot = iota
	fitsNetwork
	fitsIP
	fitsPort
)

// IsCarrier reports whether a flow's source fits any trunk.
func (g *Guard) IsCarrier(dir directory.Directory, flow sip.Flow) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(dir.Trunks(), func(trunk directory.Trunk) bool { return g.fit(&trunk, flow) != fitsNot })
}

// trunkAt returns the trunk that a request belongs to, and whether more than the IP address shows that it is a trunk's.
func (g *Guard) trunkAt(dir directory.Directory, request *sipgo.Request, flow sip.Flow) (name string, exact bool) {
	named, _ := url.PathUnescape(request.Recipient.UriParams.GetOr(TrunkParam, ""))
	var nearest, account candidate
	for _, trunk := range dir.Trunks() {
		c := candidate{name: trunk.Name, fit: g.fit(&trunk, flow), feature: len(trunk.Serves) > 0}
		if !trunk.Disabled {
			c.inService = 1
		}
		switch {
		case c.fit == fitsNot:
			continue
		case trunk.Name == named:
			return named, true
		case cmp.Or(c.fit-nearest.fit, c.inService-nearest.inService) > 0:
			nearest = c
		}
		if c.user, c.domain = signsOf(&trunk, request); cmp.Or(c.user-account.user, c.fit-account.fit, c.domain-account.domain, c.inService-account.inService) > 0 {
			account = c
		}
	}
	if nearest.feature || account.feature { // A feature server dials any number, an account's too.
		account = nearest
	}
	return account.name, nearest.fit == fitsPort
}

// candidate is a trunk whose addresses include a request's source.
type candidate struct {
	name                         string
	user, fit, domain, inService int
	feature                      bool
}

// signsOf weighs what shows that a request is for a trunk's account. Its user counts for more in the Request-URI than in To.
// Its domain counts for less than the source, since a carrier's trunks may all share one.
func signsOf(trunk *directory.Trunk, request *sipgo.Request) (user, domain int) {
	to := request.To().Address
	switch {
	case trunk.Username == "":
	case sip.User(request.Recipient) == trunk.User():
		user = 2
	case sip.User(to) == trunk.User():
		user = 1
	}
	if own := sip.WithoutPort(cmp.Or(trunk.Domain, trunk.Host)); strings.EqualFold(to.Host, own) || strings.EqualFold(request.From().Address.Host, own) {
		domain = 1
	}
	return user, domain
}

func (g *Guard) fit(trunk *directory.Trunk, flow sip.Flow) int {
	transport := sip.ParseTransport(trunk.Transport)
	if transport.Secure() && !flow.Transport.Secure() || flow.Transport == sip.WSS { // Any page can open a WebSocket from its visitor's address.
		return fitsNot
	}
	hosts := g.hosts[trunk.Name]
	if literal, ok := transport.Literal(trunk.Host); ok {
		hosts = []netip.AddrPort{literal}
	}
	ip := flow.Remote.Addr()
	switch {
	case slices.Contains(hosts, flow.Remote):
		return fitsPort
	case slices.ContainsFunc(hosts, func(host netip.AddrPort) bool { return host.Addr() == ip }):
		return fitsIP
	case slices.ContainsFunc(trunk.Sources, func(network netip.Prefix) bool { return network.Contains(ip) }):
		return fitsNetwork
	}
	return fitsNot
}

// fromFeatureServer reports whether a request in a phone's name has come over a connection of a feature server's,
// whose port says nothing. A phone at the same address has logged in on its own connection by then.
func (g *Guard) fromFeatureServer(dir directory.Directory, name string, claimed Caller, flow sip.Flow) bool {
	trunk, _ := dir.Trunk(name)
	return slices.Contains(trunk.Serves, claimed.Tenant) && flow.Transport.Reliable() && flow.Transport == sip.ParseTransport(trunk.Transport) &&
		!g.throttle.knowsFlow(attempt{caller: claimed, source: flow.Remote})
}
