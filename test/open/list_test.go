// Package open_test keeps the list of open bugs, and runs their tests, which are expected to fail.
package open_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
)

const root = "../.."

// shows says when a bug's test fails; bugs.txt explains the words.
type shows string

const (
	always    shows = "always"
	sometimes shows = "sometimes"
	slow      shows = "slow"
	large     shows = "large"
)

type bug struct {
	name    string
	shows   shows
	command []string
}

func (b bug) journal() string { return "journal/bugs/" + b.name + ".md" }

func openBugs(t *testing.T) (bugs []bug) {
	text, err := os.ReadFile("bugs.txt")
	nettest.Must(t, err)
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		if len(words) < 2 || !slices.Contains([]shows{always, sometimes, slow, large}, shows(words[1])) {
			t.Fatalf("bugs.txt: the line %q must give a name and then always, sometimes, slow or large", line)
		}
		if len(words) == 2 {
			words = append(words, "test/repro/"+words[0])
		}
		bugs = append(bugs, bug{words[0], shows(words[1]), words[2:]})
	}
	return bugs
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(root, "README.md"))
	nettest.Must(t, err)
	_, limits, _ := strings.Cut(string(page), "\n## Limits\n")
	limits, section, _ := strings.Cut(limits, "\n## Known issues\n")
	described := regexp.MustCompile(`journal/bugs/[\w-]+\.md`).FindAllString(section, -1)
	for _, b := range openBugs(t) {
		if _, err := os.Stat(filepath.Join(root, b.journal())); err != nil {
			t.Error(err)
		}
		if i := slices.Index(described, b.journal()); i >= 0 {
			described = slices.Delete(described, i, i+1)
		} else if !strings.Contains(limits, b.journal()) {
			t.Errorf("neither the known issues nor the limits link to %s", b.journal())
		}
	}
	for _, extra := range described {
		t.Errorf("the known issues link to %s, which bugs.txt does not list", extra)
	}
}
