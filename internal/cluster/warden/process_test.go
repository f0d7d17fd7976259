package warden

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

// The victim has the lowest priority on the test's own core, so it has seldom run again when it is looked at.
func TestAKilledProcessIsGoneBeforeItHasHadACore(t *testing.T) {
	runtime.LockOSThread() // For good: the thread ends with the test.
	var allowed, one unix.CPUSet
	nettest.Must(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	nettest.Must(t, unix.SchedSetaffinity(0, &one))
	missed := 0
	for range 20 {
		victim := exec.CommandContext(t.Context(), "sleep", "100")
		nettest.Must(t, victim.Start())
		nettest.Must(t, unix.SchedSetAttr(victim.Process.Pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0))
		w, err := watch(victim.Process.Pid)
		nettest.Must(t, err)
		if w.look(clock.BootNow()) != running {
			t.Error("it is not running before the kill")
		}
		nettest.Must(t, victim.Process.Kill())
		if w.look(clock.BootNow().Add(lookEvery)) != gone {
			missed++
		}
		_, _ = victim.Wait(), unix.Close(w.stat)
	}
	if missed > 2 { // A thread can lose its core between taking the signal and setting its flag.
		t.Errorf("%d of 20 killed processes counted as running", missed)
	}
}
