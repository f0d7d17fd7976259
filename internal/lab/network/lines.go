package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/priority"
)

const (
	// lineStep is how often frames between sites are taken in and let out.
	lineStep = 500 * time.Microsecond
	// lineBurst bounds the frames that one host gets in a step, so that a flood holds no other up.
	lineBurst = 4096
	// firstTap is the descriptor of the first file that a process inherits.
	firstTap = 3
)

// ServeLines is the whole work of the process that Config.Lines starts. It takes the frames for the hosts' far MAC addresses out
// of the bridge, and puts them back half a round trip later with the real ones. It stands in for netem, which many kernels lack.
// It reads the Config, answers each further order with a LineReport, and returns when the orders end.
func ServeLines(in io.Reader, out io.Writer) error {
	debug.SetGCPercent(-1) // Frames are used again, so there is nothing to collect.
	orders, answers := json.NewDecoder(in), json.NewEncoder(out)
	var config Config
	if err := orders.Decode(&config); err != nil {
		return err
	}
	threads := make([]lineThread, min(len(config.Sites), (priority.Cores+1)/2))
	for host := range Host(len(config.Sites)) {
		t, fd := &threads[int(host)%len(threads)], firstTap+int(host)
		t.Config, t.inlets = config, append(t.inlets, inlet{host: host, mac: host.farMAC(), fd: fd})
		if err := unix.SetNonblock(fd, true); err != nil {
			return err
		}
	}
	priority.RaiseThreads() // A real line does not slow down with a busy server.
	priority.AddProcessors(len(threads))
	for i := range threads {
		go threads[i].run()
	}
	for used := time.Duration(0); ; {
		if err := orders.Decode(&struct{}{}); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var clock unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &clock) // Every kernel has this clock.
		report := LineReport{CPU: time.Duration(clock.Nano()) - used}
		used += report.CPU
		for i := range threads {
			report.Late = max(report.Late, time.Duration(threads[i].late.Swap(0)))
		}
		if err := answers.Encode(report); err != nil {
			return err
		}
	}
}

// lineThread runs the lines to some hosts.
type lineThread struct {
	Config

	inlets []inlet
	spare  frames
	late   atomic.Int64
}

// inlet is the way to one host from the other sites.
type inlet struct {
	host Host
	mac  net.HardwareAddr
	fd   int
	// Each line keeps its frames in order.
	betweenSites, withTiebreaker frames
}

type frame struct {
	next *frame
	due  time.Time
	size int
	data [2000]byte
}

// frames is a queue that allocates nothing.
type frames struct{ first, last *frame }

func (q *frames) push(f *frame) {
	if f.next = nil; q.first == nil {
		q.first = f
	} else {
		q.last.next = f
	}
	q.last = f
}

func (q *frames) pop() *frame {
	f := q.first
	q.first = f.next
	return f
}

func (t *lineThread) run() {
	var taps []unix.PollFd
	for _, in := range t.inlets {
		taps = append(taps, unix.PollFd{Fd: int32(in.fd), Events: unix.POLLIN})
	}
	for last, nothing := time.Now(), []unix.PollFd{{Fd: -1}}; ; priority.Wait(nothing, lineStep) {
		priority.Yield() // Or the runtime would preempt it, and wake another thread to no purpose.
		priority.Wait(taps, 0)
		now := time.Now()
		if late := int64(now.Sub(last) - lineStep); late > t.late.Load() {
			t.late.Store(late)
		}
		last = now
		for i := range t.inlets {
			in := &t.inlets[i]
			if taps[i].Revents != 0 {
				t.take(in, now.Add(-lineStep)) // On average a frame waits half a step at each end.
			}
			t.release(in, &in.betweenSites, now)
			t.release(in, &in.withTiebreaker, now)
		}
	}
}

func (t *lineThread) take(in *inlet, sent time.Time) {
	tiebreaker := Host(slices.Index(t.Sites, TiebreakerSite))
	for range lineBurst {
		if t.spare.first == nil {
			t.spare.push(&frame{})
		}
		f := t.spare.first
		var err error
		if f.size, err = unix.Read(in.fd, f.data[:]); err != nil {
			return
		}
		line, rtt := &in.betweenSites, t.SiteRTT
		if in.host == tiebreaker || f.sender() == tiebreaker {
			line, rtt = &in.withTiebreaker, t.TiebreakerRTT
		}
		// The bridge floods broadcasts to every port.
		if bytes.HasPrefix(f.data[:], in.mac) && rand.Float64() >= t.SiteLoss {
			f.due = sent.Add(rtt/2 + rand.N(t.SiteJitter+1))
			line.push(t.spare.pop())
		}
	}
}

// release delivers the frames that are due.
func (t *lineThread) release(in *inlet, line *frames, now time.Time) {
	for line.first != nil && !line.first.due.After(now) {
		f := line.pop()
		f.data[farByte] = 0
		_, _ = unix.Write(in.fd, f.data[:f.size]) // A frame that the bridge refuses is lost, as on a wire.
		t.spare.push(f)
	}
}

// sender reads the last byte of the source address.
func (f *frame) sender() Host { return Host(f.data[11]) - 1 }
