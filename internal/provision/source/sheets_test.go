package source

import (
	"reflect"
	"strings"
	"testing"

	"stayline/internal/provision/directory"
)

func TestJoinedSheetsAreEachReadByTheirOwnHeader(t *testing.T) {
	const first = heading + "a,a.example,100,one\n"
	want := []directory.PhoneRow{{Tenant: "a", Domain: "a.example", Extension: "100", Password: "one"}, {Tenant: "b", Domain: "b.example", Extension: "200", Password: "two"}}
	for name, second := range map[string]string{
		"another case":    "Tenant,Domain,Extension,Password\nb,b.example,200,two\n",
		"another order":   "password,extension,tenant,domain\ntwo,200,b,b.example\n",
		"a column more":   "tenant,domain,extension,password,name\nb,b.example,200,two,\n",
		"an unknown one":  "room,tenant,domain,extension,password\n12,b,b.example,200,two\n",
		"its own mark":    "\uFEFF\"tenant\",\"domain\",\"extension\",\"password\"\nb,b.example,200,two\n",
		"spaces after it": "tenant, domain, extension, password\nb, b.example, 200, two\n",
	} {
		if source, err := phones(first + second); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if !reflect.DeepEqual(source.Change.Phones, want) {
			t.Errorf("%s: %+v", name, source.Change.Phones)
		}
	}
}

