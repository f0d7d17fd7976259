package interop

import (
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// The carrier addresses both calls to the main number, and each loses its server while it rings.
func TestTheCalledNumberIsReadFromTheTrunksHeader(t *testing.T) {
	const direct = "+12025550142"
	for where, headers := range map[directory.CalledNumber]map[string]any{
		directory.CalledInTo:     {"To": direct},
		directory.CalledInHeader: {"CalledParty": `"Sales" <tel:+1-202-555-0142>`},
	} {
		t.Run(string(where), func(t *testing.T) {
			if !isolated(t, "baresip", "sipp") {
				return
			}
			s := newSite(t, config.ModeARP)
			s.addPhone(directory.Phone{Extension: "0"})
			p, c := s.newPhone(baresip, setup{}), s.newCarrier(0, "0")
			s.apply(directory.File{
				Tenants: []directory.Tenant{{Name: "acme", Numbers: []directory.Number{{Number: direct, Destination: directory.Destination(p.Extension)}}}},
				Trunks:  []directory.Trunk{{Name: "sipp", Host: sip.HostOf(c.IP), Address: c.addressOf(0).String(), CalledNumber: where}},
			})
			headers["Calls"], headers["From"] = true, theirNumber
			call := s.send(c, "carrier.xml", ourNumber, headers)
			answer := p.rings()
			s.takeOver(kill)
			answer()
			call.talksWith(p)
			p.hangUpOn(call)
			if record := s.recorded(1)[0]; record.To != direct || record.Takeovers == 0 {
				t.Errorf("%+v", record)
			}
		})
	}
}
