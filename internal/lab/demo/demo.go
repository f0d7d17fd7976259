// Package demo is a small scenario on loopback, told for someone who sees Stayline for the first time.
package demo

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"stayline/internal/lab/harness"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/admin/console"
	"stayline/internal/operation/localcluster"
)

//go:embed demo.yaml
var script []byte

// Run plays the demo in an empty folder, with the stayline at self.
func Run(ctx context.Context, self, dir string, lease time.Duration, progress io.Writer) (*judge.Report, error) {
	path := filepath.Join(dir, "demo.yaml")
	if err := os.WriteFile(path, script, 0o600); err != nil {
		return nil, err
	}
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	s.Lease = scenario.Millis(lease.Seconds() * 1000)
	fmt.Fprintf(progress, "Starting %d servers on this machine...\n", s.Servers)
	// A network of its own, clear of `cluster up` and most likely of another demo.
	loopback := netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(128 + 2*rand.IntN(63))}), 15)
	telling := &narrator{out: progress, scenario: s, closePage: func() {}}
	defer func() { telling.closePage() }()
	return harness.Run(ctx, harness.Options{Scenario: s, Dir: dir, Binary: self, Self: self, Loopback: loopback, AudioSample: 1, AtOnce: true, Watcher: telling})
}

type narrator struct {
	out       io.Writer
	scenario  *scenario.Scenario
	closePage func()
}

func (n *narrator) Ready(cluster *localcluster.Cluster) {
	if address, closePage, err := console.Open(cluster.Client(), 0); err != nil {
		fmt.Fprintln(n.out, "The web page cannot be served:", err)
	} else {
		n.closePage = closePage
		fmt.Fprintln(n.out, "Watch it while it runs:", address)
	}
	fmt.Fprintf(n.out, "Registering %d phones and placing %d calls with audio.\n", n.scenario.Phones, n.scenario.ConcurrentCalls)
}

func (n *narrator) Fault(_ scenario.Fault, fault judge.Fault, ended bool) {
	if !ended {
		fmt.Fprintf(n.out, ">>> Freezing %s, the busiest server, for good. It tells nobody.\n", fault.Nodes[0])
	}
}

func (n *narrator) Second(at time.Duration, now trace.Progress) {
	if at == n.scenario.Run.Duration() {
		fmt.Fprintln(n.out, "Hanging up, and reading the call records.")
	}
	if at < n.scenario.Run.Duration() {
		fmt.Fprintf(n.out, "%3.0f s  %3d phones registered  %3d calls talking  %d lost  %6d audio packets heard\n",
			(at + n.scenario.Warmup.Duration()).Seconds(), now.Registered, now.Talking, now.Lost, now.Received)
	}
}

// Heard tells what the callers heard.
func Heard(report *judge.Report) string {
	if len(report.Faults) == 0 {
		return report.Summary()
	}
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	fault := report.Faults[0]
	silence := fault.Silence["all"]
	line("\nWhat the callers heard when %s died:", fault.Nodes[0])
	line("  %d calls went through it, and %.0f were lost.", fault.CallsHit, report.Pass[scenario.LostSavedCalls].Measured)
	line("  Their audio paused for %.0f ms (median), and %.0f ms at worst.", silence.P50, silence.Worst)
	line("  %d of them were in a voice menu. Of %d entries there, %d were asked for again, and %.0f led to a wrong place.",
		fault.CallsInMenus, report.Traffic.MenuEntries, report.Traffic.AskedAgain, report.Pass[scenario.WrongDigits].Measured)
	line("  The longest pause in any other call was %.0f ms; packets are 20 ms apart.", max(20, report.Unlimited[scenario.BystanderGap]))
	line("  The survivors took over %d calls, sent %d re-INVITEs and left %d ends alone.", fault.CallsTakenOver, fault.Reinvites, fault.EndsLeftAlone)
	line("  %d of its idle phones were called 5 s later, and %d rang.", fault.PhonesCalled, fault.PhonesRang)
	line("  There are %d call records: %.0f missing, %.0f too many.", report.Traffic.Records,
		report.Pass[scenario.MissingRecords].Measured, report.Pass[scenario.DuplicateRecords].Measured)
	if report.Verdict != judge.Pass {
		line("\n%s", strings.TrimSpace(report.Summary()))
	}
	return text.String()
}
