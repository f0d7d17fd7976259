package order

import (
	"strconv"
	"testing"
)

func TestLogKnowsEachTenantsLastKeys(t *testing.T) {
	var log Log
	for i := range remembered + 1 {
		log.Add(Order{Key: strconv.Itoa(i), Tenant: "acme", To: "101"})
	}
	for given, want := range map[Order]struct {
		refusal Refusal
		used    bool
	}{
		{Key: "0", Tenant: "acme", To: "101"}:  {},
		{Key: "1", Tenant: "acme", To: "101"}:  {used: true},
		{Key: "1", Tenant: "acme", To: "102"}:  {KeyReused, true},
		{Key: "1", Tenant: "other", To: "101"}: {},
	} {
		if refusal, used := log.Find(given); refusal != want.refusal || used != want.used {
			t.Errorf("%+v: got %q and %v, want %+v", given, refusal, used, want)
		}
	}
}