func TestNoRowIsPassedOverInSilence(t *testing.T) {
	const row = "a,a.example,100,hush\n"
	for want, text := range map[string]string{
		":1: this row stands above":            row + heading + row,
		":3: this row stands above":            "Title\n\n" + row + heading,
		`:1: the column "tenant" is missing`:   "extension,password\n100,hush\n" + heading + row,
		`:3: the column "tenant" is missing`:   heading + row + "Customer,Domain,Ext,Secret\n" + row,
		`:3: unknown column "Passwort"; did y`: heading + row + "Tenant,Domain,Extension,Passwort\n" + row,
	} {
		if _, err := phones(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	if source, err := phones(heading + "tenant,a.example,100,password\n"); err != nil || len(source.Change.Phones) != 1 {
		t.Errorf("a row whose values are words of the header: %v", err)
	}
}

func TestEveryColumnIsCheckedForASpreadsheetsDamage(t *testing.T) {
	for _, damage := range []string{
		"#ERROR!", "Err:509", "Fehler:502", "#NUM!", "#NULL!", "#SPILL!", "#NOM?", "#WERT!", "#¿NOMBRE?", "#¡DIV/0!", "#ИМЯ?", "#NV", "#N/D", "#GETTING_DATA", "####",
		"1.23457e+11", "123456.0", `"1,234"`, "2-Jan", "Mar-25", "1/2/2027",
		"05.Jan", "05. Mrz", "05-janv", "5-ene", "05/dez", "gen-25", "2024-01-05", "2024/1/5", "05.01.2024", "5-1-2024", "1月5日", "12:30:00", "1.001",
		"0", "FALSE", "FALSCH", "FAUX", "TRUE", "True", "False", "WAHR", "VRAI", "VERDADERO", "NULL", "(null)", `\N`, "NaN", "********", "••••••",
		"$${default_password}", "${SECRET}", "pw-${ext}1", "${PASSWORD:-x}", "${ENV(PW)}", "{$user_password}", "{{ password }}", "{{.Secret}}", "#{pw}", "<%= pw %>",
		"%%extension_auth_pw%%", "%PASSWORD%", "$(SIP_PW)", "$SIP_PW", "$password", "<password>", "[your password here]", "{secret}", "«Password»",
		"50.00%", `"5,50 %"`, "-1.20%", "1.50E-05", "-1.2E+11", `"1,234.50"`, "$100.00", `"$1,234"`, `"100,00 €"`,
	} {
		for column, row := range map[string]string{"password": "a,a.example,100," + damage + ",x", "auth_user": "a,a.example,100,x," + damage} {
			if _, err := phones("tenant,domain,extension,password,auth_user\n" + row); err == nil || !strings.Contains(err.Error(), column) {
				t.Errorf("%s as %s: %v", damage, column, err)
			}
		}
	}
	for cell, want := range map[string]string{
		`="#NUM!"`: "#NUM!", `"=""2-Jan"""`: "2-Jan", "#Summer!": "#Summer!", "#ABC123!": "#ABC123!", "5-Januar1": "5-Januar1", "2024-55-01": "2024-55-01", "Jan 12": "Jan 12", `="0"`: "0",
		`="TRUE"`: "TRUE", "true": "true", "Vero": "Vero", "50%": "50%", "$100": "$100", "1e-5": "1e-5", "True1": "True1",
		`="${SECRET}"`: "${SECRET}", "$ECRET": "$ECRET", "%aB3x%": "%aB3x%", "<k7Qz>": "<k7Qz>", "a${7}b": "a${7}b", "$$ecret{1}": "$$ecret{1}", "$password1": "$password1",
	} {
		if source, err := phones(heading + "a,a.example,100," + cell); err != nil || source.Change.Phones[0].Password != want {
			t.Errorf("the password %s: %v", cell, err)
		}
	}
}

func TestTheReceptionMayHaveExtensionZero(t *testing.T) {
	if source, err := phones(heading + "a,a.example,0,hush"); err != nil || source.Change.Phones[0].Extension != "0" {
		t.Error(err)
	}
	if source, err := numbers("tenant,number,destination\na,+12025550100,0"); err != nil || source.Change.Numbers[0].Destination != "0" {
		t.Error(err)
	}
}

func TestARenamedHeaderNeverBecomesAPhone(t *testing.T) {
	for _, second := range []string{
		"Tenant,Domain,Ext,Password,E911 Location", "Customer,Domain,Line 1,Secret,Note", "Tenant,Domain,Ext.No,Password,2027", "Customer,Host,Ext,Secret,E911",
	} {
		_, err := phones("tenant,domain,extension,password,note\na,a.example,100,one,\n" + second + "\nb,b.example,200,two,\n")
		if err == nil || !strings.Contains(err.Error(), ":3: the column") {
			t.Errorf("%s: %v", second, err)
		}
	}
}

func TestWordsOfAHeaderElsewhereDoNotSpoilASheet(t *testing.T) {
	const row = "a,a.example,100,one\n"
	for name, text := range map[string]string{
		"a wrapped name":        "tenant,\"Caller\nID\",domain,extension,password\na,,a.example,100,one\n",
		"a title with labels":   "Tenant:,Acme,Domain:,pbx\nPrinted on Monday\n" + heading + row,
		"a title with values":   "Tenant,Acme,Domain,a.example\n" + heading + row,
		"a note":                "tenant,domain,extension,password,kind\na,a.example,reception,correct-horse,Extension\n",
		"a name":                "tenant,domain,extension,password,name\na,a.example,reception,correct-horse,Extension\n",
		"values without digits": "tenant,domain,extension,password,kind\na,pbx,reception,correct-horse,Extension\n",
	} {
		if source, err := phones(text); err != nil || len(source.Change.Phones) != 1 || source.Change.Phones[0].Tenant != "a" {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOneTenantsSheetIsReadAsWritten(t *testing.T) {
	for text, want := range map[string]string{
		"extension,password,emergency_caller_id,Enabled\n100,hush,+12025550199,yes\n":     "100+12025550199 ",
		"extension,password,Type\n100,Password!,Extension\n101,hush,Fax\n":                "100 101 ",
		"extension,password\n100,hush\n=\"reception\",HvKqwZpL\n":                         "100 reception ",
		"extension,password,name\n100,hush,Null\n\nS.No,extension,password\n1,101,hush\n": "100 101 ",
		"extension,password\n100,hush\n2024,extension,password\n1,101,hush\n":             "100 101 ",
	} {
		source, err := Phones("p.csv", []byte(text), Into{Tenant: "acme"})
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		var got strings.Builder
		for _, phone := range source.Change.Phones {
			got.WriteString(phone.Extension + phone.EmergencyCallerID + " ")
		}
		if got.String() != want {
			t.Errorf("%q gives %q", text, &got)
		}
	}
}

func TestALargeWrongSheetIsRefusedBeforeItsRowsAreKept(t *testing.T) {
	for want, rows := range map[string]string{
		":21: extension is missing": strings.Repeat("100\n", 100_000),
		"divide it into several":    strings.Repeat("a,,1\n", 2_500_000),
	} {
		var err error
		if made := testing.AllocsPerRun(1, func() { _, err = phones(heading + rows) }); err == nil || !strings.HasSuffix(err.Error(), want) || made > 50_000 {
			t.Errorf("want %q, got %v after %.0f allocations", want, err, made)
		}
	}
}

func TestAWordForNoPasswordIsNoPassword(t *testing.T) {
	for _, word := range []string{"n/a", "N/A", "None", "nan", "undefined", "(hidden)", "<redacted>", "[REDACTED]", "not set", "TBD", "xxxxxxxx", "-", "???"} {
		if _, err := phones(heading + "a,a.example,100," + word); err == nil || !strings.Contains(err.Error(), "missing or hidden") {
			t.Errorf("the password %s: %v", word, err)
		}
		if _, err := phones("tenant,domain,extension,password,name\na,a.example,100,hush," + word); err != nil {
			t.Errorf("the name %s: %v", word, err)
		}
	}
}
