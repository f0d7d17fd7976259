package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
	"stayline/internal/media"
	"stayline/internal/media/relay"
)

// Stayline's relay, with each of its engines.
var (
	Ring = stayline(config.EngineRing, OpenGate)
	// Sockets is a server without privileges, which has no kernel gate either.
	Sockets = stayline(config.EngineSockets, func() (*gate.Keeper, error) {
		runtime.LockOSThread() // For good: its capabilities are gone.
		var none [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
		return renewedGate(), err
	})
)

// Job is what one server's process is to carry.
type Job struct {
	Server, Servers, Sites int
	Ends                   []End
}

const serveVariable = "STAYLINE_BENCH_SERVE"

// Spawn runs the contender's Serve in a process for each server. It is a Contender's Start.
func (r *Run) Spawn() error {
	for server := range r.servers {
		job, err := json.Marshal(Job{server, len(r.servers), max(1, r.options.sites), r.Ends})
		if err != nil {
			return err
		}
		command := exec.Command("/proc/self/exe")
		command.Env, command.Stdin, command.Stderr = append(os.Environ(), serveVariable+"="+r.contender.Name), bytes.NewReader(job), os.Stderr
		ready, err := command.StdoutPipe()
		if err != nil {
			return err
		}
		if err := r.Launch(server, command); err != nil {
			return err
		}
		if _, err := ready.Read(make([]byte, 1)); err != nil {
			return fmt.Errorf("server %d did not start: %w", server, err)
		}
	}
	return nil
}

func serve(c Contender) error {
	var job Job
	if err := json.NewDecoder(os.Stdin).Decode(&job); err != nil {
		return err
	}
	if err := c.Serve(job); err != nil {
		return err
	}
	fmt.Println()
	select {} // Until it is killed.
}

// OpenGate returns a gate that the kernel enforces.
func OpenGate() (*gate.Keeper, error) {
	keeper := renewedGate()
	return keeper, keeper.Unavailable()
}

// renewedGate is moved on as often as a server's renewals would, for the life of the process.
func renewedGate() *gate.Keeper {
	keeper := gate.New(gate.Config{Interface: Interface, Log: slog.Default()})
	go func() {
		for ; ; time.Sleep(lease.Cautious / 10) {
			keeper.Extend(clock.BootNow().Add(lease.Cautious))
		}
	}()
	return keeper
}

func stayline(engine string, openGate func() (*gate.Keeper, error)) Contender {
	return Contender{Name: engine, Start: (*Run).Spawn, Serve: func(job Job) error {
		keeper, err := openGate()
		if err != nil {
			return err
		}
		view, self := viewOf(job.Servers, job.Sites), ident.Incarnation(1+job.Server)
		r, err := relay.Start(context.Background(), relay.Config{
			SIP:         config.SIP{Port: 5060, TLSPort: 5061},
			Incarnation: self, Endpoint: view.Servers[self].Endpoint, Gate: keeper, Media: config.Media{Engine: engine}, Interface: Interface,
		})
		if err != nil {
			return err
		}
		r.SetView(view)
		began := time.Now()
		for _, ip := range ServiceIPs(job.Server) {
			err = errors.Join(err, r.Hold(ip))
		}
		for i, e := range job.Ends {
			if err != nil || e.Server != job.Server {
				continue
			}
			spec := media.Spec{
				Anchor: e.Anchor, Call: ident.CallID(fmt.Sprint(i / 2)), Epoch: 1, Owner: self,
				Remote: e.At, SignalIP: e.At.Addr(), Peer: job.Ends[i^1].Anchor,
			}
			if e.SpeakKey != "" {
				spec.SRTP = media.SRTP{Suite: Suite, RemoteKey: e.SpeakKey, LocalKey: e.ListenKey}
			}
			job.seat(e, &spec)
			err = r.Install(spec)
		}
		if job.Servers == 1 {
			fmt.Fprintf(os.Stderr, "%s opened %d anchors in %.1f ms\n", engine, len(job.Ends), time.Since(began).Seconds()*1000)
		}
		return err
	}}
}

func viewOf(servers, sites int) *cluster.View {
	view := &cluster.View{Level: level.Highest, Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{}}
	for i := range servers {
		view.Last++
		view.Servers[view.Last] = cluster.Server{
			Incarnation: view.Last, Place: cluster.Place{Site: fmt.Sprint(i % sites)},
			Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ServerIP(i), 7000)},
		}
		for _, ip := range ServiceIPs(i) {
			view.Addresses[ip] = cluster.Address{IP: ip, Holder: view.Last, Epoch: 1}
		}
	}
	return view
}
