package directory

// IsShared implements Directory.
func (s *Snapshot) IsShared() bool {
	tenants := 0
	for range s.table.Scan(prefix(KindTenant, ""), "") {
		if tenants++; tenants > 1 {
			return true
		}
	}
	return false
}
