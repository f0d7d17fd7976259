package registrar

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/auth"
	"stayline/internal/store/replica"
)

// Lookup reads an extension's devices, newest first. It works on any server, and calls done from any goroutine.
// It passes over those of an earlier password, which their holder may not have removed yet.
func Lookup(session *ledger.Session, dir directory.Directory, tenant, extension string, done func([]Contact, error)) {
	ledger.Ask(session, ledger.Usual, &ledger.GetPhone{Path: pathOf(tenant, extension)}, func(phone ledger.Phone, refused error) {
		contacts, err := contactsOf(phone, dir, tenant)
		done(contacts, cmp.Or(refused, err))
	})
}

// Premise names the state of an extension that a look-up found.
type Premise struct {
	Path   string       `cbor:"1,keyasint"`
	Serial ident.Serial `cbor:"2,keyasint"`
}

// LookupNearby is Lookup in a copy that may be behind, and may never answer. It gives no device that sleeps, since a push
// cannot be taken back.
func LookupNearby(session *ledger.Session, dir directory.Directory, tenant, extension string, done func([]Contact, Premise)) {
	ledger.AskNearby(session, &ledger.GetPhone{Path: pathOf(tenant, extension)}, func(phone ledger.Phone) {
		contacts, err := contactsOf(phone, dir, tenant)
		if err == nil && !slices.ContainsFunc(contacts, func(c Contact) bool { return !c.LastAwake.IsZero() }) {
			done(contacts, Premise{phone.Path, phone.Serial})
		}
	})
}

func contactsOf(phone ledger.Phone, dir directory.Directory, tenant string) (contacts []Contact, _ error) {
	bindings, err := decode(phone, netip.Addr{})
	for _, binding := range bindings {
		if !binding.provisioned(dir) {
			continue
		}
		i := slices.IndexFunc(contacts, func(c Contact) bool { return c.Device == binding.Device })
		if i < 0 {
			i, contacts = len(contacts), append(contacts, Contact{URI: binding.URI, Device: binding.Device})
			if binding.Sleeps && canPush(dir, tenant) {
				contacts[i].LastAwake = binding.StoredAt
			}
		}
		contacts[i].Flows = append(contacts[i].Flows, binding.Flow)
	}
	return contacts, err
}

// Sources is Lookup for a Guard. It gives none if the store cannot be read.
func Sources(session *ledger.Session, dir directory.Directory, phone auth.Caller, done func([]netip.AddrPort)) {
	Lookup(session, dir, phone.Tenant, phone.Extension, func(contacts []Contact, _ error) {
		var sources []netip.AddrPort
		for _, contact := range contacts {
			for _, flow := range contact.Flows {
				sources = append(sources, flow.Remote)
			}
		}
		done(sources)
	})
}

// Filter selects bindings. Each field may be left out, but Extension counts only with Tenant.
type Filter struct {
	Tenant, Extension string
	Address           netip.Addr
	After             string // What the last List returned as next.
	Limit             int    // Of extensions.
}

// List returns one page of bindings, in order of tenant and extension. next is empty after the last page.
func List(ctx context.Context, log replica.Log, filter Filter) (bindings []Binding, next string, err error) {
	page, err := filter.read(ctx, log)
	if err != nil {
		return nil, "", err
	}
	for _, phone := range page.Phones {
		found, err := decode(phone, filter.Address)
		if err != nil {
			return nil, "", err
		}
		if bindings = append(bindings, found...); page.More {
			next = phone.Path
		}
	}
	return bindings, next, nil
}

func (f Filter) read(ctx context.Context, log replica.Log) (ledger.PhonePage, error) {
	query := ledger.ListPhones{Address: f.Address, After: f.After, Limit: f.Limit}
	switch {
	case f.Tenant == "":
	case f.Extension == "":
		query.Prefix = pathOf(f.Tenant, "")
	default:
		phone, err := ledger.Get(ctx, log, &ledger.GetPhone{Path: pathOf(f.Tenant, f.Extension)})
		return ledger.PhonePage{Phones: []ledger.Phone{phone}}, err
	}
	return ledger.Get(ctx, log, &query)
}
