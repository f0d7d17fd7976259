package member

import (
	"os"
	"path/filepath"
)

func forcePath(dir string) string { return filepath.Join(dir, "force") }

// Force is the operator's answer to a member that waits for others which will not come back. The member with
// this data directory, running or not, becomes the only one as soon as it finds no leader. Writes that it
// does not hold are lost. Every other member is removed, and so can come back only as a learner.
func Force(dataDir string) error { return os.WriteFile(forcePath(storeDir(dataDir)), nil, 0o600) }

func forced(dir string) bool {
	_, err := os.Stat(forcePath(dir))
	return err == nil
}

func clearForce(dir string) { _ = os.Remove(forcePath(dir)) } // Usually there is none.
