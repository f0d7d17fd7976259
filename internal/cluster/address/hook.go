package address

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
)

const (
	leastHookTimeout = 10 * time.Second
	// reassertAfter is how long after the address has come the hook is run once more. A request that the last holder sent just
	// before it lost its lease may take effect after ours, and no gate reaches into a cloud's API.
	reassertAfter = 5 * time.Second
	reassertEvery = time.Minute
	keptOutput    = 1024
)

// LeashLapsed is the exit status of a leashed command that was killed because the lease ran out. No other has it.
const LeashLapsed = 75

var errLeaseLost = errors.New("the lease ran out")

// hook runs the operator's program as `PROGRAM ARGS... hold|release IP`.
type hook struct {
	*floating
	command       []string
	timeout       time.Duration
	leash, tether func(*exec.Cmd)
}

func newHook(c Config) (Mover, error) {
	if len(c.Hook) == 0 {
		return nil, errors.New("the hook mode needs a program")
	}
	if _, err := exec.LookPath(c.Hook[0]); err != nil {
		return nil, fmt.Errorf("address hook: %w", err)
	}
	f, err := newFloating(c)
	if err != nil {
		return nil, err
	}
	h := hook{floating: f, command: c.Hook, leash: c.Leash, tether: c.Tether, timeout: cmp.Or(c.HookTimeout, hookTimeout(f.move))}
	f.attract, f.released = h.hold, h.release
	return f, nil
}

func hookTimeout(move config.Move) time.Duration { return max(leastHookTimeout, 2*move.Longest) }

func (h hook) hold(d *draw) {
	for pause := reassertAfter; d.ctx.Err() == nil; pause = reassertEvery {
		h.retry(d.ctx, "move", d.ip, &d.asking, func() error {
			if !h.awaitGate(d.ctx) {
				return d.ctx.Err()
			}
			began := time.Now()
			err := h.runUnderLease(d.ctx, d.ip)
			if err == nil {
				d.told(began)
			}
			return err
		})
		for d.ctx.Err() == nil && !d.drawn() { // A second request may restart the first.
			clock.Pause(d.ctx, lookEvery)
		}
		clock.Pause(d.ctx, pause)
	}
}

// runUnderLease leaves it to the leash that the hook does nothing while the gate is shut.
func (h hook) runUnderLease(ctx context.Context, ip netip.Addr) error {
	err := h.run(ctx, "hold", ip, h.leash)
	if exit := new(exec.ExitError); h.leash != nil && errors.As(err, &exit) && exit.ExitCode() == LeashLapsed {
		return errLeaseLost
	}
	return err
}

// release is tried once: the next holder's hook is what moves the address. One that is wanted back must stay, and must not wait.
func (h hook) release(t *tenure) {
	if err := h.run(t.unwanted, "release", t.ip, h.tether); err != nil && t.unwanted.Err() == nil {
		h.failed("release", t.ip, err)
	}
}

func (h hook) run(ctx context.Context, verb string, ip netip.Addr, leash func(*exec.Cmd)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, h.timeout, fmt.Errorf("no answer in %v", h.timeout))
	defer cancel()
	command := exec.CommandContext(ctx, h.command[0], slices.Concat(h.command[1:], []string{verb, ip.String()})...)
	// A group of its own, so that a script's children end with it.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = 100 * time.Millisecond
	if leash != nil {
		leash(command)
	}
	var output tail
	command.Stdout, command.Stderr = &output, &output
	if err := command.Run(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("%s: %w; its output: %q", h.command[0], cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(output))
	}
	return nil
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-keptOutput):]
	return len(p), nil
}
