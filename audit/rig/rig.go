package rig

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
	"stayline/audit/traffic"
)

const (
	// patience is how long the cluster may take to recover. A server that is set aside for the fourth time waits 160 s.
	patience      = 90 * time.Second
	asidePatience = 200 * time.Second
)

// Rig is a running cluster.
type Rig struct {
	nodes    []*node // the members first
	members  int
	client   traffic.Client
	taps     []*os.File
	line     *exec.Cmd // between the sites, or nil without any
	watching sync.WaitGroup
}

type node struct {
	name, dir, binary string
	mac               net.HardwareAddr
	endpoint, own6    netip.Addr
	site              string
	far               []string // the MAC addresses of other sites' nodes
	settings          string   // all of its configuration but what concerns the members
	machine, process  *exec.Cmd
}

// Start runs that many servers, the first three of them members, with their files in dir. It completes the options with their addresses.
// With a round trip in the options, it runs two sites and a tie-breaker instead.
func Start(ctx context.Context, dir string, servers int, options *traffic.Options) (*Rig, error) {
	for host := range 7 {
		options.Locals = append(options.Locals, address(200+host))
		if options.Services {
			options.Locals6 = append(options.Locals6, address6(200+host))
		}
	}
	for host := range 8 {
		options.SurgeFrom = append(options.SurgeFrom, address(220+host))
	}
	secret := make([]byte, 32)
	rand.Read(secret)
	if err := makeSwitch(slices.Concat(options.Locals, options.Locals6, options.SurgeFrom)); err != nil {
		return nil, err
	}
	r, sites := &Rig{members: 3}, make([]string, servers)
	if options.RoundTrip > 0 {
		r.members, sites = len(twoSites), twoSites
	}
	var err error
	if options.TLS, err = certify(dir); err != nil {
		return nil, err
	}
	for i := 1; i <= len(sites); i++ {
		name := fmt.Sprint("s", i)
		n := &node{name: name, dir: filepath.Join(dir, name), binary: options.Client.Binary, mac: net.HardwareAddr{2, 0, 0, 0, 0, byte(i)}, endpoint: address(i), site: sites[i-1]}
		r.nodes = append(r.nodes, n)
		if err := errors.Join(n.configure(i, options), os.WriteFile(filepath.Join(n.dir, "secret"), []byte(hex.EncodeToString(secret)+"\n"), 0o600)); err != nil {
			return nil, err
		}
	}
	if options.RoundTrip > 0 {
		if err := r.startLine(options.RoundTrip); err != nil {
			return nil, err
		}
	}
	for _, n := range r.nodes {
		if err := n.boot(); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(r.writeConfigs(), startAll(r.nodes)); err != nil {
		return nil, err
	}
	r.client = options.Client
	senders := slices.Clone(r.nodes)
	for _, family := range families {
		tap, err := openTap(family)
		if err != nil {
			return nil, err
		}
		r.taps = append(r.taps, tap)
		r.watching.Go(func() { r.watchWire(tap, family, senders) })
	}
	return r, r.awaitWhole(ctx)
}

// Stop ends the nodes and the capture.
func (r *Rig) Stop() {
	for _, tap := range r.taps {
		tap.Close()
	}
	r.watching.Wait()
	for _, n := range r.nodes {
		n.kill()
	}
	if r.line != nil {
		_ = r.line.Process.Kill() // it is our child, and only we end it
		_ = r.line.Wait()
	}
}

// Panics returns an error for each node that has logged a panic and gone on, which no end need have noticed.
func (r *Rig) Panics() (err error) {
	for _, n := range r.nodes {
		log, unread := os.ReadFile(filepath.Join(n.dir, "log"))
		if err = errors.Join(err, unread); strings.Contains(string(log), "a panic ends one") {
			err = errors.Join(err, fmt.Errorf("%s panicked; see its log in %s", n.name, n.dir))
		}
	}
	return err
}

func (n *node) config() string { return filepath.Join(n.dir, "node.yaml") }

func (n *node) configure(i int, options *traffic.Options) error {
	options.Client.Configs = append(options.Client.Configs, n.config())
	options.Client.Nodes = append(options.Client.Nodes, n.endpoint)
	n.settings = fmt.Sprintf("name: %s\ndata_dir: data\nsecret_file: secret\nendpoint: %s:7400\n", n.name, n.endpoint)
	if n.site != "" {
		n.settings += fmt.Sprintf("site: %s\nrack: r%d\n", n.site, i)
	}
	if n.site != tieBreaker {
		n.configureServer(i, options)
	}
	return os.Mkdir(n.dir, 0o700)
}

func (n *node) configureServer(i int, options *traffic.Options) {
	// The rig's switch freezes no address, and the next fault waits until each server has its own back.
	own, mode := []netip.Addr{address(100 + 2*i), address(101 + 2*i)}, "arp, interface: eth0, flap_window: 1s"
	if options.Fixed {
		own, mode = []netip.Addr{n.endpoint}, "fixed"
	}
	var list []string
	for _, a := range own {
		list = append(list, a.String())
		options.Servers = append(options.Servers, netip.AddrPortFrom(a, traffic.SIPPort))
	}
	if options.Services {
		n.own6, list = address6(i), append(list, strconv.Quote(address6(100+i).String()))
		options.Servers6 = append(options.Servers6, netip.AddrPortFrom(address6(100+i), traffic.SIPPort))
	}
	n.settings += fmt.Sprintf("server: true\naddresses: {mode: %s, own: [%s]}\nsip: {tls_cert: ../cert.pem, tls_key: ../key.pem}\n",
		mode, strings.Join(list, ", "))
	if options.Lease != 0 {
		n.settings += fmt.Sprintf("lease: %v\n", options.Lease)
	}
}

// writeConfigs names the present members in every node's file.
func (r *Rig) writeConfigs() (err error) {
	for i, n := range r.nodes {
		err = errors.Join(err, r.writeConfig(n, i < r.members))
	}
	return err
}

func (r *Rig) writeConfig(n *node, member bool) error {
	text := fmt.Sprintf("%smember: %t\nmembers:\n", n.settings, member)
	for _, m := range r.nodes[:r.members] {
		text += fmt.Sprintf("  - {name: %s, endpoint: \"%s:7400\"}\n", m.name, m.endpoint)
	}
	// A command may be reading the file.
	return errors.Join(os.WriteFile(n.config()+".new", []byte(text), 0o600), os.Rename(n.config()+".new", n.config()))
}

func (n *node) start() error {
	log, err := os.OpenFile(filepath.Join(n.dir, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	n.process = exec.Command("nsenter", "-t", strconv.Itoa(n.machine.Process.Pid), "-n", n.binary, "serve", "--config", n.config())
	n.process.Stdout, n.process.Stderr = log, log
	return n.process.Start()
}

// kill ends the node's process, unless that is over already.
func (n *node) kill() {
	_ = n.process.Process.Kill()
	_ = n.process.Wait()
}

// stop ends the node in good order, which drains it first.
func (n *node) stop() error {
	err := n.signal(syscall.SIGTERM, false)
	_ = n.process.Wait() // the log tells how it ended
	return err
}

func (n *node) children() (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.process.Process.Pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // a thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			pids = append(pids, pid)
		}
	}
	return pids
}

// signal reaches the node's process, and with everything its children too, as when the whole machine stands still.
func (n *node) signal(signal syscall.Signal, everything bool) error {
	pids := []int{n.process.Process.Pid}
	if everything {
		pids = append(pids, n.children()...)
	}
	var err error
	for _, pid := range pids {
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

type status struct {
	Majority bool
	Nodes    []nodeStatus
}

type nodeStatus struct {
	Name, State   string
	Alive, Server bool
	Calls         int
	Addresses     []string
	Leader        bool `json:"store_leader"`
}

func (r *Rig) status(ctx context.Context) (s status) {
	if command := r.client.Run(ctx, history.Command{Args: []string{"status", "--json"}}); len(command.Output) == 1 {
		_ = json.Unmarshal(command.Output[0], &s) // what cannot be read shows no majority
	}
	return s
}

// await asks for the status until it is as wanted.
func (r *Rig) await(ctx context.Context, what string, patience time.Duration, wanted func(status) bool) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && ctx.Err() == nil; agent.Sleep(ctx, 200*time.Millisecond) {
		if s := r.status(ctx); s.Majority && wanted(s) {
			return nil
		}
	}
	return fmt.Errorf("still not %s after %v", what, patience)
}

func serving(s status) int {
	count := 0
	for _, n := range s.Nodes {
		if n.Alive && n.State == "serving" {
			count++
		}
	}
	return count
}

// awaitWhole waits until every node serves and every member votes, so that the next fault is a single one.
func (r *Rig) awaitWhole(ctx context.Context) error {
	return r.await(ctx, "whole", patience, func(s status) bool {
		voters := 0
		for _, line := range r.client.Run(ctx, history.Command{Args: []string{"members", "list", "--json"}}).Output {
			var member struct{ Role string }
			if json.Unmarshal(line, &member) == nil && (member.Role == "leader" || member.Role == "follower") {
				voters++
			}
		}
		return serving(s) == len(r.servers()) && voters == r.members
	})
}
