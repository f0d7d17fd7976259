package harness

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	callsPerShare = 1000
	// connectionsPerShare leaves room under a limit of 20,000 open files for tenants of uneven size.
	connectionsPerShare = 8000
	// shareCores leaves the audio and the loop processors of their own beside the TLS handshakes.
	shareCores = 6
	// overtime is how long after settling a share may take to end.
	overtime = 30 * time.Second
)

func shareCount(s *scenario.Scenario) int {
	connections := float64(s.Phones) * (1 - s.Transports.UDP) * (1 + s.SecondFlowShare)
	count := max((s.ConcurrentCalls+callsPerShare-1)/callsPerShare, 1+int(connections/connectionsPerShare))
	return min(count, s.Tenants, network.MaxShares)
}

// shareStartup is the time that the shares get to build their endpoints before the warm-up.
func shareStartup(s *scenario.Scenario) time.Duration {
	return time.Second + time.Duration(s.Phones)*20*time.Microsecond
}

// shares are the processes that play the endpoints.
type shares struct {
	group *errgroup.Group
	logs  []string

	mu     sync.Mutex
	orders []*json.Encoder
	latest []trace.Progress
}

func (h *harness) startShares(ctx context.Context, start time.Time, rings []*os.File) (*shares, error) {
	scenarioFile, err := h.writeYAML("scenario.yaml", h.Scenario)
	if err != nil {
		return nil, err
	}
	layoutFile, err := h.writeYAML("layout.yaml", h.layout)
	if err != nil {
		return nil, err
	}
	count := len(h.layout.Shares)
	s := &shares{latest: make([]trace.Progress, count)}
	for share := range count {
		s.logs = append(s.logs, filepath.Join(h.Dir, fmt.Sprintf("share%d.log", share)))
	}
	s.group, ctx = errgroup.WithContext(ctx)
	for share := range count {
		cmd := exec.CommandContext(ctx, h.Self, "lab", "share", scenarioFile, "--layout", layoutFile,
			"--share", strconv.Itoa(share), "--start", start.Format(time.RFC3339Nano), "--log", "-", "--orders")
		cmd.Env = withCores(shareCores, &h.cores.lab)
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
		if rings != nil {
			cmd.ExtraFiles = rings[share : share+1]
		}
		orders, err := cmd.StdinPipe()
		if err != nil {
			return nil, err
		}
		s.orders = append(s.orders, json.NewEncoder(orders))
		s.group.Go(func() error {
			if err := h.runShare(ctx, s, share, cmd, start.Add(h.Scenario.Length()+overtime)); err != nil {
				return fmt.Errorf("share %d of the endpoints: %w", share, err)
			}
			return nil
		})
	}
	return s, nil
}

func (h *harness) runShare(ctx context.Context, s *shares, share int, cmd *exec.Cmd, deadline time.Time) error {
	log, err := os.Create(s.logs[share])
	if err != nil {
		return err
	}
	defer log.Close()
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	defer time.AfterFunc(time.Until(deadline), func() { _ = cmd.Process.Signal(unix.SIGQUIT) }).Stop()
	running, ended := context.WithCancel(ctx)
	h.background.Go(func() { h.prioritize(running, cmd.Process.Pid) })
	readErr := s.follow(share, io.TeeReader(output, log))
	ended()
	_ = output.Close()
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("%w: %.4000s", err, complaints.Bytes())
	}
	h.record(func(o *judge.Observed) {
		o.Usage = append(o.Usage, usage(fmt.Sprint("share", share), cmd.ProcessState))
	})
	return readErr
}

// follow decodes only the progress. The rest waits until the run no longer needs the machine.
func (s *shares) follow(share int, log io.Reader) error {
	lines := bufio.NewScanner(log)
	lines.Buffer(make([]byte, 1<<16), 1<<20)
	for lines.Scan() {
		var event trace.Event
		if bytes.Contains(lines.Bytes(), []byte(`"progress":`)) && json.Unmarshal(lines.Bytes(), &event) == nil && event.Progress != nil {
			s.mu.Lock()
			s.latest[share] = *event.Progress
			s.mu.Unlock()
		}
	}
	return lines.Err()
}

func (s *shares) order(share int, order endpoint.Order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.orders[share].Encode(order) // The judge notices probes that were never made.
}

func (s *shares) progress() (sum trace.Progress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.latest {
		sum = trace.Progress{
			Phones: sum.Phones + p.Phones, Registered: sum.Registered + p.Registered, Ringing: sum.Ringing + p.Ringing,
			Talking: sum.Talking + p.Talking, Started: sum.Started + p.Started, Refused: sum.Refused + p.Refused, Lost: sum.Lost + p.Lost,
			Sent: sum.Sent + p.Sent, Received: sum.Received + p.Received, Drops: sum.Drops + p.Drops,
			AudioLate: max(sum.AudioLate, p.AudioLate), SignalLate: max(sum.SignalLate, p.SignalLate),
		}
	}
	return sum
}

func usage(name string, state *os.ProcessState) judge.Usage {
	return judge.Usage{Process: name, CPU: (state.UserTime() + state.SystemTime()).Round(time.Millisecond).Seconds()}
}
