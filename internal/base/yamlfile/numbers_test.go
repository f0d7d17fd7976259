package yamlfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANumberIsReadAsWrittenOrRefused(t *testing.T) {
	for text, refusal := range map[string]string{
		"ring_s: 010": "1: ring_s starts with a zero", "{ring_s: 010}": "starts with a zero", "ring_s: 010 # ten\r\n": "starts with a zero",
		"share: 010": "starts with a zero", "waits: [1, 010]": "starts with a zero", "limits: {a: 010}": "starts with a zero",
		"extension: &e 010\nring_s: *e": "starts with a zero", "ring_s: 1.5": "must be a whole number",
		"ring_s: 10\nextension: 0100\nshare: 0.5": "", "ring_s: 0": "",
	} {
		var file struct {
			Ring      int            `yaml:"ring_s"`
			Share     float64        `yaml:"share"`
			Waits     []int          `yaml:"waits"`
			Limits    map[string]int `yaml:"limits"`
			Extension string         `yaml:"extension"`
		}
		path := filepath.Join(t.TempDir(), "f.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path, &file); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q gives %v, want %q", text, err, refusal)
		}
	}
}
