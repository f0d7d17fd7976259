package records

import "testing"

func TestConsultationKeepsItsOwnTimeInAMenu(t *testing.T) {
	call := Record{Tenant: "acme", BillableMS: 20000, Legs: []Leg{{Tenant: "beta", BillableMS: 3000}}}
	consultation := Record{Tenant: "acme", BillableMS: 9000, Reached: []Reached{{Tenant: "beta", AnsweredMS: 8000}}}
	call.Absorb(&consultation)
	if sum := call.For("beta").BillableMS + consultation.For("beta").BillableMS; sum != 11000 {
		t.Errorf("11 s were billed as %d ms", sum)
	}
}
