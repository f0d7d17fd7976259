package storetest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"stayline/internal/store/replica/voter"
)

const orderVariable = "STAYLINE_TEST_MEMBER"

type order struct {
	Site Site
	Node int
}

// Main is the TestMain of a package that uses Processes.
func Main(m *testing.M) {
	text := os.Getenv(orderVariable)
	if text == "" {
		os.Exit(m.Run())
	}
	if err := serve(text); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// serve runs a member until its input closes. SIGUSR1 tells it that the leader's lease has run out.
func serve(text string) error {
	var o order
	if err := json.Unmarshal([]byte(text), &o); err != nil {
		return err
	}
	lapses := make(chan os.Signal, 1)
	signal.Notify(lapses, syscall.SIGUSR1)
	log := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", o.Site.Member(o.Node).Name)
	client, err := o.Site.Dial(context.Background(), o.Node, log)
	if err != nil {
		return err
	}
	m, err := o.Site.Start(context.Background(), client, o.Node, nil, voter.NewState(NewJournal()), log)
	if err != nil {
		return err
	}
	go func() {
		for range lapses {
			m.LeaderLost(client.Members()[0].Name)
		}
	}()
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// Processes is a cluster whose members are processes, which can be killed and frozen.
type Processes struct {
	Site
	t       testing.TB
	running map[int]*exec.Cmd
}

// Processes starts the founders, and kills what still runs when the test ends.
func (s Site) Processes(t testing.TB) *Processes {
	p := &Processes{Site: s, t: t, running: map[int]*exec.Cmd{}}
	t.Cleanup(func() {
		for i := range p.running {
			p.Kill(i)
		}
	})
	for i := range s.Founders {
		p.Launch(i + 1)
	}
	return p
}

// Launch starts a node.
func (p *Processes) Launch(i int) {
	p.t.Helper()
	text, err := json.Marshal(order{p.Site, i})
	if err != nil {
		p.t.Fatal(err)
	}
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), orderVariable+"="+string(text))
	if _, measuring := p.t.(*testing.B); !measuring {
		command.Stderr = p.t.Output()
	}
	if _, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		p.t.Fatal(err)
	}
	p.running[i] = command
}

// Signal sends a node a signal.
func (p *Processes) Signal(i int, signal syscall.Signal) {
	p.t.Helper()
	if err := p.running[i].Process.Signal(signal); err != nil {
		p.t.Fatal(err)
	}
}

// Kill ends a node at once. It fails the test if the node had ended by itself.
func (p *Processes) Kill(i int) {
	p.t.Helper()
	p.Signal(i, syscall.SIGKILL)
	if err := p.running[i].Wait(); p.running[i].ProcessState.Exited() {
		p.t.Errorf("node %d had exited: %v", i, err)
	}
	delete(p.running, i)
}
