package directory

import (
	"iter"
	"strings"
)

// Phones implements Directory.
func (s *Snapshot) Phones(tenant string) iter.Seq[Phone] {
	return func(yield func(Phone) bool) {
		start := Ref{KindPhone, tenant, ""}.key()
		for key, value := range s.table.Scan(start, "") {
			if phone, ok := decodePhone(strings.TrimPrefix(key, start), value); ok && !yield(phone) {
				return
			}
		}
	}
}
