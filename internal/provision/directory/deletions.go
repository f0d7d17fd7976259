package directory

import (
	"encoding/binary"

	"stayline/internal/base/level"
)

// deletionsKey is that of a count which tells a thing from earlier ones of its name. Nothing in a backup depends on it.
func (r Ref) deletionsKey() string {
	return Ref{kindDeletions, r.Tenant, string(rune(r.Kind)) + r.Name}.key()
}

// Deletions implements Directory.
func (s *Snapshot) Deletions(ref Ref) uint64 {
	count, _ := binary.Uvarint(s.table.Get(ref.deletionsKey())) // A name that was never deleted has no entry.
	return count
}

// countDeletions adds those of the edit. A tenant's counts go with it, since DeletedAt tells all of the next one's things from its.
func (e *edit) countDeletions(l level.Level) {
	var deleted []Ref
	for key, value := range e.writes {
		if l >= level.Three && value == nil && kindNames[Kind(key[0])] != "" {
			deleted = append(deleted, refOf(key))
		}
	}
	for _, ref := range deleted {
		switch tenant, written := e.writes[Ref{Kind: KindTenant, Name: ref.Tenant}.key()]; {
		case ref.Kind == KindTenant:
			e.deleteAll(prefix(kindDeletions, ref.Name))
		case !written || tenant != nil:
			e.writes[ref.deletionsKey()] = binary.AppendUvarint(nil, e.base.Deletions(ref)+1)
		}
	}
}
