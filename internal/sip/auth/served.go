package auth

import (
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// The headers by which we and a feature server name a tenant and a mailbox.
const (
	TenantHeader  = "X-Stayline-Tenant"
	MailboxHeader = "X-Stayline-Mailbox"
)

// Served returns the tenant for which a feature server makes a request: the one that it names by header or by a
// domain in its URIs, else the only one that it serves. It reports whether the server may act for that tenant.
func Served(dir directory.Directory, server directory.Trunk, request *sipgo.Request) (tenant string, allowed bool) {
	tenant = strings.Join(sip.Values(request, TenantHeader), ",")
	for _, uri := range []sipgo.Uri{request.Recipient, request.To().Address, request.From().Address} {
		switch named, found := dir.TenantByDomain(uri.Host); {
		case found && tenant == "":
			tenant = named.Name
		case found && named.Name != tenant:
			return "", false // Either might be the one meant.
		}
	}
	if tenant == "" && len(server.Serves) == 1 {
		tenant = server.Serves[0]
	}
	if !slices.Contains(server.Serves, tenant) {
		return "", false
	}
	return tenant, true
}
