package rig

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"stayline/bench/sandbox"
)

// The network. The phones are behind a router, as they would be on the Internet.
const (
	phonesInterface = "phones"
	// Interface is each server's.
	Interface = "eth0"
	router    = "198.18.0.254"
	// RouterMAC is the Ethernet address of the way to the phones.
	RouterMAC = "02:00:00:00:00:fe"
	phonesNet = "198.19.0.0/16"
)

// ServerIP returns a server's own address.
func ServerIP(server int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, byte(1 + server)}) }

// ServiceIPs returns the addresses of a server's anchors. Each is used only once those before it are full.
func ServiceIPs(server int) (ips []netip.Addr) {
	for i := range 4 {
		ips = append(ips, netip.AddrFrom4([4]byte{198, 18, 0, byte(101 + 4*server + i)}))
	}
	return ips
}

// Run is one relay carrying one workload.
type Run struct {
	// Ends holds the two ends of call n at 2n and 2n+1.
	Ends []End

	options   *options
	contender *Contender
	cores     sandbox.Cores
	servers   []*sandbox.Machine
	processes []*exec.Cmd
}

// measure makes one run; a nil contender means that the listeners are where the relay would be.
func (o *options) measure(c *Contender, load workload, cores sandbox.Cores) (m measurement, err error) {
	r := &Run{Ends: load.ends(), options: o, contender: c, cores: cores}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.wire(load.servers); err != nil {
		return m, err
	}
	if c != nil {
		if err := c.Start(r); err != nil {
			return m, err
		}
	}
	p, err := newPhones(r)
	if err != nil {
		return m, err
	}
	defer p.close()
	const warmUp = 2 * time.Second
	from := time.Now().Add(warmUp)
	done := p.play(from, from.Add(o.length))
	time.Sleep(time.Until(from))
	before, beforeErr := r.readCPU()
	time.Sleep(o.length)
	after, afterErr := r.readCPU()
	return measurement{tally: <-done, cpu: after.since(before), length: o.length}, errors.Join(beforeErr, afterErr)
}

// wire joins one server to the phones directly, and several by a bridge.
func (r *Run) wire(servers int) error {
	bridged := servers > 1
	if bridged {
		if err := sandbox.IP("link add " + phonesInterface + " up type bridge"); err != nil {
			return err
		}
	}
	for i := range servers {
		port := phonesInterface
		if bridged {
			port = fmt.Sprint("port", i)
		}
		m, err := sandbox.NewMachine(port)
		if err != nil {
			return err
		}
		r.servers = append(r.servers, m)
		if bridged {
			err = sandbox.IP("link set " + port + " master " + phonesInterface)
		}
		commands := []string{fmt.Sprintf("address add %s/24 dev %s", ServerIP(i), Interface), "route add default via " + router}
		for _, ip := range ServiceIPs(i) {
			commands = append(commands, fmt.Sprintf("address add %s/32 dev %s", ip, Interface))
		}
		if err = errors.Join(err, m.IP(commands...)); err != nil {
			return err
		}
	}
	return sandbox.IP(
		"link set lo up",
		"link set "+phonesInterface+" address "+RouterMAC,
		"address add "+router+"/24 dev "+phonesInterface,
		"route replace local "+phonesNet+" dev lo",
	)
}

// Launch starts a process in a server's namespace, on the relays' cores, and counts its CPU.
func (r *Run) Launch(server int, command *exec.Cmd) error {
	return r.servers[server].Do(func() error {
		if err := unix.SchedSetaffinity(0, &r.cores.System); err != nil {
			return err
		}
		if err := command.Start(); err != nil {
			return err
		}
		r.processes = append(r.processes, command)
		return nil
	})
}

func (r *Run) close() error {
	var err error
	for _, p := range r.processes {
		err = errors.Join(err, p.Process.Kill())
		_ = p.Wait() // It reports the kill.
	}
	for _, m := range r.servers {
		err = errors.Join(err, m.IP("link delete "+Interface))
		m.Close()
	}
	if len(r.servers) > 1 {
		err = errors.Join(err, sandbox.IP("link delete "+phonesInterface))
	}
	return err
}
