package pair

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"stayline/internal/lab/network"
)

// servers runs programs on the network's first hosts, each of which has a folder.
type servers struct {
	lan      *network.Network
	dir      string
	programs []map[string]*exec.Cmd
}

func newServers(lan *network.Network, count int) (p servers, err error) {
	for range count {
		p.programs = append(p.programs, map[string]*exec.Cmd{})
	}
	p.lan = lan
	p.dir, err = os.MkdirTemp("", "stayline-rival-")
	return p, err
}

func (p *servers) path(h network.Host, names ...string) string {
	return filepath.Join(append([]string{p.dir, fmt.Sprint("server", h)}, names...)...)
}

func (p *servers) start(h network.Host, name string, args ...string) error {
	log, err := os.Create(p.path(h, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(name, args...)
	command.Dir, command.Stdout, command.Stderr = p.path(h), log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := p.lan.Start(h, command); err != nil {
		return err
	}
	p.programs[h][name] = command
	return nil
}

func (p *servers) startKamailio(h network.Host, args ...string) error {
	return p.start(h, "kamailio", append(args, "-DD", "-E", "-f", "kamailio.cfg", "-Y", p.path(h), "-w", p.path(h))...)
}

func (p *servers) await(h network.Host, what string, ready func() error) error {
	for deadline := time.Now().Add(15 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		err := p.lan.Within(h, ready)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waiting for %s on server %d (-keep keeps its logs): %w", what, h, err)
		}
	}
}

func (p *servers) awaitPort(h network.Host, address string) error {
	return p.await(h, address, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// signal reaches every process of a server.
func (p *servers) signal(h network.Host, signal syscall.Signal) {
	for _, command := range p.programs[h] {
		_ = syscall.Kill(-command.Process.Pid, signal) // It may have ended.
	}
}

// Stop ends the programs, and removes their files unless told to keep them.
func (p *servers) Stop(keep bool) {
	for h, programs := range p.programs {
		p.signal(network.Host(h), syscall.SIGKILL)
		for _, command := range programs {
			_ = command.Wait() // It reports the kill.
		}
	}
	if keep {
		fmt.Fprintln(os.Stderr, "kept", p.dir)
	} else if err := os.RemoveAll(p.dir); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}
