package backup

import (
	"time"

	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/voicemail/mailbox"
)

// owners knows the tenants and mailboxes of a backup's provisioning. Its keys are a tenant and an extension, or a tenant alone.
type owners struct {
	present map[[2]string]bool
	closed  map[[2]string]uint32
	deleted map[string]time.Time
}

func newOwners() *owners {
	return &owners{present: map[[2]string]bool{}, closed: map[[2]string]uint32{}}
}

func (o *owners) add(tenant directory.Tenant) {
	o.present[[2]string{tenant.Name}] = true
	for _, phone := range tenant.Phones {
		if phone.Voicemail != nil {
			o.present[[2]string{tenant.Name, phone.Extension}] = true
		}
	}
	for _, group := range tenant.Groups {
		o.present[[2]string{tenant.Name, group.Extension}] = group.Voicemail != nil
	}
}

func (o *owners) finish(rest directory.File) {
	o.deleted = rest.FormerTenants
	for _, former := range rest.FormerMailboxes {
		o.closed[[2]string{former.Tenant, former.Extension}] = former.Closed
	}
}

// DeletedAt implements notes.Directory.
func (o *owners) DeletedAt(tenant string) time.Time { return o.deleted[tenant] }

// own is false for a note whose tenant or mailbox is newer than the provisioning. After a restore, that note would go to
// whoever next had the name.
func (o *owners) own(key string) bool {
	tenant, _, _ := notes.ParseKey(key)
	if !o.present[[2]string{tenant.Name}] || tenant != notes.TenantOf(o, tenant.Name) {
		return false
	}
	box, is := mailbox.BoxOf(key)
	at := [2]string{tenant.Name, box.Extension}
	return !is || box.Earlier < o.closed[at] || box.Earlier == o.closed[at] && o.present[at]
}
