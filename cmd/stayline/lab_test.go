package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/localcluster"
)

// newLabOperator gives a small run four cores that no other run has, or the whole of a smaller machine, and files in memory.
// These are the package's only parallel tests, so nothing else runs beside them.
func newLabOperator(t *testing.T) *operator {
	t.Parallel()
	o := newOperator(t)
	o.folder, o.before = nettest.MemoryDir(t), nettest.OwnCores(t)
	o.env = append(o.env, "TMPDIR="+o.folder)
	return o
}

func (o *operator) save(name, text string) {
	o.Helper()
	if err := os.WriteFile(filepath.Join(o.folder, name), []byte(text), 0o600); err != nil {
		o.Fatal(err)
	}
}

// saveScenario copies a shipped scenario to s.yaml, with pairs of old and new text replaced.
func (o *operator) saveScenario(name string, replacements ...string) {
	o.Helper()
	text, err := os.ReadFile("../../scenarios/" + name + ".yaml")
	if err != nil {
		o.Fatal(err)
	}
	o.save("s.yaml", strings.NewReplacer(replacements...).Replace(string(text)))
}

// judged runs a command that writes r.json, and checks that only a pass exits with 0.
func (o *operator) judged(line string) *judge.Report {
	o.Helper()
	output, runErr := o.command(line + " --report r.json").CombinedOutput()
	o.Logf("%s", output)
	text, err := os.ReadFile(filepath.Join(o.folder, "r.json"))
	report := &judge.Report{}
	if err != nil || json.Unmarshal(text, report) != nil || (runErr == nil) != (report.Verdict == judge.Pass) {
		o.Fatalf("the command ended with %v, and its report (%v) says %q", runErr, err, report.Verdict)
	}
	if report.Lab.Shares == 0 && slices.ContainsFunc(report.NotRun, func(why string) bool { return strings.Contains(why, "namespaces") || strings.Contains(why, "network") }) {
		nettest.Lacks(o, "%v", report.NotRun)
	}
	return report
}

func (o *operator) expect(report *judge.Report, verdict judge.Verdict) {
	o.Helper()
	if report.Verdict != verdict {
		o.Errorf("the verdict is %s, not %s", report.Verdict, verdict)
	}
}

// One scenario runs as it is shipped, with the default lease. A virtual machine's host can stall it for longer than that,
// which the lab fails as a false takeover, so the others take the lease that docs/reference/leases.md gives for such machines.
func TestLabSmallScenariosPass(t *testing.T) {
	t.Parallel()
	const longer = "lease_ms: 160\n"
	for name, lease := range map[string]string{
		"small-server-loss": "", "small-leader-loss": longer, "small-fixed-addresses": longer, "small-business": longer, "small-menus": longer,
		"small-contact-centre": longer, "small-site-loss": longer,
	} {
		t.Run(name, func(t *testing.T) {
			o := newLabOperator(t)
			o.saveScenario(name, "\naddresses:", "\n"+lease+"addresses:")
			report := o.judged("lab run s.yaml")
			o.expect(report, judge.Pass)
			if len(report.Faults) == 0 || report.Faults[0].CallsTakenOver == 0 {
				t.Error("no call was taken over")
			}
		})
	}
}

func TestLabWaitsOutAStallAndTakesOverALossWhereMovesAreSlow(t *testing.T) {
	o := newLabOperator(t)
	o.saveScenario("small-slow-moves", "\naddresses:", "\nlease_ms: 160\naddresses:")
	report := o.judged("lab run s.yaml")
	o.expect(report, judge.Pass)
	const stall, loss = 0, 2
	if len(report.Faults) <= loss || report.Faults[stall].CallsTakenOver > 0 || report.Faults[loss].CallsTakenOver == 0 {
		t.Error("calls were taken over in the stall, or none after the loss")
	}
}

// A lease of 3 s breaks the limit on silence for real, and a step of the clock cannot be run on one machine.
func TestLabFailsASlowClusterAndNamesWhatItCannotRun(t *testing.T) {
	o := newLabOperator(t)
	o.saveScenario("small-server-loss", "addresses:", "lease_ms: 3000\naddresses:",
		"faults:", "faults:\n  - {id: step, at_s: 4, kind: clock_step, target: busiest_server, step_s: 60, expect: survive}")
	report := o.judged("lab run s.yaml")
	o.expect(report, judge.Fail)
	if report.Pass[scenario.SilenceMax].OK || len(report.NotRun) != 1 || !strings.HasPrefix(report.NotRun[0], "fault step:") {
		t.Errorf("the silence is %v, and not run: %v", report.Pass[scenario.SilenceMax].Measured, report.NotRun)
	}
	for _, kept := range []string{"cluster/s1/log", "share0.log", "observed.json"} {
		if found, _ := filepath.Glob(filepath.Join(o.folder, "stayline-failed-*", kept)); len(found) != 1 {
			t.Errorf("%s was not kept", kept)
		}
	}
}

