package directory

import (
	"iter"
	"time"
)

// DeletedBetween reports whether a tenant of the name was deleted after the first time. A date that is further past now
// than any node's clock could be is a mistake, and would else hold for everything that the present tenant begins.
func DeletedBetween(dir Directory, tenant string, since, now time.Time) bool {
	at := dir.DeletedAt(tenant)
	return since.Before(at) && at.Sub(now) < time.Minute
}

// Without returns the directory as what is left of a deleted tenant must see it: with no tenant of that name.
func Without(dir Directory, tenant string) Directory { return without{dir, tenant} }

// without does not embed its directory, so that a new method has to say what it hides.
type without struct {
	dir    Directory
	hidden string
}

// name turns the hidden one into one that no tenant can have.
func (w without) name(tenant string) string {
	if tenant == w.hidden {
		return "/"
	}
	return tenant
}

func (w without) Tenant(name string) (Tenant, bool)      { return w.dir.Tenant(w.name(name)) }
func (w without) DeletedAt(tenant string) time.Time      { return w.dir.DeletedAt(w.name(tenant)) }
func (w without) Phone(tenant, ext string) (Phone, bool) { return w.dir.Phone(w.name(tenant), ext) }
func (w without) Phones(tenant string) iter.Seq[Phone]   { return w.dir.Phones(w.name(tenant)) }
func (w without) Group(tenant, ext string) (Group, bool) { return w.dir.Group(w.name(tenant), ext) }
func (w without) Menu(tenant, ext string) (Menu, bool)   { return w.dir.Menu(w.name(tenant), ext) }
func (w without) Queue(tenant, ext string) (Queue, bool) { return w.dir.Queue(w.name(tenant), ext) }
func (w without) Queues(tenant string) []Queue           { return w.dir.Queues(w.name(tenant)) }
func (w without) HasQueues(tenant string) bool           { return w.dir.HasQueues(w.name(tenant)) }
func (w without) Room(tenant, ext string) (Room, bool)   { return w.dir.Room(w.name(tenant), ext) }
func (w without) Parking(tenant string) (Parking, bool)  { return w.dir.Parking(w.name(tenant)) }
func (w without) Named(tenant, ext string) (Ref, bool)   { return w.dir.Named(w.name(tenant), ext) }
func (w without) Continues(tenant, keys string) bool     { return w.dir.Continues(w.name(tenant), keys) }
func (w without) Callback(tenant, ext string) string     { return w.dir.Callback(w.name(tenant), ext) }
func (w without) IsOthers(trunk, tenant string) bool     { return w.dir.IsOthers(trunk, w.name(tenant)) }

func (w without) Route(tenant, e164 string) (Route, bool) { return w.dir.Route(w.name(tenant), e164) }

func (w without) Deletions(ref Ref) uint64 {
	return w.dir.Deletions(Ref{ref.Kind, w.name(ref.Tenant), ref.Name})
}

func (w without) Emergency(tenant, dialled string) (Emergency, bool) {
	return w.dir.Emergency(w.name(tenant), dialled)
}

func (w without) Mailbox(tenant, ext string) (Voicemail, bool) {
	return w.dir.Mailbox(w.name(tenant), ext)
}

func (w without) MailboxChanges(tenant, ext string) (closed, resets uint32) {
	return w.dir.MailboxChanges(w.name(tenant), ext)
}

func (w without) TenantByDomain(domain string) (Tenant, bool) {
	if tenant, exists := w.dir.TenantByDomain(domain); tenant.Name != w.hidden {
		return tenant, exists
	}
	return Tenant{}, false
}

func (w without) NumberRow(e164 string) (NumberRow, bool) {
	if row, ours := w.dir.NumberRow(e164); row.Tenant != w.hidden {
		return row, ours
	}
	return NumberRow{}, false
}

func (w without) Number(e164 string) (tenant string, to Destination, ok bool) {
	row, ours := w.NumberRow(e164)
	return row.Tenant, row.Destination, ours
}

func (w without) Trunk(name string) (Trunk, bool)       { return w.dir.Trunk(name) }
func (w without) Trunks() []Trunk                       { return w.dir.Trunks() }
func (w without) Music(name string) []int16             { return w.dir.Music(name) }
func (w without) SoundLength(name string) time.Duration { return w.dir.SoundLength(name) }

func (w without) IsShared() bool { return w.dir.IsShared() }
