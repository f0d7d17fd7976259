package admin

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
)

func TestAForwardTellsATenantNothingOfOthersNumbers(t *testing.T) {
	h := newHarness(t)
	const phone, taken = "PATCH /v1/tenants/acme/phones/100", `{"forward":{"busy":"+442079460100"}}`
	beta := must(api.Fetch[directory.NumberRow](t.Context(), h.client, api.Request{Path: "/v1/numbers/+12025550200"}))
	beta.Number = "+442079460100"
	must(h.client.Change(t.Context(), directory.Change{Numbers: []directory.NumberRow{beta, {Tenant: "acme", Number: "+442079460102", Destination: "+12025550123"}}}))
	portal, _ := h.issue(api.Grant{Name: "portal", Tenant: "acme"})
	h.expect(portal, "beta", []exchange{
		{phone, taken, 422, "may not call"},
		{phone, `{"forward":{"busy":"+442079460101"}}`, 422, "may not call"},
		{phone, `{"forward":{"busy":"+442079460102"}}`, 200, ""},
		{phone, `{"forward":{"busy":"+12025550200"}}`, 200, ""},
	})
	h.expect(h.client, "hush", []exchange{{phone, taken, 200, ""}})
}

func TestATokenThatIsIssuedWhileItsTenantsDeletionWaitsIsRevoked(t *testing.T) {
	h := newHarness(t)
	var deleting sync.WaitGroup
	must(h.nodes[0].provisioning.Apply(t.Context(), directory.Change{}, provision.Options{DryRun: true, Allow: func(*directory.Snapshot) error {
		deleting.Go(func() {
			must(0, h.client.At(h.nodes[0].admin()).Do(t.Context(), api.Request{Method: http.MethodDelete, Path: "/v1/tenants/acme"}, nil))
		})
		time.Sleep(200 * time.Millisecond)
		h.issue(api.Grant{Name: "latecomer", Tenant: "acme"})
		return nil
	}}))
	deleting.Wait()
	h.expect(h.client, "latecomer", []exchange{{"GET /v1/tokens", "", 200, ""}})
}

func TestATagHoldsAtEveryNodeDuringAChangeOfTheSecret(t *testing.T) {
	accepting := must(keys.NewSecret().Accept(keys.NewSecret()))
	nodes := []*provisioningAPI{{Secret: accepting}, {Secret: must(accepting.Use())}}
	dir, _, err := directory.Open(nil).With(directory.Change{File: directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.example"}}}})
	must(0, err)
	ref := directory.Ref{Kind: directory.KindTenant, Name: "acme"}
	for i, node := range nodes {
		ctx := context.WithValue(t.Context(), preconditionsKey{}, preconditions{ifMatch: nodes[1-i].entityTag(dir, ref)})
		if err := node.unchanged(ctx, dir, ref); err != nil {
			t.Errorf("node %d: %v", i, err)
		}
	}
}
