package main

import (
	"syscall"
	"testing"

	"stayline/internal/base/nettest"
)

// The service is not restarted after status 2, which is how Go ends a crash unless it is told otherwise.
func TestACrashDoesNotPassForBadInput(t *testing.T) {
	o := newOperator(t)
	join := o.command("join --config node.yaml")
	_, err := join.StdinPipe()
	nettest.Must(t, err)
	said, err := join.StderrPipe()
	nettest.Must(t, err)
	nettest.Must(t, join.Start())
	_, err = said.Read(make([]byte, 1)) // It now waits for the invitation.
	nettest.Must(t, err)
	nettest.Must(t, join.Process.Signal(syscall.SIGSEGV))
	_ = join.Wait()
	if status := join.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGABRT {
		t.Errorf("a crash ended with %v", join.ProcessState)
	}
}
