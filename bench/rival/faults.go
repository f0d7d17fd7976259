package main

import (
	"syscall"
	"time"

	"stayline/internal/lab/network"
)

// faults strike the active server, and return when they are over.
var faults = map[string]func(*pair) error{
	"none": func(*pair) error { return nil },
	"loss": func(p *pair) (err error) {
		p.mend, err = p.cut(true)
		p.signal(active, syscall.SIGKILL)
		return err
	},
	"freeze": func(p *pair) error {
		p.signal(active, syscall.SIGSTOP)
		time.Sleep(2 * time.Second)
		p.signal(active, syscall.SIGCONT)
		return nil
	},
	"partition": func(p *pair) error {
		mend, err := p.cut(false)
		if err != nil {
			return err
		}
		time.Sleep(10 * time.Second)
		return mend()
	},
	"switchover": func(p *pair) error { return p.programs[active]["keepalived"].Process.Signal(syscall.SIGTERM) },
}

// cut parts the active server from the standby, and from the phones too if asked.
func (p *pair) cut(fromPhones bool) (mend func() error, err error) {
	return p.lan.Cut(network.Cut{Hosts: []network.Host{active}, Cluster: true, Endpoints: fromPhones, Incoming: true, Outgoing: true, Loss: 1})
}
