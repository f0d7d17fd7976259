package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
)

// stepSeconds lets a node that has returned get its addresses and some calls back before the next one goes.
const stepSeconds = 15

// step is a fault after which the oldest server starts again.
type step func(id, at int) string

func drain(id, at int) string {
	return fmt.Sprintf("  - {id: d%d, at_s: %d, kind: drain, target: oldest_server, for_s: 3.8, expect: drain}\n"+
		"  - {id: r%[1]d, at_s: %[3]d, kind: restart, target: 'same_as:d%[1]d', expect: drain}\n", id, at, at+4)
}

func crash(id, at int) string {
	return fmt.Sprintf("  - {id: c%d, at_s: %d, kind: machine_loss, target: oldest_server, for_s: 2, expect: survive}\n", id, at)
}

// roll has the lab judge calls through some steps. Each node runs a release, and the given builds at its next
// starts. It returns the builds in the order in which they started, with "finished" where the level rose.
func roll(t *testing.T, from build, builds string, steps ...step) string {
	t.Parallel()
	from.need(t)
	dir := nettest.MemoryDir(t)
	scenario, err := os.ReadFile("testdata/roll.yaml")
	nettest.Must(t, err)
	scenario = fmt.Appendf(scenario, "run_s: %d\nfaults:\n", stepSeconds*len(steps)-4)
	for i, step := range steps {
		scenario = append(scenario, step(i, 1+stepSeconds*i)...)
	}
	nettest.Must(t, os.WriteFile(filepath.Join(dir, "roll.yaml"), scenario, 0o600))
	node, err := filepath.Abs("testdata/node")
	nettest.Must(t, err)
	words := append(nettest.OwnCores(t), current.path(), "lab", "run", filepath.Join(dir, "roll.yaml"), "--binary", node)
	lab := exec.CommandContext(t.Context(), words[0], words[1:]...)
	lab.Env = append(os.Environ(), "TMPDIR="+dir, "OLD="+from.path(), "NEW="+current.path(), "BUILDS=old "+builds, "STARTS="+dir)
	output, err := lab.CombinedOutput()
	t.Logf("%s", output)
	nettest.Must(t, err)
	started, err := os.ReadFile(filepath.Join(dir, "all"))
	nettest.Must(t, err)
	return strings.Join(strings.Fields(string(started)), " ")
}

const thereAndBack = "old old old new new new old old old"

func TestARollAndARollBackKeepEveryCall(t *testing.T) {
	if started := roll(t, previous, "new old", drain, drain, drain, drain, drain, drain); started != thereAndBack {
		t.Errorf("the starts were %s", started)
	}
}

// An old server dies beside none, one and two new ones, and then a new one beside two, one and none.
func TestACrashAtEachStepOfARollAndARollBackKeepsEveryCall(t *testing.T) {
	if started := roll(t, previous, "new old", crash, crash, crash, crash, crash, crash); started != thereAndBack {
		t.Errorf("the starts were %s", started)
	}
}

func TestCallsOfTheOldReleaseOutliveTheFinishAndACrashAfterIt(t *testing.T) {
	for _, from := range []build{previous, sixth} {
		t.Run(string(from), func(t *testing.T) {
			if started := roll(t, from, "finishing new", drain, drain, drain, crash, drain); started != "old old old new new new finished new new" {
				t.Errorf("the starts were %s", started)
			}
		})
	}
}
