package call

import (
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/records"
)

// readFormat1 completes a call that was stored in format 1, which laid its legs out differently, and did not note the tenants that it reached.
func (c *call) readFormat1(data []byte) error {
	old, err := codec.Decode[struct {
		Legs []leg.Format1 `cbor:"5,keyasint"`
	}](data)
	if err != nil {
		return err
	}
	for i := range old.Legs {
		old.Legs[i].Fill(c.Legs[i])
	}
	for _, l := range c.Legs {
		if l.Party.Tenant != "" {
			c.Record.Reach(c.reachedBy(l))
		}
	}
	return nil
}

// reachedBy tells from a leg how the call looked to the leg's tenant, which must not learn another's extensions.
func (c *call) reachedBy(l *leg.Leg) records.Reached {
	reached := records.Reached{Tenant: l.Party.Tenant, From: routing.Anonymous, To: l.Party.String(), At: c.Record.StartedAt}
	var shown sipgo.Uri
	if _, err := sipgo.ParseAddressValue(l.Local, &shown, new(sipgo.NewParams())); err == nil && strings.HasPrefix(shown.User, "+") {
		reached.From = shown.User
	}
	if strings.HasPrefix(c.Record.To, "+") && len(c.Record.Transfers) == 0 && c.Record.Direction != "inbound" {
		reached.To = c.Record.To
	}
	return reached
}
