package warden

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/priority"
	"stayline/internal/base/trouble"
)

// Restarted says that a warden or a grantor ended or hung, and has been started again.
const Restarted trouble.Kind = "warden_restarted"

const (
	// A child hangs if it says nothing for so long, or for startPatience before it is ready. The time is counted in
	// looks, so that a stall of the whole machine counts once.
	patience      = 3 * tallyEvery
	startPatience = time.Minute
	// A child that fails to start is tried again after startPause: the last run may still have its port.
	startPause, starts = 100 * time.Millisecond, 30
)

// child keeps a program of this package running, and up to date.
type child struct {
	program   string
	setup     setup
	file      *os.File // Its descriptor 3, if any.
	log       *slog.Logger
	lookEvery time.Duration
	// These run on one raised thread. onLook comes every lookEvery, and onEnd when the program has ended unasked.
	onReport      func(report)
	onLook, onEnd func()
	ready         chan struct{} // Closed when it has first started.

	mu     sync.Mutex
	line   *int // To a program that is ready; else nil.
	orders []byte
	unsent bool
}

// order gives the program new orders, and any later run too.
func (c *child) order(orders []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !bytes.Equal(orders, c.orders) {
		c.orders, c.unsent = orders, true
		c.flush()
	}
}

// flush needs mu.
func (c *child) flush() {
	if c.unsent && c.line != nil {
		c.unsent = send(*c.line, c.orders) != nil
	}
}

func (c *child) connect(line *int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.line, c.unsent = line, c.orders != nil
	c.flush()
}

// supervise runs the program until ctx ends or the program says that it is finished. It fails if it cannot start it.
func (c *child) supervise(ctx context.Context) error {
	priority.Raise()
	for failures := 0; ; {
		started, err := c.run(ctx)
		if err == nil || ctx.Err() != nil {
			return nil //nolint:nilerr // It was asked to end.
		}
		if started {
			failures = 0
			c.log.Error("a process of this node has ended, and is started again", "process", c.program, "error", err)
			trouble.Node.Raise(Restarted, fmt.Sprintf("%s was started again: %v", c.program, err))
			c.onEnd()
		} else if failures++; failures == starts || !clock.Pause(ctx, startPause) {
			c.log.Error("a process of this node cannot be started", "process", c.program, "error", err)
			return fmt.Errorf("%s: %w", c.program, err)
		}
	}
}

// run runs the program once, and reports whether it got ready.
func (c *child) run(ctx context.Context) (started bool, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	line, theirs := ends[0], os.NewFile(uintptr(ends[1]), "line")
	defer unix.Close(line)
	// A group of its own keeps a terminal's signals, Ctrl-Z included, from reaching both. Its only goroutine keeps its
	// processor while it waits, and has no need to be interrupted. Its heap is 2 MB, and a collection takes 2 ms.
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{c.program}, Env: []string{"GOMAXPROCS=1", "GOGC=400", "GODEBUG=asyncpreemptoff=1"},
		Stdin: theirs, Stderr: os.Stderr, ExtraFiles: []*os.File{c.file}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err = send(line, codec.Encode(c.setup)); err == nil {
		err = command.Start()
	}
	if err := errors.Join(err, theirs.Close()); err != nil {
		return false, err
	}
	started, err = c.listen(ctx, line)
	if c.connect(nil); err != nil {
		_ = command.Process.Kill() // It may have ended already.
	}
	return started, errors.Join(err, command.Wait())
}

// listen takes the program's reports until it ends or hangs. When ctx ends, it tells the program to.
func (c *child) listen(ctx context.Context, line int) (started bool, failure error) {
	bell, err := priority.NewBell(line)
	if err != nil {
		return false, err
	}
	defer bell.Close()
	defer context.AfterFunc(ctx, bell.Ring)()
	buffer, left, lookAt := make([]byte, maxMessage), startPatience, clock.BootNow()
	for left > 0 {
		if ctx.Err() != nil {
			_ = unix.Shutdown(line, unix.SHUT_WR) // Fails only if the program has ended.
		}
		r, err := receive[report](line, buffer)
		switch now := clock.BootNow(); {
		case errors.Is(err, errClosed):
			return started, failure
		case err == nil:
			left, started = patience, started || r.Ready
			if c.take(r, line); !started {
				failure = errors.New(r.Problem)
			}
		case !errors.Is(err, unix.EAGAIN):
			return started, err
		case now >= lookAt:
			left, lookAt = left-c.lookEvery, now.Add(c.lookEvery)
			c.look()
		default:
			bell.Wait(new(unix.NsecToTimespec(int64(lookAt.Sub(now)))))
		}
	}
	return started, errors.New("it hangs")
}

func (c *child) take(r report, line int) {
	switch {
	case r.Ready:
		c.connect(&line)
		select {
		case <-c.ready:
		default:
			close(c.ready)
			c.log.Info("a process of this node has started", "process", c.program, "real_time", r.RealTime)
		}
	case r.Problem != "":
		c.log.Error(r.Problem, "process", c.program)
	case r.Tally != nil:
		r.Tally.record()
	}
	c.onReport(r)
}

func (c *child) look() {
	c.onLook()
	if c.mu.TryLock() { // Its holder is an ordinary thread, and flushes too.
		defer c.mu.Unlock()
		c.flush()
	}
}

var errClosed = errors.New("the other process has closed the line")

func send(line int, message []byte) error {
	return unix.Send(line, message, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// receive fails with EAGAIN when nothing waits.
func receive[M any](line int, buffer []byte) (message M, err error) {
	n, _, err := unix.Recvfrom(line, buffer, unix.MSG_DONTWAIT)
	switch {
	case errors.Is(err, unix.ECONNRESET): // A peer that exits with messages unread is reported once, ahead of what it sent.
		return receive[M](line, buffer)
	case err != nil:
		return message, err
	case n == 0:
		return message, errClosed
	}
	return codec.Decode[M](buffer[:n])
}
