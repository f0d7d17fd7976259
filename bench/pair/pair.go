// Package pair runs the rival: two servers, each with Kamailio, rtpengine, Redis and keepalived.
// It also runs the first two alone, tuned for calls a second.
package pair

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"

	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

//go:embed peer
var templates embed.FS

// Profile is keepalived's settings. Its name also selects the lines of the templates that begin "#name ".
type Profile struct {
	name, advert string
	priorities   [2]string
}

// Profiles has each Profile by its name.
var Profiles = map[string]Profile{
	"default": {"default", "1", [2]string{"150", "100"}},
	"tuned":   {"tuned", "0.1", [2]string{"254", "253"}},
}

const active, standby network.Host = 0, 1

// Floating is the address that phones use.
var Floating = active.ServiceAddress(0)

// Pair is two servers, each with the four programs in its own namespace.
type Pair struct {
	servers
	mend func() error // Undoes a cut that lasts to the end of the run.
}

// Start returns a pair to stop even if it fails.
func Start(lan *network.Network, settings Profile, population *scenario.Population) (p *Pair, err error) {
	p = &Pair{}
	if p.servers, err = newServers(lan, 2); err != nil {
		return p, err
	}
	steps := []func(network.Host) error{
		func(h network.Host) error { return p.boot(h, settings, population) },
		func(h network.Host) error {
			return errors.Join(p.start(h, "redis-server", "redis.conf"), p.awaitPort(h, h.IP().String()+":6379"))
		},
		func(h network.Host) error {
			return errors.Join(p.start(h, "rtpengine", "--config-file=rtpengine.conf"), p.awaitPort(h, "127.0.0.1:2224"))
		},
		func(h network.Host) error {
			return p.startKamailio(h, "-m", "512", "-M", "16")
		},
		func(h network.Host) error {
			err := p.start(h, "keepalived", "-n", "-l", "-G", "-P", "-f", p.path(h, "keepalived.conf"), "-p", p.path(h, "keepalived.pid"), "-r", p.path(h, "vrrp.pid"))
			if err != nil || h != active {
				return err
			}
			return p.await(h, "the floating address", holdsFloating)
		},
	}
	for _, step := range steps {
		for _, h := range []network.Host{active, standby} {
			if err := step(h); err != nil {
				return p, err
			}
		}
	}
	return p, nil
}

func (p *Pair) boot(h network.Host, settings Profile, population *scenario.Population) error {
	if err := p.lan.Boot(h, nil); err != nil {
		return err
	}
	subscribers := []string{"id(int,auto) username(string) domain(string) password(string)"}
	for i, phone := range population.Phones {
		subscribers = append(subscribers, fmt.Sprintf("%d:%s:%s:%s", i+1, phone.Extension, population.Tenants[phone.Tenant].Domain, phone.Password))
	}
	errs := []error{
		p.lan.Within(h, func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_nonlocal_bind", []byte("1"), 0) }),
		os.MkdirAll(p.path(h, "db"), 0o700),
		os.WriteFile(p.path(h, "db", "version"), []byte("table_name(string) table_version(int)\nsubscriber:7\n"), 0o600),
		os.WriteFile(p.path(h, "db", "subscriber"), []byte(strings.Join(subscribers, "\n")+"\n"), 0o600),
	}
	fill := strings.NewReplacer(
		"@VIP@", Floating.String(), "@SELF@", h.IP().String(), "@PEER@", (1 - h).IP().String(), "@DIR@", p.path(h),
		"@SELF_DB@", fmt.Sprint(1+h), "@PEER_DB@", fmt.Sprint(2-h), "@SECRET@", filepath.Base(p.dir),
		"@ADVERT@", settings.advert, "@PRIORITY@", settings.priorities[h], "#"+settings.name+" ", "")
	names, err := fs.Glob(templates, "peer/*")
	for _, name := range names {
		text, err := templates.ReadFile(name)
		errs = append(errs, err, os.WriteFile(p.path(h, filepath.Base(name)), []byte(fill.Replace(string(text))), 0o600))
	}
	return errors.Join(append(errs, err, os.Chmod(p.path(h, "rtpengine-cli"), 0o700))...)
}

func holdsFloating() error {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err == nil && !slices.ContainsFunc(addresses, func(a netlink.Addr) bool { return a.IP.Equal(Floating.AsSlice()) }) {
		return errors.New("it is not on the interface")
	}
	return err
}

// Stop ends the programs, and removes their files unless told to keep them.
func (p *Pair) Stop(keep bool) {
	if p.servers.Stop(keep); p.mend != nil {
		if err := p.mend(); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
}
