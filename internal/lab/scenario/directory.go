package scenario

import (
	"net/netip"
	"slices"

	"stayline/internal/base/limit"
	"stayline/internal/provision/directory"
)

// unlimited lifts the limits against toll fraud, which no scenario is about.
const unlimited = 1_000_000

// Directory returns the population's provisioning. hosts has the address of each trunk's carrier, and
// servers has the service addresses that each server starts with.
func (p *Population) Directory(hosts []netip.AddrPort, servers [][]netip.Addr) directory.File {
	var file directory.File
	for _, tenant := range p.Tenants {
		file.Tenants = append(file.Tenants, p.provision(tenant))
	}
	for _, number := range p.Numbers {
		tenant := &file.Tenants[number.Tenant]
		tenant.Numbers = append(tenant.Numbers, directory.Number{Number: number.Number, Destination: p.destination(number.Phone)})
	}
	for i, trunk := range p.Trunks {
		entry := directory.Trunk{
			Name: trunk.Name, Host: hosts[i].String(), Address: trunk.Address(servers).String(),
			MaxCalls: new(unlimited), ReinvitesPerSecond: limit.Positive(p.scenario.TrunkReinvitesPerSecond),
		}
		if trunk.Registers {
			entry.Register, entry.RegisterSeconds = true, int(p.scenario.TrunkRegisterInterval)
		}
		if trunk.Registers || trunk.Quirks.Challenges {
			entry.Username, entry.Password = trunk.Username, trunk.Password
		}
		file.Trunks = append(file.Trunks, entry)
		file.Routes = append(file.Routes, directory.Route{Prefix: trunk.Prefix, Trunks: []string{trunk.Name}})
	}
	p.provisionRecorded(&file)
	p.provisionQueues(&file)
	p.provisionAnswered(&file)
	return file
}

// Address returns the service address to which the trunk is pinned.
func (t Trunk) Address(servers [][]netip.Addr) netip.Addr {
	return slot(servers[t.Server], t.Slot, false)
}

// Address returns the service address to which the phone first connects.
func (p Phone) Address(servers [][]netip.Addr) netip.Addr {
	return slot(servers[p.Server], p.Slot, p.IPv6)
}

// slot keeps to the family, if the server has it.
func slot(addresses []netip.Addr, n int, ipv6 bool) netip.Addr {
	if suited := slices.DeleteFunc(slices.Clone(addresses), func(ip netip.Addr) bool { return ip.Is6() != ipv6 }); len(suited) > 0 {
		addresses = suited
	}
	return addresses[n%len(addresses)]
}

func (p *Population) destination(phone int) directory.Destination {
	return directory.Destination(p.Phones[phone].Extension)
}

func (p *Population) provision(tenant Tenant) directory.Tenant {
	s := p.scenario
	ring := limit.Positive(s.Ring[1]) + 30 // Callers give up before the server does.
	entry := directory.Tenant{
		Name: tenant.Name, Domain: tenant.Domain, CallerID: p.Phones[tenant.Phones[0]].Direct,
		Allow: []string{"+"}, MaxCalls: new(unlimited), MaxCallSeconds: limit.Positive(s.Length().Seconds()) + 3600,
	}
	for _, i := range tenant.Phones {
		phone := p.Phones[i]
		entry.Phones = append(entry.Phones, directory.Phone{
			Extension: phone.Extension, Password: phone.Password, CallerID: phone.Direct, SRTP: phone.SRTP, RingSeconds: ring,
		})
		entry.Numbers = append(entry.Numbers, directory.Number{Number: phone.Direct, Destination: p.destination(i)})
	}
	for _, group := range tenant.Groups {
		members := make([]directory.Destination, len(group.Members))
		for i, member := range group.Members {
			members[i] = p.destination(member)
		}
		entry.Groups = append(entry.Groups, directory.Group{Extension: group.Extension, Members: members, RingSeconds: ring})
		entry.Numbers = append(entry.Numbers, directory.Number{Number: group.Number, Destination: directory.Destination(group.Extension)})
	}
	if tenant.ForwardNumber != "" {
		entry.Numbers = append(entry.Numbers, directory.Number{Number: tenant.ForwardNumber, Destination: directory.Destination(tenant.ForwardTo)})
	}
	return entry
}
