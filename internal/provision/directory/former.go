package directory

import (
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/level"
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

// FormerMailbox counts what has become of the mailboxes at one extension. What the ledger stores for a mailbox is tied to
// the counts, which only grow unless a closing is undone. So nothing comes back when an extension or a PIN is used again.
type FormerMailbox struct {
	Tenant    string `yaml:"tenant" json:"tenant" cbor:"-"`
	Extension string `yaml:"extension" json:"extension" cbor:"-"`
	// Closed is how often a mailbox was taken away, and Resets how often the provisioned PIN of one has changed.
	Closed uint32 `yaml:"closed,omitempty" json:"closed,omitempty" cbor:"1,keyasint,omitempty" level:"2"`
	Resets uint32 `yaml:"resets,omitempty" json:"resets,omitempty" cbor:"2,keyasint,omitempty" level:"2"`
	// Reopens says that the phone or group whose mailbox was closed last is still the same, and would get it back.
	Reopens bool `yaml:"reopens,omitempty" json:"reopens,omitempty" cbor:"3,keyasint,omitempty" level:"3"`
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

// noteRehash is for a phone that is given with its password.
func (e *edit) noteRehash(tenant Tenant, phone Phone) {
	old, exists := e.base.Phone(tenant.Name, phone.Extension)
	if !exists || old.HA1 == phone.HA1 {
		return
	}
	oldTenant, _ := e.base.Tenant(tenant.Name)
	old.Password = phone.Password
	if ha1, _ := old.hashes(oldTenant); ha1 == old.HA1 {
		e.rehashed[Ref{KindPhone, tenant.Name, phone.Extension}.key()] = true
	}
}

// sameHolder reports whether a new value leaves a phone its name and password, or a group its members.
func (e *edit) sameHolder(key string, old, value []byte) bool {
	if value == nil {
		return false
	}
	if Kind(key[0]) == KindGroup {
		was, _ := decode[Group](old)
		is, _ := decode[Group](value)
		return slices.Equal(was.Members, is.Members)
	}
	was, _ := decodePhone("", old)
	is, _ := decodePhone("", value)
	return was.Name == is.Name && (e.rehashed[key] || was.HA1 == is.HA1 && was.HA1SHA256 == is.HA1SHA256)
}

// after returns the counts once the stored value of the extension's phone or group has changed.
func (f FormerMailbox) after(e *edit, key string, old, value []byte, l level.Level) FormerMailbox {
	switch was, is := mailboxIn(key, old), mailboxIn(key, value); {
	case was != nil && is == nil:
		f.Closed, f.Reopens = f.Closed+1, l >= level.Three && e.sameHolder(key, old, value)
	case was != nil && is.PIN != was.PIN:
		f.Resets++
	case was != nil, !f.Reopens:
	case !e.sameHolder(key, old, value):
		f.Reopens = false
	case is != nil: // The provisioned PIN went with the mailbox, so this one counts as new.
		f.Closed, f.Resets, f.Reopens = f.Closed-1, f.Resets+1, false
	}
	return f
}

func (e *edit) deletesTenant(name string) bool {
	tenant, written := e.writes[Ref{Kind: KindTenant, Name: name}.key()]
	return written && tenant == nil
}

// countMailboxChanges adds what the edit does to mailboxes, and takes over the counts that a file gives for a new tenant.
func (e *edit) countMailboxChanges(given []FormerMailbox, l level.Level) {
	var changed []FormerMailbox
	var deletedTenants []string
	for key, value := range e.writes {
		if Kind(key[0]) == KindTenant && value == nil {
			deletedTenants = append(deletedTenants, refOf(key).Name)
		}
		if kind := Kind(key[0]); kind != KindPhone && kind != KindGroup {
			continue
		}
		if ref, old := refOf(key), e.base.table.Get(key); old != nil && !e.deletesTenant(ref.Tenant) {
			former := e.base.formerMailbox(ref.Tenant, ref.Name)
			if next := former.after(e, key, old, value, l); next != former {
				e.writes[next.key()] = codec.Encode(next)
			}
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
		if e.deletesTenant(former.Tenant) {
			continue
		}
		known, written := decode[FormerMailbox](e.writes[former.key()])
		if !written {
			known = e.base.formerMailbox(former.Tenant, former.Extension)
		}
		if former.Closed > known.Closed {
			known.Closed, known.Reopens = former.Closed, former.Reopens
		}
		known.Resets = max(former.Resets, known.Resets)
		e.writes[former.key()] = codec.Encode(known)
	}
	for _, tenant := range deletedTenants { // A later tenant of the name has other notes anyway.
		e.deleteAll(prefix(kindFormerMailbox, tenant))
	}
}
