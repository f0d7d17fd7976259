package doctor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/config"
	"stayline/internal/cluster/gate"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/trial"
)

const (
	fewestFiles = 4096
	// ampleFiles lets one server carry the TCP and TLS phones of several dead ones.
	ampleFiles = 65536
)

func (e *exam) openFiles() {
	const check, fix = "open files", "set LimitNOFILE=1048576 in the unit, or raise `ulimit -Hn`"
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Fails only for an unknown resource.
	files, whose := limit.Max, "this shell"
	if e.running != nil {
		files, whose = e.running.OpenFiles, "the running node"
	}
	switch {
	case files < fewestFiles:
		e.note(Failure, check, "%s may open only %d; %s", whose, files, fix)
	case files < ampleFiles && e.node.Server:
		e.note(Warning, check, "%s may open %d, which bounds the phones on TCP and TLS; %s", whose, files, fix)
	default:
		e.note(OK, check, "%s may open %d", whose, files)
	}
}

const (
	syncs = 20
	// Every call and registration waits for a majority's disks, and so does a takeover.
	slowSync     = 10 * time.Millisecond
	unusableSync = 100 * time.Millisecond
	littleSpace  = 5 << 30
)

func (e *exam) disk() {
	const check = "disk"
	if !e.node.Member {
		return
	}
	folder := existingAbove(e.node.DataDir)
	var space unix.Statfs_t
	times, err := timeSyncs(folder)
	if err == nil {
		err = unix.Statfs(folder, &space)
	}
	if err != nil {
		e.note(Failure, check, "%v; run as root or as the node's user, or mend data_dir", err)
		return
	}
	free := space.Bavail * uint64(space.Bsize)
	level, fix := OK, ""
	switch median := times[len(times)/2]; {
	case space.Type == unix.TMPFS_MAGIC:
		level, fix = Failure, "; it is in memory, so a power cut would lose it: move data_dir to a disk"
	case median > unusableSync:
		level, fix = Failure, "; move data_dir to an SSD"
	case median > slowSync:
		level, fix = Warning, "; calls and takeovers wait for it, so move data_dir to an SSD"
	case free < littleSpace:
		level, fix = Warning, "; call records need more room"
	}
	e.note(level, check, "%s syncs in %v (worst %v) and has %d GB free%s", folder, round(times[len(times)/2]), round(times[len(times)-1]), free>>30, fix)
}

func round(d time.Duration) time.Duration { return d.Round(10 * time.Microsecond) }

// timeSyncs returns the times of small synced appends, as the store's log makes them, quickest first.
func timeSyncs(folder string) (times []time.Duration, err error) {
	file, err := os.CreateTemp(folder, ".doctor-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	for range syncs {
		began := time.Now()
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return nil, err
		}
		if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return nil, err
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times, nil
}

// kernelGate sets a gate up only while the node's ports are free, so that it never touches a running node's.
func (e *exam) kernelGate(portsFree bool) {
	const check = "kernel gate"
	var missing error
	switch own := slices.IndexFunc(e.status.Nodes, func(n api.Node) bool { return n.Name == e.node.Name && n.Incarnation != 0 }); {
	case own >= 0 && !e.status.Nodes[own].KernelGate:
		missing = errors.New("the running node has none, and its log says why")
	case own >= 0:
	case portsFree:
		keeper := gate.New(gate.Config{Interface: e.node.Addresses.Interface, Log: slog.New(slog.DiscardHandler)})
		missing = keeper.Unavailable()
		_ = keeper.Close() // It never opened.
	default:
		e.note(Warning, check, "not checked, since the node seems to be starting; run this again")
		return
	}
	switch {
	case missing == nil:
		e.note(OK, check, "the kernel enforces the lease")
	case e.node.KernelGate == config.GateRequired:
		e.note(Failure, check, "%v; the packaged unit grants the capability, and `kernel_gate: optional` does without", missing)
	default:
		e.note(Warning, check, "%v; a frozen process could send a last batch of packets after its lease", missing)
	}
}

func (e *exam) trials(ctx context.Context) {
	levels := map[trial.Outcome]Level{trial.Passed: OK, trial.Forbidden: Warning, trial.Doubtful: Warning, trial.Failed: Failure}
	for _, result := range trial.Run(ctx, e.node) {
		e.note(levels[result.Outcome], result.Name, "%s", result.Message)
	}
}
