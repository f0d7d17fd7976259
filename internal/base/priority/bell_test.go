package priority

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func newBell(t *testing.T, readable ...int) *Bell {
	bell, err := NewBell(readable...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bell.Close)
	return bell
}

// A lost ring, or a wait that holds up the collector, makes this hang.
func TestBellLosesNoRingWhileTheCollectorRuns(t *testing.T) {
	bell, heard := newBell(t), make(chan struct{})
	const rounds = 100
	go func() {
		defer close(heard)
		Raise()
		for rung := 0; rung < rounds; {
			if bell.Wait(nil); bell.fds[0].Revents != 0 {
				rung++
				heard <- struct{}{}
			}
		}
	}()
	for range rounds {
		runtime.GC()
		bell.Ring()
		<-heard
	}
	<-heard
	if bell.Wait(&unix.Timespec{}); bell.fds[0].Revents != 0 {
		t.Error("it rang once more than it was rung")
	}
}

func TestBellRingsForAReadableDescriptor(t *testing.T) {
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	bell := newBell(t, int(from.Fd()))
	if bell.Wait(&unix.Timespec{}); bell.fds[1].Revents != 0 {
		t.Fatal("it rang for an empty pipe")
	}
	_ = to.Close()
	for bell.fds[1].Revents == 0 {
		bell.Wait(nil)
	}
}
