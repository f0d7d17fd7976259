package localcluster_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/base/panics"
	"stayline/internal/operation/localcluster"
)

func TestAContainedPanicIsFoundInANodesLog(t *testing.T) {
	dir := t.TempDir()
	nettest.Must(t, os.Mkdir(filepath.Join(dir, "s1"), 0o700))
	file, err := os.Create(filepath.Join(dir, "s1", "log"))
	nettest.Must(t, err)
	defer file.Close()
	log := slog.New(slog.NewTextHandler(file, nil))
	log.Error("the hook failed")
	nettest.Must(t, localcluster.Panics(dir))
	if panics.Contain(panics.Call, log, func() { panic("planted") }); localcluster.Panics(dir) == nil {
		t.Error("it is not found")
	}
}
