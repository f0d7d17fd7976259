package directory

import "slices"

// StoresSound reports whether any tenant has a mailbox, or has its calls recorded. It may read the whole provisioning.
func (s *Snapshot) StoresSound() bool {
	for t := range s.exportTenants(true) {
		if t.Record.asked() ||
			slices.ContainsFunc(t.Phones, func(p Phone) bool { return p.Voicemail != nil || p.Record.asked() }) ||
			slices.ContainsFunc(t.Groups, func(g Group) bool { return g.Voicemail != nil }) ||
			slices.ContainsFunc(t.Numbers, func(n Number) bool { return n.Record.asked() }) ||
			slices.ContainsFunc(t.Queues, func(q Queue) bool { return q.Record.asked() }) {
			return true
		}
	}
	return false
}

func (r Recording) asked() bool { return r == RecordAlways || r == RecordOnDemand }
