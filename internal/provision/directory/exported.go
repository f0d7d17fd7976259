package directory

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nyaruka/phonenumbers"
)

// adapter fits the rows of another system's export to this cluster.
type adapter struct {
	*edit
	// coming has the phones and mailboxes that the rows bring.
	coming map[Ref]bool
	// unknowable is the password of a phone that must have one, until it is given its own.
	unknowable string
	remarks    Remarks
}

// adapt returns an export's rows without what cannot be used here, and says what that was.
func (e *edit) adapt(rows []PhoneRow) ([]PhoneRow, Remarks) {
	a := adapter{edit: e, coming: make(map[Ref]bool, len(rows)), unknowable: rand.Text()}
	for _, row := range rows {
		a.coming[Ref{KindPhone, row.Tenant, row.Extension}] = true
		if row.Voicemail != nil {
			a.coming[Ref{kindMailbox, row.Tenant, row.Extension}] = true
		}
	}
	rows = slices.Clone(rows)
	for i := range rows {
		at, row := place{"phones", i}, &rows[i]
		a.callerIDs(at, row)
		a.forwards(at, row)
		a.voicemail(row)
		a.credentials(row)
		if row.RingSeconds > maxRingSeconds {
			row.RingSeconds = maxRingSeconds
			a.remarks.Add(fmt.Sprintf("a longer time to ring is cut to %d s", maxRingSeconds), row.Extension)
		}
	}
	return rows, a.remarks
}

func (a *adapter) callerIDs(at place, row *PhoneRow) {
	written := row.CallerID
	if row.CallerID = a.public(at, row, written); row.CallerID == "" && written != "" {
		a.remarks.Add("a caller ID that is no whole number is left out", fmt.Sprintf("%s (%.40q)", row.Extension, written))
	}
	written = row.EmergencyCallerID
	if row.EmergencyCallerID = a.public(at, row, written); row.EmergencyCallerID == "" && written != "" {
		// Without it, help could be sent to another address.
		a.fail(at, "emergency_caller_id", "the emergency caller ID %.40q is no whole number; write it with its plus and country code, or empty the cell", written)
	}
}

func (a *adapter) forwards(at place, row *PhoneRow) {
	if row.Forward == nil {
		return
	}
	row.Forward = new(*row.Forward)
	for _, to := range []*Destination{&row.Forward.Always, &row.Forward.Busy, &row.Forward.NoAnswer, &row.Forward.Unreachable} {
		written := *to
		target, inside := written.target(row.Tenant)
		switch {
		case written == "" || a.coming[target] || a.base.leads(target) || sipTarget.fits(string(written)):
		case inside:
			*to = ""
			a.remarks.Add("a forward to what is not here is left out; provision that, and import again", fmt.Sprintf("%s (to %.40q)", row.Extension, written))
		default:
			if *to = Destination(a.public(at, row, string(written))); *to == "" {
				a.remarks.Add("a forward to what is no whole number is left out", fmt.Sprintf("%s (to %.40q)", row.Extension, written))
			}
		}
	}
}

func (a *adapter) voicemail(row *PhoneRow) {
	if row.Voicemail == nil {
		return
	}
	box := *row.Voicemail
	if box.PIN != "" && !pin.fits(box.PIN) {
		box.PIN = ""
		a.remarks.Add("a mailbox's PIN that is not "+pin.wanted+" is left out", row.Extension)
	}
	if box.Email != "" && !isMailAddress(box.Email) {
		box.Email = ""
		a.remarks.Add("a mailbox's e-mail that is not one address is left out", row.Extension)
	}
	row.Voicemail = &box
}

func (a *adapter) credentials(row *PhoneRow) {
	if row.Password != "" || row.HA1 != "" {
		return
	}
	if old, _ := a.base.Phone(row.Tenant, row.Extension); old.HA1 == "" && old.HA1SHA256 == "" {
		a.remarks.Add("the file has no password for these, so no device can register until you set one", row.Extension)
		if row.Voicemail == nil && (row.Forward == nil || row.Forward.Always == "") {
			row.Password = a.unknowable
		}
	}
}

const longestLocalNumber = 9

// public returns a number in E.164 form, or "" if it is not whole. One without a plus is of the tenant's country, and must
// begin with the national prefix or the country code, since a local number could pass for one in another area.
func (a *adapter) public(at place, row *PhoneRow, written string) string {
	if e164.fits(written) {
		number, err := phonenumbers.Parse(written, "")
		if err != nil || phonenumbers.IsPossibleNumberWithReason(number) != phonenumbers.IS_POSSIBLE {
			return ""
		}
		return phonenumbers.Format(number, phonenumbers.E164)
	}
	if len(written) < shortestOutsideNumber || !dialled.fits(written) {
		return ""
	}
	tenant := a.tenantOf(at, *row)
	if tenant.CountryCode == "" && !a.base.has(Ref{Kind: KindTenant, Name: tenant.Name}) {
		a.fail(at, "country_code", "the number %s has no plus, so the new tenant needs its country code (--country-code)", written)
		return "+" + strings.TrimLeft(written, "0") // It draws no second complaint.
	}
	home, _ := strconv.Atoi(cmp.Or(tenant.CountryCode, "1"))
	region := phonenumbers.GetRegionCodeForCountryCode(home)
	number, err := phonenumbers.Parse(written, region)
	if err != nil || phonenumbers.IsPossibleNumberWithReason(number) != phonenumbers.IS_POSSIBLE {
		return ""
	}
	national := phonenumbers.GetNationalSignificantNumber(number)
	whole := fmt.Sprint(number.GetCountryCode(), national)
	prefix := phonenumbers.GetNddPrefixForRegion(region, true)
	mayBeLocal := home != 1 && !strings.HasPrefix(written, prefix) && (written == national || len(written) <= longestLocalNumber)
	if prefix == "" { // Only its first digits can tell a whole number there.
		mayBeLocal = !phonenumbers.IsValidNumber(number)
	}
	if mayBeLocal || number.GetCountryCode() == 1 && !northAmerican.MatchString(whole) {
		return ""
	}
	return "+" + whole
}
