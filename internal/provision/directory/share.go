package directory

// maxShareBytes bounds what a tenant can make every node hold, and check at each of its changes. It is over 100,000 plain phones.
const maxShareBytes = 8 << 20

// share returns the stored size of all that has an extension of the tenant, or once had.
func (s *Snapshot) share(tenant string) (bytes int) {
	for _, kind := range append([]Kind{kindFormerMailbox, kindDeletions}, extensionKinds...) {
		for key, value := range s.table.Scan(prefix(kind, tenant), "") {
			bytes += len(key) + len(value)
		}
	}
	return bytes
}

// fitsShare lets a tenant that is past its share make any change that adds nothing.
func (e *edit) fitsShare(next *Snapshot, tenant string) bool {
	if tenant == "" {
		return true
	}
	if size := next.share(tenant); size > maxShareBytes && size > e.base.share(tenant) {
		e.fail(place{"file.tenants", 0}, "", "a tenant's token may provision %d MiB apart from sounds; delete something, or ask the operator to make the change", maxShareBytes>>20)
		return false
	}
	return true
}