func TestLabRefusesBadInput(t *testing.T) {
	o := newOperator(t)
	o.saveScenario("small-server-loss", "seed:", "sead:")
	o.run("lab run s.yaml --report r.json", exitBadInput, "s.yaml:7: ")
	o.saveScenario("small-server-loss")
	o.run("lab run s.yaml --binary ./none", exitBadInput, "--binary")
	o.run("lab run s.yaml --report none/r.json", exitBadInput, "none/r.json")
	o.run("lab run s.yaml --keep .", exitBadInput, "not empty")
	o.save("layout.yaml", "servers: []\nshares: [127.1.0.0/16]\n")
	o.run("lab provision s.yaml --layout layout.yaml", exitBadInput, "layout.yaml:1: 0 servers are listed")
}

func TestLabSharesAgainstARunningCluster(t *testing.T) {
	o := newLabOperator(t)
	net := 2 + 3*rand.IntN(20)
	background := func(line string) (wait func() string) {
		cmd, output := o.command(line), &strings.Builder{}
		cmd.Stdout, cmd.Stderr = output, t.Output()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Process.Signal(syscall.SIGTERM); _ = cmd.Wait() })
		return func() string {
			if err := cmd.Wait(); err != nil {
				t.Fatalf("%s: %v", line, err)
			}
			return output.String()
		}
	}
	background(fmt.Sprintf("cluster up --dir c --lease 160ms --net 127.%d.0.0/16", net))
	var state localcluster.State
	for deadline := time.Now().Add(time.Minute); len(state.Nodes) == 0 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		text, _ := os.ReadFile(filepath.Join(o.folder, "c/cluster.json"))
		_ = json.Unmarshal(text, &state)
	}
	layout := fmt.Sprintf("shares: [127.%d.0.0/16, 127.%d.0.0/16]\nservers:\n", net+1, net+2)
	for _, node := range state.Nodes {
		layout += fmt.Sprintf("  - {name: %s, addresses: [%s, %s]}\n", node.Name, node.SIP[0].Addr(), node.SIP[1].Addr())
	}
	o.save("layout.yaml", layout)
	o.saveScenario("small-server-loss", "machine_loss", "process_kill", "addresses:", "lease_ms: 160\naddresses:")
	o.save("directory.yaml", o.run("lab provision s.yaml --layout layout.yaml", 0, "tenant1"))
	o.run("apply directory.yaml --dir c", 0, "")

	start := time.Now().Add(3 * time.Second)
	startFlag := " --start " + start.Format(time.RFC3339Nano)
	observed := background("lab observe s.yaml --dir c" + startFlag)
	var shares []func() string
	for share := range 2 {
		shares = append(shares, background(fmt.Sprintf("lab share s.yaml --layout layout.yaml --fault f1=s1 --share %d --log %[1]d.log", share)+startFlag))
	}
	time.Sleep(time.Until(start.Add(9 * time.Second)))
	if err := syscall.Kill(state.Nodes[0].PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	for _, wait := range shares {
		wait()
	}
	o.save("observed.json", observed())
	const judging = "lab judge s.yaml --layout layout.yaml --observed observed.json --fault f1=s1 0.log"
	o.expect(o.judged(judging+" 1.log"), judge.Pass)
	report := o.judged(judging)
	if !slices.Contains(report.Void, "the log of share 1 is missing or cut short") || report.Verdict != judge.Void {
		t.Errorf("the verdict without one share's log is %s", report.Verdict)
	}
}

func TestDemo(t *testing.T) {
	output, err := newLabOperator(t).command("demo --lease 160ms").CombinedOutput()
	for _, want := range []string{"http://127.0.0.1:", "Freezing s", "calls went through it", "0 led to a wrong place", "0 too many"} {
		if !strings.Contains(string(output), want) || err != nil {
			t.Fatalf("%v, and want %q in:\n%s", err, want, output)
		}
	}
}
