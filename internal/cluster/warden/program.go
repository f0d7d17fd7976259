package warden

import (
	"errors"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/base/priority"
)

const (
	wardenProgram  = "stayline-warden"
	grantorProgram = "stayline-grant"
	// The descriptors that a child is given.
	lineFD, pageFD = 0, 3
	tallyEvery     = time.Second
	// lookEvery bounds how often a child asks the kernel about its node.
	lookEvery = 3 * time.Millisecond
)

// init makes any program that can start a child able to be one, a test included.
func init() {
	if len(os.Args) == 0 {
		return
	}
	if os.Args[0] == leashProgram {
		os.Exit(runLeash())
	}
	if run := map[string]func(*program) error{wardenProgram: renew, grantorProgram: grant}[os.Args[0]]; run != nil {
		go func() { os.Exit(runProgram(run)) }() // This goroutine is locked to its thread, which makes every switch dear.
		select {}
	}
}

// program is what both children have: the line to their node, and a look at its process.
type program struct {
	setup
	secret   keys.Secret
	realTime bool
	node     *watched

	buffer    []byte
	unsent    [][]byte // Reports for which the line had no room.
	polled    [2]unix.PollFd
	tally     tally
	talliedAt clock.Boot
}

func runProgram(run func(*program) error) (status int) {
	// A service manager signals all that is left once the server has died, which is when there is work to do.
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	_ = os.WriteFile("/proc/self/comm", []byte(os.Args[0]), 0) // Only for ps, which would show "exe".
	p := &program{buffer: make([]byte, maxMessage)}
	err := p.start()
	if err == nil {
		err = run(p)
	}
	if err != nil {
		p.tell(report{Problem: err.Error()})
		return 1
	}
	return 0
}

func (p *program) start() (err error) {
	if p.setup, err = receive[setup](lineFD, p.buffer); err != nil {
		return err
	}
	if p.secret, err = keys.Parse(p.Secret); err != nil {
		return err
	}
	p.node, err = watch(os.Getppid())
	p.realTime = priority.RaiseProcess()
	return err
}

// tell never waits for the node.
func (p *program) tell(r report) {
	p.unsent = append(p.unsent, codec.Encode(r))
	p.flush()
}

func (p *program) flush() {
	for len(p.unsent) > 0 && !errors.Is(send(lineFD, p.unsent[0]), unix.EAGAIN) {
		p.unsent = p.unsent[1:]
	}
}

// await returns when the socket (unless negative) can be read, at the deadline (unless zero), or with new orders.
// It fails with errClosed when the node has closed the line.
func (p *program) await(socket int, deadline clock.Boot) (*orders, error) {
	now := clock.BootNow()
	if p.flush(); now.Sub(p.talliedAt) >= tallyEvery {
		if len(p.unsent) == 0 {
			p.tell(report{Tally: &p.tally})
		}
		p.talliedAt, p.tally = now, tally{Gaps: p.tally.Gaps[:0], Refreshes: p.tally.Refreshes[:0]}
	}
	timeout := p.talliedAt.Add(tallyEvery).Sub(now)
	if deadline != 0 {
		timeout = min(timeout, max(0, deadline.Sub(now)))
	}
	p.polled = [2]unix.PollFd{{Fd: lineFD, Events: unix.POLLIN}, {Fd: int32(socket), Events: unix.POLLIN}}
	if priority.Wait(p.polled[:], timeout); p.polled[0].Revents == 0 {
		return nil, nil
	}
	o, err := receive[orders](lineFD, p.buffer)
	return &o, err
}
