package trunk

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

// A carrier is to hold one Contact of a trunk. The record has the earlier ones until their removal is answered, and
// each 200 shows those that the carrier holds all the same.

const (
	// maxRemovals fit in one datagram.
	maxRemovals = 8
	// removalTries is how often a removal may meet a passing trouble before the trunk registers without it.
	removalTries = 3
)

// removals is what a line knows of its earlier contacts, beside the record.
type removals struct {
	former []string // Those that have left the record.
	// mayComeLate says that an earlier owner's REGISTER may still be on its way. No CSeq guards a Contact that has been removed.
	mayComeLate bool
	// listings counts the registrations in a row whose 200 listed an earlier contact.
	listings int
}

func (l *line) nextRemovals() []string {
	return slices.Clone(l.record.Retired[:min(len(l.record.Retired), maxRemovals)])
}

// abandonsRemoval reports whether a removal that has failed is not to hold up what follows it.
func (l *line) abandonsRemoval(response *sipgo.Response) bool {
	switch {
	case l.leaving():
		return true
	case response == nil:
		return l.record.Contact == "" && l.failures >= removalTries
	}
	passing := response.StatusCode == sipgo.StatusRequestTimeout || response.StatusCode == sipgo.StatusTemporarilyUnavailable || !response.IsClientError()
	return !passing || l.failures >= removalTries || l.record.Registered // Its next 200 lists the contact again.
}

func (l *line) dropRetired(contacts []string) {
	l.record.Retired = slices.DeleteFunc(l.record.Retired, func(old string) bool { return slices.Contains(contacts, old) })
	l.former = slices.Compact(slices.Sorted(slices.Values(append(l.former, contacts...))))
}

// retireListed takes the contacts of ours that a 200 lists beside the present one, and shortens the wait for the next
// REGISTER if that is to remove them, or to look for them.
func (l *line) retireListed(a *attempt, response *sipgo.Response, wait time.Duration) time.Duration {
	listed := slices.DeleteFunc(sip.Contacts(&response.MessageData), func(c *sipgo.ContactHeader) bool { return sip.Expires(response, c, 1) == 0 })
	// A carrier may list the present one without its parameters, or at the address from which it came.
	verbatim := slices.ContainsFunc(listed, func(c *sipgo.ContactHeader) bool { return c.Address.String() == l.record.Contact })
	found := false
	for _, c := range listed {
		uri := c.Address.String()
		here := hostOf(c) == l.ip || hostOf(c) == l.m.view.Advertised(l.ip)
		present := l.record.Contact != "" && (sip.SameURI(uri, l.record.Contact) || here && !verbatim)
		if present || l.leaving() || !l.isOurs(c) || a.contact == "" && slices.Contains(l.former, uri) { // Else a stubborn carrier would hold up the registration.
			continue
		}
		if found = true; !slices.Contains(l.record.Retired, uri) {
			l.record.Retired = append(l.record.Retired, uri)
		}
	}
	switch {
	case a.contact == "":
	case found:
		l.listings++
		return min(wait, time.Second/4<<min(2*l.listings, 16))
	case l.mayComeLate:
		l.listings, l.mayComeLate = 0, false
		return min(wait, txn.Timeout)
	default:
		l.listings = 0
	}
	return wait
}

// isOurs goes by the address too, since another cluster may use the same account under the same name.
func (l *line) isOurs(c *sipgo.ContactHeader) bool {
	name, _ := url.PathUnescape(c.Address.UriParams.GetOr(auth.TrunkParam, ""))
	return slices.Contains(l.former, c.Address.String()) || name == l.record.Name &&
		slices.ContainsFunc(l.m.view.SortedAddresses(), func(a cluster.Address) bool { return l.m.view.Advertised(a.IP) == hostOf(c) })
}

func hostOf(c *sipgo.ContactHeader) netip.Addr {
	ip, _ := netip.ParseAddr(strings.Trim(c.Address.Host, "[]"))
	return ip
}
