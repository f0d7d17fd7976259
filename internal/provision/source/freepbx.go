package source

import (
	"html"
	"regexp"
	"slices"
	"strings"

	"stayline/internal/base/sheet"
	"stayline/internal/provision/directory"
)

// freePBX reads the extensions of its Bulk Handler. The SIP password is in `secret`: `password` is for logging in at a shared device.
var freePBX = system{
	name:  "FreePBX",
	lacks: "the forwards and do-not-disturb that users set on their phones",
	Layout: sheet.Layout{
		Marks: []string{"secret", "tech", "outboundcid", "voicemail_enable"},
		Columns: slices.Concat([]sheet.Column{
			{Name: "extension", Required: true, Dialled: true}, {Name: "secret", Exact: true}, {Name: "md5_cred"},
			{Name: "outboundcid", Dialled: true}, {Name: "emergency_cid"}, {Name: "voicemail_vmpwd", Dialled: true},
		}, free(freePBXRecordings...), free("name", "tech", "context", "ringtimer", "noanswer_dest", "busy_dest", "chanunavail_dest",
			"media_encryption", "media_encryption_optimistic", "encryption", "recording_ondemand", "findmefollow_grplist",
			"voicemail_enable", "voicemail_email", "voicemail_options")),
	},
	read: func(r *exportRow) []directory.PhoneRow {
		phone := directory.PhoneRow{
			Extension: r.numbered(), Name: htmlEntity.ReplaceAllStringFunc(r.cell("name"), html.UnescapeString),
			RingSeconds: r.seconds("ringtimer"), Record: freePBXRecording(r),
			SRTP: r.cell("media_encryption") == "sdes" && !r.on("media_encryption_optimistic") || r.on("encryption"),
			Forward: &directory.Forward{
				Busy: freePBXDestination(r, "busy_dest"), NoAnswer: freePBXDestination(r, "noanswer_dest"), Unreachable: freePBXDestination(r, "chanunavail_dest"),
			},
		}
		phone.CallerID, phone.Withhold = freePBXCallerID(r.cell("outboundcid"))
		phone.EmergencyCallerID, _ = freePBXCallerID(r.cell("emergency_cid"))
		switch tech := strings.ToLower(r.cell("tech")); {
		case tech != "" && tech != "sip" && tech != "pjsip":
			r.remarkIf(tech != "virtual", "a device that does not use SIP is left out of its extension")
		case r.cell("md5_cred") != "":
			phone.HA1, phone.Realm = r.cell("md5_cred"), "asterisk"
		case !strings.EqualFold(strings.TrimSpace(r.cell("secret")), "REGEN"): // That word asks FreePBX to make one up.
			phone.Password = r.cell("secret")
		}
		if r.on("voicemail_enable") {
			phone.Voicemail = &directory.Voicemail{PIN: r.cell("voicemail_vmpwd"), Email: r.cell("voicemail_email")}
			r.remarkIf(phone.Voicemail.Email != "" && strings.Contains(r.cell("voicemail_options"), "attach=no"), soundAttached)
		}
		r.remarkIf(!slices.Contains([]string{"", phone.Extension}, r.cell("findmefollow_grplist")), "a Follow Me list is left out; a group can ring the same numbers")
		r.refuseLimitIf(!slices.Contains([]string{"", "from-internal"}, r.cell("context")), "context")
		return []directory.PhoneRow{phone}
	},
}

var (
	// A destination is a place in the dial plan: context, extension and priority.
	freePBXExtension = regexp.MustCompile(`^(?:from-did-direct|from-internal|ext-local|ext-group|ext-queues|ext-meetme),(\d+),1$`)
	freePBXMailbox   = regexp.MustCompile(`^ext-local,vm[ubsi](\d+),1$`)

	// FreePBX stores names as its page shows them.
	htmlEntity = regexp.MustCompile(`&#?\w+;`)

	freePBXRecordings = []string{"recording_in_external", "recording_out_external", "recording_in_internal", "recording_out_internal"}
)

func freePBXDestination(r *exportRow, column string) directory.Destination {
	if found := freePBXExtension.FindStringSubmatch(r.cell(column)); found != nil {
		return directory.Destination(found[1])
	}
	if found := freePBXMailbox.FindStringSubmatch(r.cell(column)); found != nil {
		return directory.MailboxOf(found[1])
	}
	r.remarkIf(r.cell(column) != "", "a "+column+" that is no extension or mailbox is left out")
	return ""
}

// freePBXCallerID reads `"Name" <number>` or a bare number. The name "hidden" withholds it.
func freePBXCallerID(cell string) (number string, withheld bool) {
	name, number, named := strings.Cut(strings.TrimSuffix(cell, ">"), "<")
	withheld = strings.EqualFold(strings.Trim(name, `" `), "hidden")
	if !named && !withheld {
		number = name
	}
	return unpunctuated(strings.Trim(number, `" `)), withheld
}

func freePBXRecording(r *exportRow) directory.Recording {
	count := map[string]int{}
	for _, column := range freePBXRecordings {
		count[r.choice(column, "force", "yes", "dontcare", "no", "never")]++
	}
	recorded := count["force"] + count["yes"]
	switch len(freePBXRecordings) {
	case recorded:
		return directory.RecordAlways
	case count["never"]:
		return directory.RecordNever
	}
	r.remarkIf(recorded+count["never"] > 0, partlyRecorded)
	if slices.Contains([]string{"enabled", "override"}, r.choice("recording_ondemand", "enabled", "override", "disabled")) {
		return directory.RecordOnDemand
	}
	return ""
}
