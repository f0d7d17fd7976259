package source

import (
	"cmp"
	"slices"
	"strings"

	"stayline/internal/base/sheet"
	"stayline/internal/provision/directory"
)

// fusionPBX reads the export of one domain's extensions, with whichever columns were ticked.
var fusionPBX = system{
	name:  "FusionPBX",
	lacks: "mailboxes and Follow Me lists with its extensions",
	Layout: sheet.Layout{
		Marks: []string{
			"domain_uuid", "number_alias", "enabled", "effective_caller_id_name", "directory_first_name", "outbound_caller_id_number",
			"emergency_caller_id_number", "call_timeout", "forward_all_destination",
		},
		Columns: slices.Concat([]sheet.Column{
			{Name: "extension", Required: true, Dialled: true}, {Name: "password", Exact: true}, {Name: "number_alias", Dialled: true},
			{Name: "outbound_caller_id_number", Dialled: true}, {Name: "emergency_caller_id_number"},
			{Name: "forward_all_destination", Dialled: true}, {Name: "forward_busy_destination", Dialled: true},
			{Name: "forward_no_answer_destination", Dialled: true}, {Name: "forward_user_not_registered_destination", Dialled: true},
		}, free("domain_uuid", "enabled", "effective_caller_id_name", "directory_first_name", "directory_last_name", "call_timeout", "do_not_disturb",
			"user_record", "toll_allow", "forward_all_enabled", "forward_busy_enabled", "forward_no_answer_enabled", "forward_user_not_registered_enabled")),
	},
	read: func(r *exportRow) []directory.PhoneRow {
		if r.cell("password") == "" {
			r.numbered()
		}
		if r.cell("domain_uuid") != r.table.Rows[0][r.place("domain_uuid")] {
			r.fail("the row has another domain_uuid than the first; import each domain into a tenant of its own")
		}
		if r.has("enabled") && !r.on("enabled") {
			r.remarkIf(true, disabled)
			return nil
		}
		phone := directory.PhoneRow{
			Extension: r.extension(), Password: r.cell("password"),
			Name:     cmp.Or(r.cell("effective_caller_id_name"), r.fullName("directory_first_name", "directory_last_name")),
			CallerID: unpunctuated(r.cell("outbound_caller_id_number")), EmergencyCallerID: unpunctuated(r.cell("emergency_caller_id_number")),
			RingSeconds: r.seconds("call_timeout"), DoNotDisturb: r.on("do_not_disturb"),
			Forward: &directory.Forward{
				Always: fusionPBXForward(r, "forward_all"), Busy: fusionPBXForward(r, "forward_busy"),
				NoAnswer: fusionPBXForward(r, "forward_no_answer"), Unreachable: fusionPBXForward(r, "forward_user_not_registered"),
			},
		}
		switch r.choice("user_record", "all", "local", "inbound", "outbound", "disabled", "none") {
		case "all":
			phone.Record = directory.RecordAlways
		case "local", "inbound", "outbound":
			r.remarkIf(true, partlyRecorded)
		}
		r.refuseLimitIf(r.cell("toll_allow") != "", "toll_allow")
		if alias := r.cell("number_alias"); alias != "" && alias != phone.Extension {
			r.remarkIf(true, "a number_alias becomes an extension that forwards to its phone")
			return []directory.PhoneRow{phone, {Extension: alias, Name: phone.Name, Forward: &directory.Forward{Always: directory.Destination(phone.Extension)}}}
		}
		return []directory.PhoneRow{phone}
	},
}

func fusionPBXForward(r *exportRow, kind string) directory.Destination {
	to := r.cell(kind + "_destination")
	r.remarkIf(to != "" && !r.has(kind+"_enabled"), "a forward is left out, since the file has no "+kind+"_enabled")
	if !r.on(kind + "_enabled") {
		return ""
	}
	r.remarkIf(to == "", "a forward is left out, since the file has no "+kind+"_destination for it")
	if extension, isMailbox := strings.CutPrefix(to, "*99"); isMailbox {
		return directory.MailboxOf(extension)
	}
	return directory.Destination(unpunctuated(to))
}
