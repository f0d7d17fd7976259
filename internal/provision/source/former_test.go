package source

import (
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
