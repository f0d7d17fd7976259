package directory

import (
	"fmt"
	"testing"
)

func manyPhones() (change Change) {
	for i := range 600_000 {
		tenant := fmt.Sprint("t", i%4000)
		change.Phones = append(change.Phones, PhoneRow{Tenant: tenant, Domain: tenant + ".example", Extension: fmt.Sprint(1000 + i/4000), Password: fmt.Sprint("secret-", i)})
	}
	return change
}

func BenchmarkImport(b *testing.B) {
	change := manyPhones()
	for b.Loop() {
		if _, _, err := Open(nil).With(change); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPhone(b *testing.B) {
	s, _, err := Open(nil).With(manyPhones())
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		tenant, _ := s.TenantByDomain("t2000.example")
		if _, found := s.Phone(tenant.Name, "1100"); !found {
			b.Fatal("not found")
		}
	}
	size := 0
	for _, chunk := range s.Table() {
		size += len(chunk.Bytes())
	}
	b.ReportMetric(float64(size)/1e6, "MB")
}
