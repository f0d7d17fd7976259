package directory

import (
	"bytes"
	"cmp"
	"slices"
)

// Comparison is a Receiver for a cluster's complete export. It learns whether that is a part of a backup's provisioning.
type Comparison struct {
	// Others counts the things that neither a restore of the backup nor a phone's code can have left.
	Others     int
	FirstOther Ref
	// Stranger is a tenant of the backup under whose name the cluster has had other deletions. What the backup holds for it
	// would pass for a namesake's.
	Stranger string

	wanted  *Snapshot
	tenants map[string]bool
	coded   []Tenant // Those in which phones have changed settings.
	missing int      // How many of the backup's things and deletions the cluster lacks.
}

// Compare takes the backup's provisioning.
func Compare(wanted *Snapshot) *Comparison {
	c := &Comparison{wanted: wanted, tenants: map[string]bool{}}
	for kind := range kindNames {
		for range wanted.Refs(kind, "", "") {
			c.missing++
		}
	}
	return c
}

// Audio implements Receiver.
func (*Comparison) Audio(string, string) error { return nil }

// Tenant implements Receiver.
func (c *Comparison) Tenant(present Tenant) error {
	if c.tenants[present.Name] = true; c.add(File{Tenants: []Tenant{present}}) {
		c.coded = append(c.coded, present)
	}
	return nil
}

func (c *Comparison) add(present File) (coded bool) {
	present.each(func(t item) {
		c.missing--
		switch saved, held := c.wanted.thing(t.ref), c.wanted.holds(t.ref); {
		case held && bytes.Equal(asJSON(t.value), asJSON(saved)):
		case held && bytes.Equal(asJSON(withoutSettings(t.value)), asJSON(withoutSettings(saved))):
			coded = true
		default:
			c.Others, c.FirstOther = c.Others+1, cmp.Or(c.FirstOther, t.ref)
		}
	})
	return coded
}

// withoutSettings clears the fields that a Setting can change.
func withoutSettings(thing any) any {
	switch thing := thing.(type) {
	case Tenant:
		thing.Night = false
		return thing
	case Phone:
		thing.DoNotDisturb, thing.Forward = false, new(*cmp.Or(thing.Forward, &Forward{}))
		thing.Forward.Always = ""
		return thing
	}
	return thing
}

// Finish takes the rest of the export.
func (c *Comparison) Finish(rest File) {
	c.add(rest)
	// A cluster takes later deletions from a file, for a tenant that it does not have.
	differs := func(tenant string, later bool) {
		if c.wanted.holds(Ref{Kind: KindTenant, Name: tenant}) && (c.tenants[tenant] || !later) {
			c.Stranger = max(c.Stranger, tenant)
		} else if later {
			c.missing++
		}
	}
	for tenant, here := range rest.FormerTenants {
		if here.After(c.wanted.DeletedAt(tenant)) {
			differs(tenant, false)
		}
	}
	for tenant, saved := range c.wanted.formerTenants() {
		if saved.After(rest.FormerTenants[tenant]) {
			differs(tenant, true)
		}
	}
	sides := map[FormerMailbox]int{}
	for _, former := range slices.Concat(rest.FormerMailboxes, c.wanted.formerMailboxes()) {
		sides[former]++
	}
	for former, count := range sides {
		if count == 1 {
			differs(former.Tenant, former == c.wanted.formerMailbox(former.Tenant, former.Extension))
		}
	}
}

// Remainder is the backup's Snapshot.Parts with what phones have set since. It has no part if the cluster lacks nothing.
func (c *Comparison) Remainder(bytes int, take func(part File, last bool) error) error {
	if c.missing == 0 {
		return nil
	}
	all, _, err := c.wanted.With(Change{File: File{Tenants: c.coded}, Restored: true, Unfinished: true})
	if err != nil {
		return err
	}
	return all.Parts(bytes, take)
}
