package source

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

func saved(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func phones(text string) (*Source, error)  { return Phones("p.csv", []byte(text), Into{}) }
func numbers(text string) (*Source, error) { return Numbers("n.csv", []byte(text), Into{}) }

const (
	heading = "tenant,domain,extension,password\n"
	clean   = heading + "Café,a.example,0100,\"p,;\"\"w\"\nb,b.example,7,007\n"
)

func TestSpreadsheetsGiveWhatACleanFileGives(t *testing.T) {
	want := []directory.PhoneRow{
		{Tenant: "Café", Domain: "a.example", Extension: "0100", Password: `p,;"w`},
		{Tenant: "b", Domain: "b.example", Extension: "7", Password: "007"},
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	semicolons := "Password;EXTENSION; Domain ;Tenant;;\n\"p,;\"\"w\";0100;a.example;Café;;\n007;7;b.example;b;;\n"
	for name, text := range map[string]string{
		"clean":            clean,
		"mark and CRLF":    "\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"split accent":     strings.Replace(clean, "é", "e\u0301", 1),
		"old Mac":          strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":           utf16,
		"semicolons":       semicolons,
		"separator hint":   "sep=;\n" + semicolons,
		"title and blanks": "Phones, by \"tenant\n\n,,,\n" + strings.Replace(clean, "\nb,", "\n\n , ,,\nb,", 1) + ",,,",
		"repeated heading": strings.Replace(clean, "\nb,", "\n"+heading+"b,", 1),
		"kept as text":     strings.Replace(strings.Replace(clean, "0100", "'0100", 1), "007", `"=""007"""`, 1),
		"bare formula":     strings.Replace(clean, "0100", `="0100"`, 1),
		"spaced":           strings.ReplaceAll(strings.ReplaceAll(clean, ",", ", "), "p, ;", "p,;"),
		"notes":            strings.Replace(strings.Replace(clean, "password", "password,notes", 1), "007", "007,hello", 1),
	} {
		if source, err := phones(text); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if !reflect.DeepEqual(source.Change.Phones, want) {
			t.Errorf("%s: %+v", name, source.Change.Phones)
		}
	}
}

func TestAmbiguousSheetsNameTheCause(t *testing.T) {
	for want, text := range map[string]string{
		":2: the text is not UTF-8":                 heading + "Caf\xe9,a,1,hush\n",
		":4: a spreadsheet has turned extension":    clean + "a,a,1.23457E+11,hush\n",
		":2: a spreadsheet has turned extension":    heading + "a,a,100.0,hush\n",
		":2: a spreadsheet has turned password":     heading + "a,a,1,1.23457E+11\n",
		":2: password holds a spreadsheet's error":  heading + "a,a,1,#NAME?\n",
		":2: password starts or ends with a space":  heading + "a,a,1,hush \n",
		":3: the row has more cells":                "Title\n" + heading + "a,a,1,hush,more\n",
		":2: a quote is out of place":               heading + "a,a,1,\"hush\n",
		`:1: unknown column "pasword"; did you`:     "tenant,domain,extension,pasword\n",
		`:1: the column "domain" is missing`:        "tenant,extension,password\n",
		`:1: two columns could be "extension"`:      "tenant,domain,extension,Extension\n",
		":1: no row names the columns":              "a,a.example,100,hush\n",
		"this is a workbook or an archive; save it": "PK\x03\x04",
	} {
		if _, err := phones(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestNumbersLoseTheirPunctuation(t *testing.T) {
	source, err := numbers("tenant,number,destination\na,+1 (202) 555-0100,1-2\na,+44 (0)20 7946 0000,(202) 555-0111\n")
	want := []directory.NumberRow{{Tenant: "a", Number: "+12025550100", Destination: "1-2"}, {Tenant: "a", Number: "+442079460000", Destination: "2025550111"}}
	if err != nil || !reflect.DeepEqual(source.Change.Numbers, want) {
		t.Errorf("%+v, %v", source, err)
	}
}

func TestRefusalsGetTheirLines(t *testing.T) {
	refusal := func(path string) error {
		return &api.Error{Status: 422, Errors: []api.Cause{{Location: path, Message: "wrong"}}}
	}
	rows, _ := phones("Title\n\n" + clean)
	file, err := YAML(saved(t, "f.yaml", "tenants:\n  - name: a\n    phones:\n      - {extension: 0100}\n      - extension: +1\n        name: x\n"))
	if err != nil || file.Change.File.Tenants[0].Phones[0].Extension != "0100" || file.Change.File.Tenants[0].Phones[1].Extension != "+1" {
		t.Fatalf("%+v, %v", file, err)
	}
	for want, err := range map[string]error{
		"p.csv:5: wrong":  rows.Explain(refusal("phones.1.domain")),
		"f.yaml:6: wrong": file.Explain(refusal("file.tenants.0.phones.1.name")),
		"f.yaml:5: wrong": file.Explain(refusal("file.tenants.0.phones.1.password")),
	} {
		if !strings.HasSuffix(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func savedWAV(t *testing.T) string {
	return saved(t, "sound.wav", "RIFF\x00\x00\x00\x00WAVEfmt \x10\x00\x00\x00\x07\x00\x01\x00\x40\x1f\x00\x00\x40\x1f\x00\x00\x01\x00\x08\x00data\xff\xff\xff\xff"+strings.Repeat("\x80", 800))
}

func TestMusicComesFromAWAVFile(t *testing.T) {
	wav := savedWAV(t)
	file, err := YAML(saved(t, "f.yaml", "tenants:\n  - {name: a, domain: a.example, music: "+wav+"}\n"))
	if err != nil {
		t.Fatal(err)
	}
	built, err := directory.Build(file.Change.File)
	if err != nil {
		t.Fatal(err)
	}
	if tenant, _ := built.Tenant("a"); len(built.Music(tenant.Music)) != 800 || built.Music(tenant.Music)[0] != 32124 {
		t.Errorf("music %q is wrong", tenant.Music)
	}
	if _, err := YAML(saved(t, "f.yaml", "tenants:\n  - name: a\n    music: f.yaml\n")); err == nil || !strings.Contains(err.Error(), ":3: cannot use f.yaml: it is not a WAV") {
		t.Error(err)
	}
}

// Whatever a file holds, it is refused or gives a directory that survives an export.
func FuzzFiles(f *testing.F) {
	f.Add(clean)
	for name := range moves {
		f.Add(exported(f, name))
	}
	f.Add("tenants:\n  - {name: a, domain: a.example, phones: [{extension: 1, password: x, forward: {busy: 1}}]}\ntrunks: [{name: t, host: h, sources: [10.0.0.0/8]}]")
	f.Fuzz(func(t *testing.T, text string) {
		path := saved(t, "file", text)
		for _, read := range []func(string) (*Source, error){func(string) (*Source, error) { return phones(text) }, func(string) (*Source, error) { return Phones(path, []byte(text), acme) }, YAML} {
			if strings.Contains(text, "music") {
				t.Skip("it could name any file")
			}
			source, err := read(path)
			if err != nil {
				continue
			}
			if built, _, err := directory.Open(nil).With(source.Change); err == nil {
				var exported strings.Builder
				if err := WriteYAML(&exported, built.Export(false)); err != nil {
					t.Fatal(err)
				}
				again, err := YAML(saved(t, "again", exported.String()))
				if err != nil {
					t.Fatal(err)
				}
				if _, diff, err := built.With(directory.Change{File: again.Change.File, Prune: true}); err != nil || len(diff.Items) > 0 {
					t.Errorf("%+v, %v", diff, err)
				}
			}
		}
	})
}

func TestASettingThatAFileGivesAsItsDefaultReachesTheCluster(t *testing.T) {
	base, _, _ := directory.Open(nil).With(directory.Change{File: directory.File{Tenants: []directory.Tenant{{Name: "a", Domain: "a.example", Allow: []string{"+44"}, MaxCalls: new(2)}}}})
	for setting, updated := range map[string]int{"allow: []": 1, "max_calls: 0": 1, "<<: {require_encryption: false}": 1, "caller_id: ": 1, "phones: []": 0} {
		file, err := YAML(saved(t, "f.yaml", "tenants:\n  - name: a\n    "+setting+"\n"))
		if err != nil {
			t.Fatal(err)
		}
		var received directory.Change
		if sent, _ := json.Marshal(file.Change); json.Unmarshal(sent, &received) != nil {
			t.Fatal(string(sent))
		}
		if _, diff, err := base.With(received); err != nil || diff.Updated != updated {
			t.Errorf("%s: %+v, %v", setting, diff, err)
		}
	}
}

func TestMusicOfAnyNameIsExportedSoThatItApplies(t *testing.T) {
	for _, name := range []string{"jingle", "hold.wav", "stored:jingle", "named:jingle"} {
		file := directory.File{Tenants: []directory.Tenant{{Name: "a", Domain: "a.example", Music: name}}, Audio: map[string]string{name: "AAAAAA=="}}
		base, _, err := directory.Open(nil).With(directory.Change{File: file})
		if err != nil {
			t.Fatal(err)
		}
		for _, secrets := range []bool{false, true} {
			var exported strings.Builder
			if err := WriteYAML(&exported, base.Export(secrets)); err != nil {
				t.Fatal(err)
			}
			again, err := YAML(saved(t, "again.yaml", exported.String()))
			if err != nil {
				t.Fatal(err)
			}
			if _, diff, err := base.With(again.Change); err != nil || len(diff.Items) > 0 {
				t.Errorf("%s: %+v, %v", name, diff, err)
			}
		}
	}
}

func TestTheNationalZeroIsDroppedOnlyWhereItIsNoPartOfTheNumber(t *testing.T) {
	for written, want := range map[string]string{
		"+44 (0)20 7946 0100": "+442079460100", "+44(020) 7946 0100": "+442079460100", "+44 020 7946 0100": "+442079460100", "+353-(0)1-555 0100": "+35315550100",
		"+39 (0)6 5550 0100": "+390655500100", "+39 (06) 5550 0100": "+390655500100", "+39 06 5550 0100": "+390655500100", "+800 0123 4567": "+80001234567",
		"+34 (0)91 555 01 00": "+34915550100", "+442 079 460 100": "+442079460100", "+1 011 33 1 5550 0100": "+101133155500100", "(0)20 7946 0100": "02079460100",
		"+ 44 (0)20 7946 0100": "+442079460100", "+7 (0)727 555 0100": "+77275550100", "0044 (0)20 7946 0100": "00442079460100", "011 44 (0)20 7946 0100": "011442079460100",
		"+ 39 (0)6 5550 0100": "+390655500100", "0039 (0)6 5550 0100": "00390655500100", "011 39 (0)6 5550 0100": "011390655500100", "011 44 055 5010": "011440555010",
	} {
		if got := unpunctuated(written); got != want {
			t.Errorf("%s is read as %s", written, got)
		}
	}
}
