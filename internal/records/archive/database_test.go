package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
)

// A write to a mapped file stops the whole process while its disk is frozen.
func TestTheDatabaseMapsNoFile(t *testing.T) {
	dir := t.TempDir()
	db, err := openDatabase(filepath.Join(dir, "records.db"))
	nettest.Must(t, err)
	defer func() { nettest.Must(t, db.close()) }()
	_, err = db.prepare(t.Context())
	nettest.Must(t, err)
	var count int
	nettest.Must(t, db.reader.QueryRowContext(t.Context(), `SELECT count(*) FROM records`).Scan(&count))
	maps, err := os.ReadFile("/proc/self/maps")
	nettest.Must(t, err)
	if strings.Contains(string(maps), dir) {
		t.Errorf("a file in %s is mapped:\n%s", dir, maps)
	}
}
