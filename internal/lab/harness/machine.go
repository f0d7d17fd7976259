package harness

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
)

// machineStep is short beside a limit on silence. The kernel counts a stall of a core when that ends, so a longer one shows whole.
const machineStep = 100 * time.Millisecond

// watchMachine notes how the machine and the lines between sites fared, from the end of the warm-up until ctx ends.
func (h *harness) watchMachine(ctx context.Context) {
	sleepUntil(ctx, h.runStart)
	h.askLines()
	var machine judge.Machine
	first := readCores()
	last := first
	for sleepUntil(ctx, time.Now().Add(machineStep)) {
		latest := readCores()
		for core, times := range latest {
			if h.cores.nodes.IsSet(int(core)) || h.cores.lab.IsSet(int(core)) {
				withheld := time.Duration((times.Steal - last[core].Steal) * float64(time.Second))
				machine.HostLate, machine.Withheld = max(machine.HostLate, withheld), machine.Withheld+withheld
			}
		}
		last = latest
	}
	machine.NodesBusy, machine.LabBusy = busyShare(first, last, &h.cores.nodes), busyShare(first, last, &h.cores.lab)
	lines := h.askLines()
	machine.LineLate = lines.Late
	h.record(func(o *judge.Observed) {
		if o.Machine = machine; lines.CPU > 0 {
			o.Usage = append(o.Usage, judge.Usage{Process: "lines", CPU: lines.CPU.Round(time.Millisecond).Seconds()})
		}
	})
}

func (h *harness) askLines() (report network.LineReport) {
	if h.network == nil {
		return report
	}
	report, err := h.network.Lines()
	if err != nil {
		h.record(func(o *judge.Observed) { o.Problems = append(o.Problems, err.Error()) })
	}
	return report
}

// readCores returns nothing without /proc, and the machine's figures are then 0.
func readCores() map[int64]procfs.CPUStat {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	return stat.CPU
}

func busyShare(from, to map[int64]procfs.CPUStat, cores *unix.CPUSet) float64 {
	var busy, idle float64
	work := func(t procfs.CPUStat) float64 { return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal }
	for core, after := range to {
		if before := from[core]; cores.IsSet(int(core)) {
			busy, idle = busy+work(after)-work(before), idle+after.Idle+after.Iowait-before.Idle-before.Iowait
		}
	}
	if busy == 0 {
		return 0
	}
	return busy / (busy + idle)
}
