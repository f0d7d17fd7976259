package pair

import (
	"syscall"
	"time"

	"stayline/internal/lab/network"
)

// Faults strike the active server, and return when they are over.
var Faults = map[string]func(*Pair) error{
	"none": func(*Pair) error { return nil },
	"loss": func(p *Pair) (err error) {
		p.mend, err = p.cut(true)
		p.signal(active, syscall.SIGKILL)
		return err
	},
	"freeze": func(p *Pair) error {
		p.signal(active, syscall.SIGSTOP)
		time.Sleep(2 * time.Second)
		p.signal(active, syscall.SIGCONT)
		return nil
	},
	"partition": func(p *Pair) error {
		mend, err := p.cut(false)
		if err != nil {
			return err
		}
		time.Sleep(10 * time.Second)
		return mend()
	},
	"switchover": func(p *Pair) error { return p.programs[active]["keepalived"].Process.Signal(syscall.SIGTERM) },
}

// cut parts the active server from the standby, and from the phones too if asked.
func (p *Pair) cut(fromPhones bool) (mend func() error, err error) {
	return p.lan.Cut(network.Cut{Hosts: []network.Host{active}, Cluster: true, Endpoints: fromPhones, Incoming: true, Outgoing: true, Loss: 1})
}
