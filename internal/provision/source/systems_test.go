package source

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/provision/directory"
)

var acme = Into{Tenant: "acme", Domain: "acme.example", CountryCode: "1"}

func exported(t testing.TB, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// imported returns the directory after an import, and all that the import says.
func imported(base *directory.Snapshot, text string, into Into) (*directory.Snapshot, []string, error) {
	source, err := Phones("p.csv", []byte(text), into)
	if err != nil {
		return nil, nil, err
	}
	next, diff, err := base.With(source.Change)
	return next, append(source.Notes, diff.Warnings...), err
}

func applied(t *testing.T, base *directory.Snapshot, tenant string) *directory.Snapshot {
	t.Helper()
	file, err := YAML(saved(t, "f.yaml", "tenants: [{name: acme, domain: acme.example, country_code: 1, "+strings.Join(strings.Fields(tenant), " ")+"}]"))
	if err != nil {
		t.Fatal(err)
	}
	next, _, err := base.With(file.Change)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func written(t *testing.T, snapshot *directory.Snapshot) string {
	t.Helper()
	var text strings.Builder
	if err := WriteYAML(&text, snapshot.Export(true)); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

var moves = map[string]struct {
	phones  string
	ignored string
	said    []string // The end of each line.
}{
	"freepbx.csv": {
		`{extension: 100, name: Réception, password: hush-100, ring_s: 25, caller_id: +12025550100, emergency_caller_id: +12025550199, srtp: true, record: always,
			forward: {busy: 101, no_answer: "voicemail:102"}, voicemail: {pin: "0471", email: desk@acme.example}},
		{extension: 101, name: Sales, password: hush-101, withhold: true},
		{extension: 102, name: After hours, voicemail: {}},
		{extension: 103, name: Fax, password: later},
		{extension: 104, name: Door, realm: asterisk, ha1: 0123456789abcdef0123456789abcdef, record: on_demand}`,
		"password",
		[]string{
			"on their phones", "may be recorded: 101", "busy_dest that is no extension or mailbox is left out: 101", "the same numbers: 101",
			"out of its extension: 103", `import again: 101 (to "600")`, "digits is left out: 102", "one address is left out: 102", "until you set one: 102, 103",
			`no whole number is left out: 103 ("103")`,
		},
	},
	"fusionpbx.csv": {
		`{extension: 100, name: Réception, password: hush-100, ring_s: 30, caller_id: +12025550100, emergency_caller_id: +12025550199, record: always,
			forward: {busy: 101, unreachable: +442079460100}},
		{extension: sales, name: Sales Desk, password: hush-101, ring_s: 30, do_not_disturb: true},
		{extension: 101, name: Sales Desk, forward: {always: sales}}`,
		"effective_caller_id_number",
		[]string{"with its extensions", "to its phone: sales", "stays): 102", `sales (to "92025550111")`, `sales (to "voicemail:101")`, "until you set one: 101"},
	},
	"3cx-18.csv": {
		`{extension: 100, name: Réception Desk, auth_user: x7Kq2, password: hush-100, caller_id: +12025550100, srtp: true, record: always,
			voicemail: {pin: "0471", email: desk@acme.example}},
		{extension: 101, name: Lobby, auth_user: 101, password: hush-101}`,
		"SrvcAccessPwd",
		[]string{"forwarding rules", "may be recorded: 101", "stays): 102"},
	},
	"3cx-20.csv": {
		`{extension: 100, name: Réception, caller_id: +12025550100, voicemail: {pin: "047112", email: desk@acme.example}},
		{extension: 101, name: Number True, password: later},
		{extension: 102, name: Store, voicemail: {pin: "8642"}}`,
		"DID",
		[]string{"forwarding rules", "sound attached: 100", "should offer it: 101", "until you set one: 100, 101, 102"},
	},
}

func TestExportsOfOtherSystemsBecomeTheSamePhones(t *testing.T) {
	for name, move := range moves {
		t.Run(name, func(t *testing.T) {
			text := exported(t, name)
			got, said, err := imported(directory.Open(nil), text, acme)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.EqualFunc(said, move.said, strings.HasSuffix) {
				t.Errorf("it says:\n%s", strings.Join(said, "\n"))
			}
			source, _ := Phones(name, []byte(text), Into{Tenant: "acme"})
			if !slices.Contains(source.Ignored, move.ignored) {
				t.Errorf("it ignores %q", source.Ignored)
			}
			if without := map[string]string{"freepbx.csv": "103", "3cx-20.csv": "101"}[name]; without != "" {
				if got, _, err = imported(got, "extension,password\n"+without+",later", Into{Tenant: "acme"}); err != nil {
					t.Fatal(err)
				}
			}
			if got, want := written(t, got), written(t, applied(t, directory.Open(nil), "phones: ["+move.phones+"]")); got != want {
				t.Errorf("got\n%s\nwant\n%s", got, want)
			}
			if _, diff, err := got.With(source.Change); err != nil || len(diff.Items) > 0 {
				t.Errorf("a second import gives %+v, %v", diff.Items, err)
			}
		})
	}
}

func TestASecondImportAddsAForwardAndKeepsWhatWasSetHere(t *testing.T) {
	text := exported(t, "freepbx.csv")
	base := applied(t, directory.Open(nil), `groups: [{extension: 600, members: [101]}],
		phones: [{extension: 101, password: old, forward: {busy: 600}}, {extension: 102, voicemail: {pin: "7777", max_s: 60}}]`)
	next, _, err := imported(base, text, Into{Tenant: "acme"})
	if err != nil {
		t.Fatal(err)
	}
	sales, _ := next.Phone("acme", "101")
	box, _ := next.Mailbox("acme", "102")
	if *sales.Forward != (directory.Forward{Busy: "600", NoAnswer: "600"}) || box != (directory.Voicemail{PIN: "7777", MaxSeconds: 60}) {
		t.Errorf("%+v, %+v", sales.Forward, box)
	}
}

func TestAnExportsNumbersAreNeverGuessed(t *testing.T) {
	for _, c := range []struct{ country, written, want string }{
		{"1", "2025550100", "+12025550100"}, {"1", "1-202-555-0100", "+12025550100"}, {"1", "5550100", ""}, {"1", "442079460100", ""}, {"1", "0207946010", ""},
		{"44", "020 7946 0100", "+442079460100"}, {"+44", "442079460100", "+442079460100"}, {"44", "0012025550100", "+12025550100"}, {"44", "2025550100", ""},
		{"49", "03012345678", "+493012345678"}, {"49", "493012345678", "+493012345678"}, {"49", "4012345", ""}, {"49", "4940123", ""}, {"49", "49401234", ""},
		{"39", "69881234", ""}, {"39", "93471234567", ""}, {"1", "+1202555010", ""}, {"1", "+390669881234", "+390669881234"},
		{"39", "0212345678", "+390212345678"}, {"39", "3931234567", "+393931234567"}, {"45", "32123456", "+4532123456"}, {"45", "45123456", "+4545123456"},
	} {
		next, said, err := imported(directory.Open(nil), "extension,secret,outboundcid\n100,hush,"+c.written, Into{"acme", "acme.example", c.country})
		if err != nil {
			t.Fatal(c, err)
		}
		if phone, _ := next.Phone("acme", "100"); phone.CallerID != c.want || (len(said) > 1) != (c.want == "") {
			t.Errorf("%+v gives %q, and says %q", c, phone.CallerID, said)
		}
	}
}

func TestExportsThatWouldGiveAWrongPhoneAreRefused(t *testing.T) {
	const start = "extension,secret,emergency_cid,voicemail_enable\n100,hush,,\n"
	for want, text := range map[string]string{
		`:3: the extension "Total" is not a number`:   start + "Total,1,,\n",
		":3: the row has only 2 cells":                start + "101,hu",
		":3: a spreadsheet has turned secret":         start + "101,1.2E+11,,\n",
		":3: voicemail_enable must be one of":         start + "101,hush,,hush\n",
		`the emergency caller ID "5550100" is no`:     start + "101,hush,5550100,\n",
		"was given earlier with other values":         start + "100,hush2,,\n",
		`:1: two columns could be "secret"`:           "extension,secret,secret\n",
		":3: the row has another domain_uuid":         "domain_uuid,extension,password\na,100,hush\nb,101,hush\n",
		`:1: the column "Number" is missing from`:     "FirstName,AuthID,AuthPassword\n",
		`:2: the row is for tenant "other", but the `: heading + "other,o.example,100,hush\n",
	} {
		if _, _, err := imported(directory.Open(nil), text, acme); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	for want, into := range map[string]Into{"give --tenant": {}, "domain is missing": {Tenant: "acme", CountryCode: "1"}, "needs its country code": {Tenant: "acme", Domain: "a.example"}} {
		if _, _, err := imported(directory.Open(nil), exported(t, "freepbx.csv"), into); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// PHP writes a database's true and false as 1 and nothing.
func TestAnEmptyEnabledIsDisabledButAMissingOneIsNot(t *testing.T) {
	for text, want := range map[string]int{"extension,password,enabled\n100,hush,1\n101,hush,\n": 1, "extension,password,call_timeout\n100,hush,\n101,hush,\n": 2} {
		if source, err := Phones("p.csv", []byte(text), acme); err != nil || len(source.Change.Phones) != want {
			t.Errorf("%q gives %+v, %v", text, source, err)
		}
	}
}

func TestOurOwnSheetIsNoExportWhateverElseItHas(t *testing.T) {
	source, err := phones("tenant,domain,extension,password,name,secret,tech,outboundcid\na,a.example,100,hush,,other,sip,\n")
	if err != nil || source.Format != "" || source.Change.Phones[0].Password != "hush" {
		t.Errorf("%+v, %v", source, err)
	}
}

func TestImportedMailboxesNeedLevelTwo(t *testing.T) {
	source, _ := Phones("p.csv", []byte(exported(t, "3cx-20.csv")), acme)
	if source.Change.Fits(level.One) == nil || source.Change.Fits(level.Two) != nil {
		t.Error(source.Change.Fits(level.One), source.Change.Fits(level.Two))
	}
}

func BenchmarkImportOfAnExport(b *testing.B) {
	lines := strings.Split(exported(b, "freepbx.csv"), "\n")
	var text strings.Builder
	text.WriteString(lines[0] + "\n")
	for i := range 100_000 {
		fmt.Fprintf(&text, "%d%s\n", 100+i, strings.Replace(strings.TrimPrefix(lines[1], "100"), "2025550100", fmt.Sprint(2025500000+i), 1))
	}
	for b.Loop() {
		if _, _, err := imported(directory.Open(nil), text.String(), acme); err != nil {
			b.Fatal(err)
		}
	}
}
