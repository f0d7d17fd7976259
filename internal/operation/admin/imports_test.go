package admin

import (
	"strings"
	"testing"

	"stayline/internal/operation/admin/api"
)

func TestASheetIsImportedWholeOrRefusedWithItsLines(t *testing.T) {
	h := newHarness(t)
	const phones, moved = "extension;password;floor\n101;a;1\n102;b;2\n", "tenant,number,destination\nacme,+12025550200,100\n"
	for _, e := range []exchange{
		{"phones?tenant=acme&dry_run=true", phones, 200, `"rows":2,"ignored":["floor"]`},
		{"phones?tenant=acme&name=staff.csv", phones + "1 03;c;3\n104;;3\n", 422, `staff.csv:5: phone 104 of acme needs a password`},
		{"phones?tenant=acme", "PK\x03\x04\xff", 422, `"sheet`},
		{"phones?tenant=acme", phones, 200, `"added":2`},
		{"numbers", moved, 422, "sheet:2: number +12025550200 belongs to tenant beta"},
		{"numbers?move_numbers=true", moved, 200, `"updated":1`},
	} {
		if status, _, answer := h.raw(h.client, "POST /v1/imports/"+e.request, e.body); status != e.status || !strings.Contains(answer, e.has) {
			t.Errorf("%+v: %d %s", e, status, answer)
		}
	}
	acme, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	if status, _, _ := h.raw(acme, "POST /v1/imports/phones?tenant=acme", phones); status != 403 {
		t.Errorf("a tenant's import gets %d", status)
	}
}
