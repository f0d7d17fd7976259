package call

import (
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/records"
)

func TestAFormat1CallThatReachedAnotherTenantIsInItsRecords(t *testing.T) {
	for shown, want := range map[string]string{`"Ann" <sip:+12025550100@carrier.test>`: "+12025550100", "<sip:101@next.test>": routing.Anonymous} {
		theirs := &leg.Leg{ID: 2, Party: routing.Party{Tenant: "next", Number: "+14155550123"}, Trunk: "first"}
		theirs.Local = shown
		c := &call{Legs: []*leg.Leg{{ID: 1, Party: routing.Party{Tenant: "acme", Extension: "101"}}, theirs}}
		c.Record = records.Record{Tenant: "acme", From: "101", To: "+13125550702"}
		if err := c.readFormat1(codec.Encode(struct{}{})); err != nil {
			t.Fatal(err)
		}
		if seen := c.Record.For("next"); seen.Tenant != "next" || seen.From != want || seen.To != "+13125550702" {
			t.Errorf("the other tenant sees %+v", seen)
		}
	}
}
