package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store/member"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

const memberVariable = "STAYLINE_EXPERIMENT_MEMBER"

type order struct {
	Site storetest.Site
	Node int
}

// serveMember runs one member until its input closes.
func serveMember(o options) error {
	var given order
	if err := json.Unmarshal([]byte(os.Getenv(memberVariable)), &given); err != nil {
		return err
	}
	// A node lets its heap grow by this much between collections, too.
	ballast := make([]byte, 384<<20)
	defer runtime.KeepAlive(ballast)
	if o.profile != "" {
		file, err := os.Create(fmt.Sprint(o.profile, given.Node))
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	ctx := context.Background()
	root, err := given.Site.Dial(ctx, given.Node, quiet)
	if err != nil {
		return err
	}
	var founders []cluster.Member
	for i := range given.Site.Founders {
		founders = append(founders, given.Site.Member(i+1))
	}
	config := member.Config{Store: root, Founders: founders, DataDir: given.Site.DataDir(given.Node), Log: quiet}
	if o.log == "raft" {
		config.Ledger = voter.NewState(ledger.New())
	} else {
		config.Serve = followEtcdLog(ctx, root).serve
	}
	m, err := member.Start(ctx, config)
	if err != nil {
		return err
	}
	m.SetLeaderRank(given.Node)
	lapses := make(chan os.Signal, 1)
	signal.Notify(lapses, syscall.SIGUSR1)
	go func() {
		<-lapses
		m.LeaderLost(founders[0].Name)
	}()
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

type process struct {
	*exec.Cmd
	input io.Closer
}

type processes []process

func startMembers(site storetest.Site) (started processes, _ error) {
	for i := range site.Founders {
		text, err := json.Marshal(order{site, i + 1})
		if err != nil {
			return started, err
		}
		command := exec.Command(os.Args[0], os.Args[1:]...)
		command.Env, command.Stderr = append(os.Environ(), memberVariable+"="+string(text)), os.Stderr
		input, err := command.StdinPipe()
		if err == nil {
			err = command.Start()
		}
		if err != nil {
			return started, err
		}
		started = append(started, process{command, input})
	}
	return started, nil
}

func (ps processes) stop() {
	for _, p := range ps {
		_, _ = p.input.Close(), p.Process.Signal(syscall.SIGCONT)
	}
	for _, p := range ps {
		_ = p.Wait()
	}
}

// usage is what the members have used.
type usage struct {
	cpu      []float64 // Seconds, of each.
	written  uint64    // Bytes, of all.
	resident int       // Bytes, of the largest.
}

func (ps processes) usage() (u usage) {
	for _, p := range ps {
		proc, _ := procfs.NewProc(p.Process.Pid) // A member that has ended shows in the calls.
		stat, _ := proc.Stat()
		disk, _ := proc.IO()
		u.cpu, u.written, u.resident = append(u.cpu, stat.CPUTime()), u.written+disk.WriteBytes, max(u.resident, stat.ResidentMemory())
	}
	return u
}

func (u usage) minus(before usage) usage {
	for i := range u.cpu {
		u.cpu[i] -= before.cpu[i]
	}
	u.written -= before.written
	return u
}

func (u usage) describe(length time.Duration, done tally) string {
	var total float64
	for _, seconds := range u.cpu {
		total += seconds
	}
	text := fmt.Sprintf("members %.3f cores (busiest %.3f, number %d), %d MB resident", total/length.Seconds(), slices.Max(u.cpu)/length.Seconds(), 1+slices.Index(u.cpu, slices.Max(u.cpu)), u.resident>>20)
	if done.calls > 0 {
		text += fmt.Sprintf(", %.0f µs a call, %.0f µs a batch, %d bytes of each disk a call",
			total*1e6/float64(done.calls), total*1e6/float64(done.batches), int(u.written)/len(u.cpu)/done.calls)
	}
	return text
}
