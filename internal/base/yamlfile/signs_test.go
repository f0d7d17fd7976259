package yamlfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestTextThatBeginsWithASignIsReadAsWrittenOrRefused(t *testing.T) {
	for text, refused := range map[string]bool{
		"password: !Xk9q-7": true, "password: !!Xk9q-7": true, "password: &Xk9q-7": true, "password: #Xk9q-7": true, "password: !Xk9q 7": true,
		"{password: !Xk9q-7 }": true, "password: #Xk9q-7\r\nname: Ann": true, "hook_secret: #Xk9q-7": true, "name: !Xk9q-7": true,
		"name: Ann\npassword: #Xk9q-7\n": true, "hook_secret: !Xk9q-7": true, "password: &Xk9q?7": true, "password: &Xk9q:7": true,
		`password: "!Xk9q-7"`: false, "password: Xk9q-7! #new": false, "password: # as before": false, "password:\n#name: Ann": false,
		"password: &all Xk9q-7\nhook_secret: *all": false, "password: !!str 0100": false, "name: #Ann": false, `password: &all "?7"`: false,
	} {
		var file struct {
			Name     string `yaml:"name"`
			Password string `yaml:"password"`
			Secret   string `yaml:"hook_secret"`
		}
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text) // It is ASCII.
		for _, text := range []string{text, wide} {
			path := filepath.Join(t.TempDir(), "f.yaml")
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			_, err := Load(path, &file)
			if (err != nil) != refused || refused && (!strings.Contains(err.Error(), "put it in quotes") || strings.Contains(err.Error(), "Xk9q")) {
				t.Errorf("%q gives %v", text, err)
			}
		}
	}
}

func TestAMailboxAPINOrAKeyIsNotDroppedInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"voicemail:": ":1: voicemail is empty", "voicemail: # for Ann\r\nkeys: {}": ":1: voicemail is empty",
		"voicemail:\n  pin: #4711": ":2: pin starts with", "keys:\n  1: 100\n  #: \"500\"\r\n": ":3: a # begins a comment",
		"{voicemail: }": ":1: voicemail is empty", "{voicemail: , keys: {}}": ":1: voicemail is empty",
		"voicemail: {pin: “4711”}": ":1: pin starts or ends with", "voicemail:\n  pin: 4711\u00a0": ":2: pin starts or ends with", `voicemail: {pin: "“4711”"}`: "",
		"voicemail: {}": "", "voicemail: null": "", "voicemail:\n  pin: 4711": "", "keys:\n  \"#\": 500\n  #1: 100\n  #: two words": "",
	} {
		var file struct {
			Voicemail *struct {
				PIN string `yaml:"pin"`
			} `yaml:"voicemail"`
			Keys map[string]string `yaml:"keys"`
		}
		path := filepath.Join(t.TempDir(), "f.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path, &file); (err != nil) != (want != "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestASecretInCurlyQuotesIsWrittenSoThatItLoads(t *testing.T) {
	type file struct {
		Password string `yaml:"password"`
	}
	want, path := file{"“hush”"}, filepath.Join(t.TempDir(), "f.yaml")
	text, _ := Marshal(want)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	var got file
	if _, err := Load(path, &got); err != nil || got != want {
		t.Errorf("%q gives %+v, %v", text, got, err)
	}
}
