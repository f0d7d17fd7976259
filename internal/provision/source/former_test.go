package source

import (
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func TestAnExportKeepsWhenTenantsWereDeleted(t *testing.T) {
	at := time.Date(2027, time.January, 6, 14, 2, 11, 123456000, time.UTC)
	var exported strings.Builder
	if err := WriteYAML(&exported, directory.File{FormerTenants: map[string]time.Time{"007": at}}); err != nil {
		t.Fatal(err)
	}
	again, err := YAML(saved(t, "again.yaml", exported.String()))
	if err != nil || !again.Change.File.FormerTenants["007"].Equal(at) {
		t.Errorf("%v from %s", err, &exported)
	}
}

func TestAnExportKeepsFormerMailboxes(t *testing.T) {
	former := []directory.FormerMailbox{{Tenant: "007", Extension: "0100", Closed: 2, Resets: 1}}
	var exported strings.Builder
	if err := WriteYAML(&exported, directory.File{FormerMailboxes: former}); err != nil {
		t.Fatal(err)
	}
	again, err := YAML(saved(t, "again.yaml", exported.String()))
	if err != nil || !slices.Equal(again.Change.File.FormerMailboxes, former) {
		t.Errorf("%v from %s", err, &exported)
	}
}
