package yamlfile

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

type longItem struct {
	Name string   `yaml:"name"`
	Size int      `yaml:"size"`
	Tags []string `yaml:"tags"`
}

type longFile struct {
	Before string     `yaml:"before"`
	Items  []longItem `yaml:"items"`
	After  string     `yaml:"after"`
}

func itemsOf(file *longFile) *[]longItem { return &file.Items }

func TestPiecesGiveWhatTheWholeFileGives(t *testing.T) {
	odd := []string{
		"", "# note", "  # note", "---", "...", "%TAG !! tag:other,2000:", "items:", "before: &a early", "before: \"open", "after: *a", "after: shut\"", "after: late",
		"~-", "~- name: &a inner", "~- name: *a", "~- name: \"open", "~- name: shut\"", "~- {name: x,", "~  size: 3}", "~- name: |+", "~    text", "~- name: !!str 1",
		"~  size: 010", "~  size: 2", "~  tags:", "~  - t", "~  tags: [a,", "~  b]", "~  colour: red", "~  #: x", " - name: off", "~- name: x\r...", "\t",
	}
	random, split := rand.New(rand.NewPCG(3, 4)), 0
	for range 30_000 {
		lines := []string{"items:", "~- name: a", "~- name: b", "~- name: c"}
		for range random.IntN(5) {
			lines = slices.Insert(lines, random.IntN(len(lines)+1), odd[random.IntN(len(odd))])
		}
		end := []string{"\n", "\r\n"}[random.IntN(2)]
		text := []byte(strings.ReplaceAll(strings.Join(lines, end)+end, "~", []string{"", "  "}[random.IntN(2)]))
		got, ok := decodeInPieces(text, "items", itemsOf, 1)
		if !ok {
			continue
		}
		split++
		var want longFile
		if err := (&Source{text: text}).decode(&want); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%q\nin pieces: %+v\nwhole: %+v, %v", text, got, want, err)
		}
	}
	if split < 5000 {
		t.Errorf("only %d files were read in pieces", split)
	}
}

func TestAMistakeInALongFileHasItsLine(t *testing.T) {
	const item = "  - name: somebody\n"
	count := 3 * pieceBytes / len(item)
	path := filepath.Join(t.TempDir(), "long.yaml")
	if err := os.WriteFile(path, []byte("items:\n"+strings.Repeat(item, count)+"    size: 010\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, _, err := LoadLong(path, "items", itemsOf)
	if _, want := Load(path, new(longFile)); want == nil || !reflect.DeepEqual(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestAnAliasAfterTheListFindsAnItemsAnchor(t *testing.T) {
	text := []byte("before: &a early\nitems:\n- name: &a inner\n- name: b\nafter: *a\n")
	if got, ok := decodeInPieces(text, "items", itemsOf, 1); ok && got.After != "inner" {
		t.Errorf("the alias is %q", got.After)
	}
}
