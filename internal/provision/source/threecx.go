package source

import (
	"cmp"
	"slices"

	"stayline/internal/base/sheet"
	"stayline/internal/provision/directory"
)

// threeCX reads the users of 3CX. Where two columns mean the same, the first is that of versions 16 and 18, and the
// second that of version 20, which exports no SIP credentials.
var threeCX = system{
	name:  "3CX",
	lacks: "forwarding rules",
	Layout: sheet.Layout{
		Marks: []string{"AuthID", "OutboundCallerID", "EnableVoicemail", "VMEnable"},
		Columns: slices.Concat([]sheet.Column{
			{Name: "Number", Required: true, Dialled: true}, {Name: "AuthID"}, {Name: "AuthPassword", Exact: true},
			{Name: "OutboundCallerID", Dialled: true}, {Name: "PIN", Dialled: true}, {Name: "VMPIN", Dialled: true},
		}, free("FirstName", "LastName", "EmailAddress", "EnableVoicemail", "VMEnable", "VMEmailOptions", "EnableSRTP", "SRTPMode",
			"RecordCalls", "RecordExternalCallsOnly", "RecordExternal", "Disabled", "DisableExternalCalls", "PinProtect", "PinProtected")),
	},
	read: func(r *exportRow) []directory.PhoneRow {
		phone := directory.PhoneRow{
			Extension: r.numbered(), Name: r.fullName("FirstName", "LastName"), AuthUser: r.cell("AuthID"), Password: r.cell("AuthPassword"),
			CallerID: unpunctuated(r.cell("OutboundCallerID")),
		}
		if r.on("Disabled") {
			r.remarkIf(true, disabled)
			return nil
		}
		if r.on("EnableVoicemail") || r.on("VMEnable") {
			phone.Voicemail = threeCXMailbox(r)
		}
		const off, optional, enforced = "0", "1", "2"
		srtp := cmp.Or(r.choice("EnableSRTP", off, optional, enforced), r.choice("SRTPMode", off, optional, enforced))
		phone.SRTP = srtp == enforced
		r.remarkIf(srtp == optional, "SRTP that is not enforced is left out; set `srtp` if calls to the phone should offer it")
		if r.on("RecordCalls") {
			partly := r.on("RecordExternalCallsOnly") || r.on("RecordExternal")
			if r.remarkIf(partly, partlyRecorded); !partly {
				phone.Record = directory.RecordAlways
			}
		}
		for _, column := range []string{"DisableExternalCalls", "PinProtect", "PinProtected"} {
			r.refuseLimitIf(r.on(column), column)
		}
		return []directory.PhoneRow{phone}
	},
}

func threeCXMailbox(r *exportRow) *directory.Voicemail {
	const none, notice, attached, attachedAndDeleted = "0", "1", "2", "3"
	box := &directory.Voicemail{PIN: cmp.Or(r.cell("PIN"), r.cell("VMPIN"))}
	if mail := r.choice("VMEmailOptions", none, notice, attached, attachedAndDeleted); cmp.Or(mail, none) != none {
		box.Email = r.cell("EmailAddress")
		r.remarkIf(mail == notice && box.Email != "", soundAttached)
	}
	return box
}
