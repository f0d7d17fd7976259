package sim

import (
	"fmt"
	"net/netip"
	"sync"

	"stayline/internal/provision/directory"
)

// Each story has a tenant of its own, with a carrier and these extensions.
const (
	tenants = 3

	alice, bob, carol = "100", "101", "102"
	secure            = "103" // Is provisioned for SRTP, and so is offered it when it makes no offer.
	group             = "200" // Rings bob and carol at once.
	hunt              = "201" // Rings bob for a second, then carol.
	away              = "202" // Is forwarded to outside.
	outside           = "+12125550199"
	password          = "simulated"
)

func numberOf(tenant int, extension string) string {
	return fmt.Sprintf("+1415555%d%s", tenant, extension)
}

func hostOf(tenant, index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(10*tenant + index + 10)}), sipPort)
}

var provisioned = sync.OnceValue(func() directory.Directory { return build(provisioning()) })

func (w *world) directory() directory.Directory {
	if w.changed != nil {
		return w.changed
	}
	if w.plan.Queues {
		return queuesProvisioned()
	}
	if w.plan.Signed {
		return signedProvisioned()
	}
	if w.plan.Office {
		return officeProvisioned()
	}
	return provisioned()
}

func provisioning() (file directory.File) {
	for t := range tenants {
		name := fmt.Sprint("t", t)
		tenant := directory.Tenant{
			Name: name, Domain: name + ".example", CallerID: numberOf(t, alice),
			Phones: []directory.Phone{
				{Extension: alice, Password: password}, {Extension: bob, Password: password}, {Extension: carol, Password: password},
				{Extension: secure, Password: password, SRTP: true},
				{Extension: away, Password: password, Forward: &directory.Forward{Always: outside}},
			},
			Groups: []directory.Group{
				{Extension: group, Members: []directory.Destination{bob, carol}},
				{Extension: hunt, Members: []directory.Destination{bob, carol}, InOrder: true, RingSeconds: 1},
			},
		}
		for _, extension := range []string{alice, group, away} {
			tenant.Numbers = append(tenant.Numbers, directory.Number{Number: numberOf(t, extension), Destination: directory.Destination(extension)})
		}
		file.Tenants = append(file.Tenants, tenant)
		file.Trunks = append(file.Trunks, directory.Trunk{Name: name, Host: hostOf(t, 0).String(), Register: t == 0, Username: name, Password: password})
		file.Routes = append(file.Routes, directory.Route{Prefix: "+1", Tenant: name, Trunks: []string{name}})
	}
	return file
}

func build(file directory.File) directory.Directory {
	dir, err := directory.Build(file)
	if err != nil {
		panic(err)
	}
	return dir
}
