// Package router runs a real BGP router, BIRD or FRR, with the configuration that docs/reference/bgp.md gives.
package router

import (
	"embed"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"text/template"
	"time"
)

// Kind is a router's program.
type Kind string

// The kinds.
const (
	BIRD Kind = "bird"
	FRR  Kind = "frr"
)

// The AS numbers of the routers and of the cluster.
const (
	AS        = 65000
	ClusterAS = 65001
)

//go:embed *.conf
var files embed.FS

var templates = template.Must(template.ParseFS(files, "*.conf"))

// Config describes one router.
type Config struct {
	Kind     Kind
	ID       netip.Addr
	Rack     netip.Prefix // Where its servers are; invalid for a router without any.
	Services netip.Prefix // The service addresses.
	// Rack6 and Services6 are the same for IPv6, if it is used. Those routes stay on this router.
	Rack6, Services6 netip.Prefix
	Password         string
	Routers          []netip.Addr // The other routers of its AS.
}

// Text returns the router's configuration file.
func (c Config) Text() (string, error) {
	var text strings.Builder
	err := templates.ExecuteTemplate(&text, string(c.Kind)+".conf", c)
	return text.String(), err
}

// Router is the running programs.
type Router struct{ programs []*exec.Cmd }

// Start keeps its files in dir, a new folder, and has start run each program in the router's network namespace.
// The error is exec.ErrNotFound if the router is not installed.
func Start(c Config, dir string, start func(*exec.Cmd) error) (*Router, error) {
	text, err := c.Text()
	if err != nil {
		return nil, err
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	// FRR gives up root for a user of its own.
	if err := errors.Join(os.MkdirAll(dir, 0o777), os.Chmod(dir, 0o777), os.WriteFile(in("conf"), []byte(text), 0o644)); err != nil {
		return nil, err
	}
	lines := [][]string{{"/usr/sbin/bird", "-f", "-c", in("conf"), "-s", in("socket")}}
	if c.Kind == FRR {
		daemon := func(name, config string) []string {
			return []string{"/usr/lib/frr/" + name, "-f", config, "-i", in(name + ".pid"), "-z", in("zebra"), "--vty_socket", dir, "-P", "0", "--log", "stdout"}
		}
		lines = [][]string{daemon("zebra", os.DevNull), daemon("bgpd", in("conf"))}
	}
	log, err := os.Create(in("log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	r := &Router{}
	for _, line := range lines {
		if _, err := os.Stat(line[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", line[0], exec.ErrNotFound)
		}
		cmd := exec.Command(line[0], line[1:]...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := start(cmd); err != nil {
			r.Stop()
			return nil, err
		}
		r.programs = append(r.programs, cmd)
		if len(r.programs) < len(lines) {
			awaitFile(in("zebra")) // Or bgpd would try again only after seconds.
		}
	}
	return r, nil
}

func awaitFile(path string) {
	for range 1000 {
		if _, err := os.Stat(path); err == nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Stop kills the programs, which say nothing to their peers.
func (r *Router) Stop() {
	for _, cmd := range r.programs {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	r.programs = nil
}
