package priority

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
)

// newThread returns a thread's id, and a way to run functions on it.
func newThread(t *testing.T) (thread int, run func(func())) {
	jobs, done := make(chan func()), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
			done <- struct{}{}
		}
	}()
	t.Cleanup(func() { close(jobs) })
	run = func(job func()) { jobs <- job; <-done }
	run(func() { thread = unix.Gettid() })
	return thread, run
}

func TestEscortMovesFromThreadToThread(t *testing.T) {
	first, onFirst := newThread(t)
	second, onSecond := newThread(t)
	var e, other Escort
	onFirst(e.Follow)
	ahead := niceOf(first)
	if ahead == usualNice {
		nettest.Lacks(t, "this process may not raise a thread")
	}
	want := func(when string, ofFirst, ofSecond int) {
		t.Helper()
		if a, b := niceOf(first), niceOf(second); a != ofFirst || b != ofSecond {
			t.Errorf("%s, the threads have %d and %d, want %d and %d", when, a, b, ofFirst, ofSecond)
		}
	}
	onSecond(e.Follow)
	want("after a move", usualNice, ahead)
	onSecond(other.Follow)
	onFirst(e.Follow)
	want("after another took its last thread", ahead, ahead)
	other.Leave()
	want("after that one left", ahead, usualNice)
	onFirst(other.Follow)
	other.Leave()
	onFirst(e.Follow)
	want("after another came and went while it waited", ahead, usualNice)
	onSecond((&Escort{Level: true}).Follow)
	want("under a level one", ahead, usualNice)
	raised := ahead
	onFirst(func() { Raise(); raised = niceOf(first) })
	e.Leave()
	want("after its thread was raised", raised, usualNice)
}

func TestEscortAddsUpTheTimeOfItsThreads(t *testing.T) {
	const each = 5 * time.Millisecond
	var e Escort
	for range 3 {
		thread, run := newThread(t)
		run(func() {
			e.Follow()
			for start := cpuTimeOf(thread); cpuTimeOf(thread)-start < each; {
				continue
			}
		})
	}
	e.Leave()
	if used := e.CPUTime(); used < 3*each {
		t.Errorf("it used %s, want %s or more", used, 3*each)
	}
}

func TestEscortAllRaisesOrdinaryThreadsOnlyWhileItsWorkRuns(t *testing.T) {
	ordinary, _ := newThread(t)
	leaving, onLeaving := newThread(t)
	coming, onComing := newThread(t)
	var leaves, comes Escort
	onLeaving(leaves.Follow)
	ahead := niceOf(leaving)
	if ahead == usualNice {
		nettest.Lacks(t, "this process may not raise a thread")
	}
	nices := func() [3]int { return [3]int{niceOf(ordinary), niceOf(leaving), niceOf(coming)} }
	EscortAll(func() {
		leaves.Leave()
		if onComing(comes.Follow); nices() != [3]int{ahead, ahead, ahead} {
			t.Errorf("during the work the threads have %v", nices())
		}
	})
	defer comes.Leave()
	if nices() != [3]int{usualNice, usualNice, ahead} {
		t.Errorf("after the work the threads have %v", nices())
	}
}

func TestAThreadKeepsItsShortSliceAfterACollection(t *testing.T) {
	thread, _ := newThread(t)
	raised := false
	EscortAll(func() { raised = niceOf(thread) != usualNice })
	attr, err := unix.SchedGetAttr(thread, 0)
	if !raised || err != nil || attr.Runtime == 0 {
		nettest.Lacks(t, "this process may not raise a thread, or the kernel has no slices")
	}
	if attr.Runtime != uint64(shortSlice) {
		t.Errorf("its slice is %d ns", attr.Runtime)
	}
}
