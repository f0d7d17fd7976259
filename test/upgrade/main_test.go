// Package upgrade runs this checkout beside the releases, which it builds from the repository's history.
package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
)

// build is a release's commit, or current.
type build string

const (
	first    build = "5ba84b4"
	second   build = "c33e5c9"
	third    build = "fcf2955"
	fourth   build = "80de31e"
	fifth    build = "ca0c8924"
	sixth    build = "b9838188"
	previous build = "c6a36477"
	current  build = "current"
)

// What the current build says of a cluster at its own level, and of one that sixth or an earlier release has founded.
var highest, oldest = fmt.Sprint("level ", level.Highest), fmt.Sprint("level ", level.Oldest)

// currentVariable passes the checkout's program to a test that runs again in namespaces of its own.
const currentVariable = "STAYLINE_UPGRADE_TO"

// path keeps the releases from one run to the next, since they never change.
func (b build) path() string {
	if b == current {
		return os.Getenv(currentVariable)
	}
	path, _ := filepath.Abs("../../.tools/releases/stayline-" + string(b)) // Fails only without a working directory.
	return path
}

func (b build) inHistory() bool { return exec.Command("git", "cat-file", "-e", string(b)).Run() == nil }

func (b build) make(scratch string) error {
	script := `go build -o "$1" ./cmd/stayline`
	if b != current {
		if _, err := os.Stat(b.path()); err == nil || !b.inHistory() {
			return nil
		}
		script = `mkdir "$2" && git archive "$3" | tar -xC "$2" && cd "$2" && go build -buildvcs=false -o "$1.$$" ./cmd/stayline && mv "$1.$$" "$1"`
	}
	cmd := exec.Command("sh", "-c", script, "sh", b.path(), filepath.Join(scratch, string(b)), string(b))
	cmd.Dir = "../.."
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w\n%s", b, err, output)
	}
	return nil
}

func (b build) need(t *testing.T) {
	if _, err := os.Stat(b.path()); err != nil {
		nettest.Lacks(t, "the repository's history lacks the release %s", b)
	}
}

func TestMain(m *testing.M) {
	if os.Getenv(currentVariable) == "" {
		scratch, err := os.MkdirTemp("", "upgrade")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(scratch)
		_ = os.Setenv(currentVariable, filepath.Join(scratch, "stayline")) // The name is valid.
		var making errgroup.Group
		for _, b := range []build{first, second, third, fourth, fifth, sixth, previous, current} {
			making.Go(func() error { return b.make(scratch) })
		}
		if err := making.Wait(); err != nil {
			panic(err)
		}
	}
	m.Run()
}
