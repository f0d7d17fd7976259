package routing

import (
	"cmp"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// TrunksAt returns the carriers' trunks that a redirection's URI names by their host, domain or name, those of its maddr first, and that may and can dial
// the target. Another tenant's account is never among them.
func TrunksAt(dir directory.Directory, uri sipgo.Uri, to Target) (names []string) {
	if maddr, given := uri.UriParams.Get("maddr"); given { // RFC 3261 §19.1.1.
		names = TrunksAt(dir, sipgo.Uri{Host: maddr, Port: uri.Port}, to)
	}
	for _, trunk := range dir.Trunks() {
		usual := "5060"
		if sip.ParseTransport(trunk.Transport).Secure() {
			usual = "5061"
		}
		is := func(hostPort string) bool {
			host := sip.WithoutPort(hostPort)
			port := strings.TrimPrefix(hostPort[len(host):], ":")
			return host != "" && strings.EqualFold(host, uri.Host) && (uri.Port == 0 || strconv.Itoa(uri.Port) == cmp.Or(port, usual))
		}
		if (is(trunk.Host) || is(trunk.Domain) || is(trunk.Name)) && !trunk.IsFeatureServer() && !misreadBy(trunk, to.Name) && !dir.IsOthers(trunk.Name, to.Tenant) {
			names = append(names, trunk.Name)
		}
	}
	return names
}
