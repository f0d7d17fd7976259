// Package sandbox gives a benchmark a network and cores of its own, without root.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"github.com/vishvananda/netns"

	"stayline/internal/lab/network"
)

const insideVariable = "STAYLINE_BENCH_SANDBOX"

// Main runs measure in the sandbox, and exits with 1 if it fails.
func Main(measure func(context.Context) error) {
	err := Enter()
	if err == nil {
		err = measure(context.Background())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// Enter runs the command again in new network, mount and process namespaces, and exits with its
// status. It returns nil only in that process, all of whose children end with it.
func Enter() error {
	if os.Getenv(insideVariable) != "" {
		if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""); err != nil {
			return fmt.Errorf("make the mounts private: %w", err)
		}
		return syscall.Mount("proc", "/proc", "proc", 0, "")
	}
	runtime.LockOSThread() // The child's death signal is tied to this thread.
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), insideVariable+"=1")
	network.Isolate(command)
	command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWPID
	err := command.Run()
	if command.ProcessState == nil {
		return fmt.Errorf("this user may not make namespaces: %w", err)
	}
	os.Exit(command.ProcessState.ExitCode())
	return nil
}

// IP runs lines of iproute2's ip in the calling thread's namespace.
func IP(lines ...string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", lines, err, output)
	}
	return nil
}

// Machine is a network namespace with a thread inside it.
type Machine struct {
	work   chan func()
	thread int
}

// NewMachine makes a namespace whose interface eth0 is wired to one named port in the caller's.
func NewMachine(port string) (*Machine, error) {
	m := &Machine{work: make(chan func())}
	go func() {
		runtime.LockOSThread() // For good, so that the thread ends with the machine.
		for f := range m.work {
			f()
		}
	}()
	err := m.Do(func() error {
		m.thread = syscall.Gettid()
		handle, err := netns.New()
		return errors.Join(err, handle.Close())
	})
	if err == nil {
		err = IP(fmt.Sprintf("link add %s up type veth peer eth0 netns %d", port, m.thread))
	}
	if err == nil {
		err = m.IP("link set lo up", "link set eth0 up")
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Do runs f inside. The sockets and processes that it makes stay there.
func (m *Machine) Do(f func() error) error {
	done := make(chan error)
	m.work <- func() { done <- f() }
	return <-done
}

// IP is the function IP, inside.
func (m *Machine) IP(lines ...string) error { return m.Do(func() error { return IP(lines...) }) }

// Close ends the thread. The namespace goes with the last socket or process in it.
func (m *Machine) Close() { close(m.work) }
