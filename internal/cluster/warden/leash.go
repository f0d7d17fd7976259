package warden

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/cluster/address"
)

// leashProgram does not have the node's name in its own, so that it outlasts a signal to every process of that name.
const leashProgram = "hook-leash"

// longestRest outlasts the longest stall that a server is waited for.
const longestRest = 4 * time.Second

// Leash makes a command that has not been started run under a process which stops it, and all that it has started, while
// the lease has lapsed or this process is stopped. So a brief lapse does not have its request made twice. They are killed
// when that lasts, when this process dies, or when the command is cancelled.
func (p *Page) Leash(command *exec.Cmd) { p.wrap(command, true) }

// Tether is Leash for a command that needs no lease, and only must not outlive this process.
func (p *Page) Tether(command *exec.Cmd) { p.wrap(command, false) }

func (p *Page) wrap(command *exec.Cmd, needsLease bool) {
	command.Args = append([]string{leashProgram, strconv.Itoa(os.Getpid()), strconv.FormatBool(needsLease), command.Path}, command.Args[1:]...)
	command.Path, command.ExtraFiles = "/proc/self/exe", []*os.File{p.file}
	command.Cancel = func() error { return command.Process.Signal(unix.SIGTERM) }
	command.WaitDelay = max(command.WaitDelay, time.Second)
}

// leash is that process. Its arguments are the node's process id, whether the command needs the lease, and the command.
func leash(args []string) error {
	_ = os.WriteFile("/proc/self/comm", []byte(leashProgram), 0) // Only for ps, which would show "exe".
	cancelled := make(chan os.Signal, 1)
	signal.Notify(cancelled, unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	pid, _ := strconv.Atoi(args[0])
	needsLease, _ := strconv.ParseBool(args[1])
	node, watchErr := watch(pid)
	page, pageErr := mapShared(pageFD)
	// Orphans come to this process, whatever group or session they have made.
	if err := errors.Join(watchErr, pageErr, unix.Close(pageFD), unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)); err != nil {
		return err
	}
	leased := func() bool {
		now := clock.BootNow()
		return (!needsLease || int64(now) < page.Until.Load()) && os.Getppid() == pid && node.look(now) < stopped
	}
	if !leased() {
		return errLapsed
	}
	command := exec.Command(args[2], args[3:]...) //nolint:noctx // It is killed below.
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
	ended := make(chan error, 1)
	if err := command.Start(); err != nil {
		return err
	}
	go func() { ended <- command.Wait() }()
	var restsSince clock.Boot
	for looks := time.Tick(lookEvery); os.Getppid() == pid && (restsSince == 0 || clock.BootNow().Sub(restsSince) < longestRest); {
		if !leased() {
			restsSince = cmp.Or(restsSince, clock.BootNow())
			signalDescendants("self", unix.SIGSTOP) // At each look, since one may just have started another.
		} else if restsSince != 0 {
			restsSince = 0
			signalDescendants("self", unix.SIGCONT)
		}
		select {
		case err := <-ended:
			if err != nil || restsSince != 0 {
				killDescendants()
			}
			return err
		case <-cancelled:
			killDescendants()
			return errors.New("cancelled")
		case <-looks:
		}
	}
	killDescendants()
	return errLapsed
}

var errLapsed = errors.New("the lease ran out")

// childrenOf takes a process's name in /proc.
func childrenOf(process string) (pids []int) {
	lists, _ := filepath.Glob("/proc/" + process + "/task/*/children") // The pattern is well formed.
	for _, list := range lists {
		children, _ := os.ReadFile(list) // Its thread may have ended.
		for child := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(child); err == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func signalDescendants(of string, signal unix.Signal) {
	for _, pid := range childrenOf(of) {
		_ = unix.Kill(pid, signal) // It may have ended.
		signalDescendants(strconv.Itoa(pid), signal)
	}
}

// killDescendants goes from the top down, so that no script takes the death of a child as its cue to go on.
func killDescendants() {
	for killed := true; killed; {
		killed = false
		for _, pid := range childrenOf("self") {
			if unix.Kill(pid, unix.SIGKILL) == nil {
				_, _ = unix.Wait4(pid, nil, 0, nil) // By then its children are ours.
				killed = true
			}
		}
	}
}

func runLeash() (status int) {
	switch err := leash(os.Args[1:]); {
	case errors.Is(err, errLapsed):
		return address.LeashLapsed
	case err != nil:
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}
