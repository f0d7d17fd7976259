package archive_test

import (
	"testing"

	"stayline/internal/records"
	"stayline/internal/records/archive"
)

func TestNoListingForATenantHasAHiddenNumber(t *testing.T) {
	s, hidden := newSite(t, nil), record(0)
	hidden.HiddenFrom = "+13125550177"
	if err := archive.Restore(t.Context(), s.ledger, []records.Record{hidden}); err != nil {
		t.Fatal(err)
	}
	for query, want := range map[records.Query]string{{}: hidden.HiddenFrom, {Tenant: hidden.Tenant}: "", {Tenant: hidden.Tenant, ID: hidden.ID}: ""} {
		if page, err := s.reader().List(t.Context(), query); err != nil || len(page.Records) != 1 || page.Records[0].HiddenFrom != want {
			t.Errorf("%+v gave %+v, %v", query, page, err)
		}
	}
}
