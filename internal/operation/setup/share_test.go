package setup

import (
	"os"
	"path/filepath"
	"testing"

	"stayline/internal/base/nettest"
)

func TestTheServiceCanReachItsFilesWhateverTheUmask(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "etc")
	file := filepath.Join(folder, "secret")
	nettest.Must(t, os.Mkdir(folder, 0o700))
	nettest.Must(t, os.WriteFile(file, nil, 0o600))
	nettest.Must(t, letGroupRead(os.Getgid(), file))
	for path, want := range map[string]os.FileMode{folder: 0o750, file: 0o640} {
		info, err := os.Stat(path)
		if nettest.Must(t, err); info.Mode().Perm() != want {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
	}
}
