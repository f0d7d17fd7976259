//go:build open

package open_test

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/nettest"
)

const (
	limitEach  = 5 * time.Minute
	limitLarge = 45 * time.Minute
)

var onlyLarge = flag.Bool("large", false, "run the tests that are slow or need the whole machine, in place of the others")

// shown matches what a script or a Go test prints when its bug shows. Any other failure of either is an error.
var shown = regexp.MustCompile(`(?m)^(\s+\w+\.go:\d+: )?BUG: .*`)

// cannotRun matches what tests print for a missing tool or privilege, or if they do not build.
var cannotRun = regexp.MustCompile(nettest.Lacking + `|\[(build|setup) failed\]|failed to execute|ModuleNotFoundError|No such file or directory: '[\w-]+'`)

func TestOpenBugsStillShow(t *testing.T) {
	if os.Geteuid() != 0 {
		nettest.Lacks(t, "the scripts need root")
	}
	environment := builtOnce(t)
	for _, b := range openBugs(t) {
		if (b.shows == large || b.shows == slow) != *onlyLarge {
			continue
		}
		t.Run(b.name, func(t *testing.T) {
			if b.shows == large {
				b.expectFailure(t, environment, limitLarge, b.command)
				return
			}
			t.Parallel()
			b.expectFailure(t, environment, limitEach, append(nettest.OwnCores(t), b.command...))
		})
	}
}

func (b bug) expectFailure(t *testing.T, environment []string, limit time.Duration, words []string) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir, command.Env, command.WaitDelay = root, environment, 30*time.Second
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // A script then removes its namespaces and mounts.
	output, err := command.CombinedOutput()
	switch {
	case err == nil && b.shows == always:
		t.Errorf("the test passes; if %s is fixed, delete its lines in bugs.txt and the known issues:\n%s", b.journal(), output)
	case err == nil:
		t.Log("did not show this time")
	case command.ProcessState == nil || cannotRun.Match(output):
		t.Errorf("the test cannot run (%v):\n%s", err, output)
	case ctx.Err() == nil && command.ProcessState.ExitCode() == 1 && shown.Match(output):
		t.Logf("failed as expected: %.300s", shown.Find(output))
	default:
		t.Errorf("the test broke before it could show the bug, which takes a line with \"BUG: \" and the exit status 1 (%v):\n%s", err, output)
	}
}

// builtOnce returns an environment that names the programs which each script would otherwise build anew.
func builtOnce(t *testing.T) []string {
	const build = `from lib import harness as h; print(f"STAYLINE={h.product()}\nSTAYLINE_OLD={h.released()}\nWITNESS={h.witness()}")`
	scripts, err := filepath.Abs(filepath.Join(root, "test/repro"))
	nettest.Must(t, err)
	command := exec.CommandContext(t.Context(), "python3", "-c", build)
	command.Dir, command.Env, command.Stderr = root, append(os.Environ(), "PYTHONPATH="+scripts), os.Stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return slices.AppendSeq(os.Environ(), strings.SplitSeq(strings.TrimSpace(string(output)), "\n"))
}
