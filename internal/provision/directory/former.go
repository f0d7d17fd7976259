package directory

import (
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
)

// takesHistory reports whether a file may say what was deleted under a tenant's name. The history of a tenant that exists is
// this cluster's own: that of another would make its messages and recordings pass for a deleted namesake's.
func (e *edit) takesHistory(tenant string) bool {
	return e.rehearsed || !e.base.holds(Ref{Kind: KindTenant, Name: tenant})
}

// deletionDate is later than the name's last one whatever the clock says, since it tells the next tenant from this one.
func (e *edit) deletionDate(tenant string) time.Time {
	return slices.MaxFunc([]time.Time{clock.Now(), e.base.DeletedAt(tenant).Add(time.Millisecond)}, time.Time.Compare)
}

// FormerMailbox counts what has become of the mailboxes at one extension. The counts only grow, and what the ledger
// stores for a mailbox is tied to them. So nothing comes back when an extension or a PIN is used again.
type FormerMailbox struct {
	Tenant    string `yaml:"tenant" json:"tenant" cbor:"-"`
	Extension string `yaml:"extension" json:"extension" cbor:"-"`
	// Closed is how often a mailbox was taken away, and Resets how often the provisioned PIN of one has changed.
	Closed uint32 `yaml:"closed,omitempty" json:"closed,omitempty" cbor:"1,keyasint,omitempty" level:"2"`
	Resets uint32 `yaml:"resets,omitempty" json:"resets,omitempty" cbor:"2,keyasint,omitempty" level:"2"`
}

func (f FormerMailbox) key() string { return Ref{kindFormerMailbox, f.Tenant, f.Extension}.key() }

func (s *Snapshot) formerMailbox(tenant, extension string) FormerMailbox {
	former, _ := decode[FormerMailbox](s.get(kindFormerMailbox, tenant, extension))
	former.Tenant, former.Extension = tenant, extension
	return former
}

// MailboxChanges implements Directory.
func (s *Snapshot) MailboxChanges(tenant, extension string) (closed, resets uint32) {
	former := s.formerMailbox(tenant, extension)
	return former.Closed, former.Resets
}

func (s *Snapshot) formerMailboxes() (all []FormerMailbox) {
	for ref := range s.Refs(kindFormerMailbox, "", "") {
		all = append(all, s.formerMailbox(ref.Tenant, ref.Name))
	}
	return all
}

// mailboxIn returns the mailbox in the stored value of a phone or a group.
func mailboxIn(key string, value []byte) *Voicemail {
	switch kind := Kind(key[0]); {
	case value == nil:
	case kind == KindPhone && !isBarePhone(value):
		phone, _ := decodePhone("", value)
		return phone.Voicemail
	case kind == KindGroup:
		group, _ := decode[Group](value)
		return group.Voicemail
	}
	return nil
}

// countMailboxChanges adds what the edit does to mailboxes, and takes over the counts that a file gives for a new tenant.
func (e *edit) countMailboxChanges(given []FormerMailbox) {
	var changed []FormerMailbox
	var deletedTenants []string
	for key, value := range e.writes {
		if Kind(key[0]) == KindTenant && value == nil {
			deletedTenants = append(deletedTenants, refOf(key).Name)
		}
		old := mailboxIn(key, e.base.table.Get(key))
		if old == nil {
			continue
		}
		ref := refOf(key)
		switch box, former := mailboxIn(key, value), e.base.formerMailbox(ref.Tenant, ref.Name); {
		case box == nil:
			former.Closed++
			changed = append(changed, former)
		case box.PIN != old.PIN:
			former.Resets++
			changed = append(changed, former)
		}
	}
	for i, former := range given {
		at := place{"file.former_mailboxes", i}
		e.match(at, "tenant", former.Tenant, text)
		e.match(at, "extension", former.Extension, extension)
		if e.takesHistory(former.Tenant) {
			changed = append(changed, former)
		}
	}
	for _, former := range changed {
		if tenant, written := e.writes[Ref{Kind: KindTenant, Name: former.Tenant}.key()]; written && tenant == nil {
			continue
		}
		known, written := decode[FormerMailbox](e.writes[former.key()])
		if !written {
			known = e.base.formerMailbox(former.Tenant, former.Extension)
		}
		e.writes[former.key()] = codec.Encode(FormerMailbox{Closed: max(former.Closed, known.Closed), Resets: max(former.Resets, known.Resets)})
	}
	for _, tenant := range deletedTenants { // A later tenant of the name has other notes anyway.
		e.deleteAll(prefix(kindFormerMailbox, tenant))
	}
}
