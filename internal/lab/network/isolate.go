package network

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/vishvananda/netns"
)

// Isolate makes cmd start in network and mount namespaces of its own, where it may call New.
// Without root it also gets a user namespace, in which it is root.
func Isolate(cmd *exec.Cmd) {
	attr := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		attr.Cloneflags |= syscall.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	cmd.SysProcAttr = attr
}

// onThread runs f on a thread that it may move to another network namespace. The thread is moved back rather
// than discarded, because the children that it started would get their parent-death signal.
func onThread(f func() error) error {
	runtime.LockOSThread()
	home, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer home.Close()
	err = f()
	if stuck := netns.Set(home); stuck != nil {
		return errors.Join(err, fmt.Errorf("return to the lab's namespace: %w", stuck))
	}
	runtime.UnlockOSThread()
	return err
}
