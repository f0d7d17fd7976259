package directory

// maxShareBytes bounds what a tenant can make every node hold, and check at each of its changes. It is over 100,000 plain phones.
const maxShareBytes = 8 << 20

// share returns the stored size of a tenant's things of some kinds.
func (s *Snapshot) share(tenant string, kinds ...Kind) (bytes int) {
	for _, kind := range kinds {
		for key, value := range s.table.Scan(prefix(kind, tenant), "") {
			bytes += len(key) + len(value)
		}
	}
	return bytes
}

// fitsShare lets a tenant that is past its share make any change that adds nothing. The counts that such a change leaves of
// what it removed are bounded too, since no thing can be added in its place.
func (e *edit) fitsShare(next *Snapshot, tenant string) bool {
	if tenant == "" {
		return true
	}
	size := next.share(tenant, extensionKinds...)
	if size+next.share(tenant, kindFormerMailbox, kindDeletions) > maxShareBytes && size > e.base.share(tenant, extensionKinds...) {
		e.fail(place{"file.tenants", 0}, "", "a tenant's token may provision %d MiB apart from sounds; delete something, or ask the operator to make the change", maxShareBytes>>20)
		return false
	}
	return true
}
