package routing

import (
	"testing"

	"stayline/internal/provision/directory"
)

func testDirectory(t *testing.T) directory.Directory {
	phones := func(extensions ...string) (phones []directory.Phone) {
		for _, extension := range extensions {
			phones = append(phones, directory.Phone{Extension: extension, Password: "a long enough secret"})
		}
		return phones
	}
	dir, err := directory.Build(directory.File{
		Tenants: []directory.Tenant{
			{Name: "us", Domain: "us.test", CallerID: "+13125550100", Allow: []string{"+44"}, Phones: phones("100", "101"), Numbers: []directory.Number{
				{Number: "+13125550100", Destination: "100"}, {Number: "+13125550101", Destination: "trunk:carrier/+13125550101"},
				{Number: "+13125550102", Destination: "+13125550103"}, {Number: "+13125550103", Destination: "+13125550102"},
			}},
			{Name: "uk", Domain: "uk.test", CountryCode: "44", Phones: phones("100"), Numbers: []directory.Number{{Number: "+442079460100", Destination: "100"}}},
		},
		Trunks:    []directory.Trunk{{Name: "carrier", Host: "carrier.test"}},
		Routes:    []directory.Route{{Prefix: "+", Trunks: []string{"carrier"}}},
		Emergency: []directory.Emergency{{Number: "112", Trunks: []string{"carrier"}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestDial(t *testing.T) {
	dir := testDirectory(t)
	for _, c := range []struct {
		tenant, dialled string
		kind            Kind
		want            string // Tenant and name, or the cause of the refusal.
	}{
		{"us", "100", Phone, "us 100"},
		{"uk", "100", Phone, "uk 100"},
		{"uk", "101", Refusal, "not_found"},
		{"uk", "112", Trunks, "uk 112"},
		{"us", "(415) 555-0123", Trunks, "us +14155550123"},
		{"us", "14155550123", Trunks, "us +14155550123"},
		{"us", "011442079460999", Trunks, "us +442079460999"},
		{"us", "+442079460100", Phone, "uk 100"},
		{"uk", "02079460999", Trunks, "uk +442079460999"},
		{"us", "3125550101", Trunks, "us +13125550101"},
		{"us", "3125550102", Forward, "us +13125550102"}, // The hunt finds its loop.
		{"uk", "0014155550123", Refusal, "barred"},
		{"uk", "09098790000", Refusal, "barred"},
		{"us", "8765550123", Refusal, "barred"},
		{"us", "01149301234567", Refusal, "barred"},
		{"us", "49301234567", Refusal, "not_found"},
		{"us", "+1415555012345678", Refusal, "not_found"},
		{"us", "sip:box@host.test", Refusal, "not_found"},
		{"us", "trunk:carrier/+4930123456", Refusal, "not_found"},
	} {
		target := Dial(dir, c.tenant, c.dialled)
		got := target.Failure.Cause
		if target.Kind != Refusal {
			got = target.Tenant + " " + target.Name
		}
		if target.Kind != c.kind || got != c.want {
			t.Errorf("%s dials %s: %+v", c.tenant, c.dialled, target)
		}
	}
}

func TestCarriersNumberFormats(t *testing.T) {
	for _, c := range []struct{ format, country, number, written string }{
		{"", "", "+14155550123", "+14155550123"},
		{"e164", "", "+442079460999", "442079460999"},
		{"national", "", "+14155550123", "4155550123"},
		{"national", "44", "+442079460999", "02079460999"},
		{"national", "44", "+14155550123", "0014155550123"},
		{"national", "", "911", "911"},
	} {
		trunk := directory.Trunk{NumberFormat: c.format, CountryCode: c.country}
		if written, read := ForTrunk(trunk, c.number), FromTrunk(trunk, c.written); written != c.written || read != c.number {
			t.Errorf("%+v: written %s, read %s", c, written, read)
		}
	}
}

func TestInboundLooksAtEachWrittenNumber(t *testing.T) {
	tenant, target := Inbound(testDirectory(t), directory.Trunk{}, "account-7", "3125550100")
	if tenant != "us" || target.Name != "100" || target.Number != "+13125550100" {
		t.Errorf("%s: %+v", tenant, target)
	}
}

func TestAnotherTenantSeesThePublicNumber(t *testing.T) {
	dir := testDirectory(t)
	if id := Present(dir, Party{Tenant: "us", Extension: "101"}, Dial(dir, "us", "+442079460100")); id.Number != "+13125550100" {
		t.Errorf("%+v", id)
	}
}
