// Package phone is a desk phone's life outside its calls: booting, flows, keep-alives and registration.
package phone

import (
	"cmp"
	"crypto/tls"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// Site is where a phone is plugged in, and what it is told to connect to.
type Site struct {
	Network *link.Network
	Host    *audio.Host    // The public address, which an office's phones share.
	Ports   []*link.Port   // For a UDP phone. A NAT that changes its port takes them in turn.
	Hidden  netip.AddrPort // What it believes its address to be, if NAT hides that. A connection has its own port.
	Servers []netip.AddrPort
	TLS     func(server netip.Addr) *tls.Config
}

// Phone is one device. It starts switched off.
type Phone struct {
	*ua.Agent
	site      Site
	interval  time.Duration
	keepalive time.Duration
	lines     []line
	on        bool
	// registrations has one entry for each line.
	registrations []*ua.Registration
}

// line is a flow that can be switched on and off.
type line interface {
	ua.Flow
	open(*ua.Registration)
	close()
	keepAlive()
}

// New builds a phone of the population.
func New(world *ua.World, s *scenario.Scenario, who scenario.Phone, domain string, habits audio.Habits, site Site) *Phone {
	p := &Phone{
		Agent: &ua.Agent{
			World: world, Quirks: who.Quirks, Habits: habits, User: who.Extension, Domain: domain, Password: who.Password,
			Party:  trace.Party{Phone: who.Index, Trunk: -1, Transport: string(who.Transport), NAT: who.NAT, SRTP: who.SRTP},
			Hidden: site.Hidden.Addr(), AudioHost: func() *audio.Host { return site.Host },
		},
		site: site, interval: s.RegisterInterval.Other.Duration(), keepalive: s.Keepalive.Duration(),
	}
	if who.Transport == scenario.UDP {
		p.lines = []line{newDatagrams(p)}
		if who.NAT {
			p.interval = s.RegisterInterval.NATUDP.Duration()
		}
	} else {
		for _, server := range site.Servers {
			p.lines = append(p.lines, &stream{phone: p, server: server, transport: who.Transport})
		}
	}
	for _, l := range p.lines {
		p.Flows = append(p.Flows, l)
	}
	if p.keepalive > 0 {
		world.Loop.After(world.Between(0, p.keepalive), p.keepAlive)
	}
	return p
}

func (p *Phone) keepAlive() {
	if p.on {
		for _, l := range p.lines {
			l.keepAlive()
		}
	}
	p.World.Loop.After(p.keepalive, p.keepAlive)
}

// Boot switches the phone on. Like a real one, it remembers no Call-ID from before.
func (p *Phone) Boot() {
	p.on = true
	p.World.Log(trace.Event{PowerOn: &trace.Power{Phone: p.Party.Phone}})
	for i, l := range p.lines {
		registration := p.NewRegistration(i, p.interval)
		p.registrations = append(p.registrations, registration)
		l.open(registration)
	}
}

// PowerOff stops a phone that has booted, without a word.
func (p *Phone) PowerOff() {
	p.on = false
	p.World.Log(trace.Event{PowerOff: &trace.Power{Phone: p.Party.Phone}})
	for i, l := range p.lines {
		p.registrations[i].Stop()
		l.close()
	}
	p.registrations = nil
}

// RegisteredUntil is when the phone's last granted registration expires; zero if it has had none since it booted.
func (p *Phone) RegisteredUntil() time.Time {
	var until time.Time
	for _, registration := range p.registrations {
		if registration.Until.After(until) {
			until = registration.Until
		}
	}
	return until
}

var ping = []byte("\r\n\r\n") // RFC 5626 §4.4.1.

// datagrams is a UDP phone's only flow.
type datagrams struct {
	phone  *Phone
	port   *link.Port
	sentBy netip.AddrPort
}

func newDatagrams(p *Phone) *datagrams {
	ports := p.site.Ports
	d := &datagrams{phone: p, port: ports[0], sentBy: cmp.Or(p.site.Hidden, ports[0].Local())}
	for _, port := range ports {
		port.Receive = func(data []byte, from netip.AddrPort) {
			if p.on && d.port == port {
				p.Receive(data, from, d)
			}
		}
	}
	p.Rebind = d.rebind
	return d
}

// rebind moves to the NAT's next port, and registers from there as a phone does that has noticed.
func (d *datagrams) rebind() {
	p, ports := d.phone, d.phone.site.Ports
	d.port = ports[(slices.Index(ports, d.port)+1)%len(ports)]
	if p.on {
		p.registrations[0].Register(trace.Rebind)
	}
}

func (d *datagrams) Send(data []byte, to netip.AddrPort) {
	if d.phone.on {
		d.port.Send(data, to)
	}
}

func (d *datagrams) Transport() scenario.Transport      { return scenario.UDP }
func (d *datagrams) SentBy() netip.AddrPort             { return d.sentBy }
func (d *datagrams) Server() netip.AddrPort             { return d.phone.site.Servers[0] }
func (d *datagrams) Up() bool                           { return true }
func (d *datagrams) open(registration *ua.Registration) { registration.Register(trace.Boot) }
func (d *datagrams) close()                             { d.phone.FlowFailed(d) }
func (d *datagrams) keepAlive()                         { d.Send(ping, d.Server()) }
