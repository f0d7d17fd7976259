package call

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip/auth"
)

// TenantOf returns the tenant that a new call is from or, if it comes by a trunk, for. It is empty for an unknown number.
func TenantOf(dir directory.Directory, caller auth.Caller, req *sipgo.Request) string {
	if caller.Trunk == "" {
		return caller.Tenant
	}
	party, _ := route(dir, caller, req)
	return party.Tenant
}
