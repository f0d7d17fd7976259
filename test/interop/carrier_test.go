package interop

import (
	"net/netip"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

const (
	ourNumber   = "+12025550100"
	theirNumber = "+12025550199"
)

// carrier is SIPp.
type carrier struct{ *client }

// newCarrier provisions a trunk that is pinned to a server, and a number that rings the extension.
func (s *site) newCarrier(server network.Host, extension string) carrier {
	return s.newClient("carrier").asCarrier(server, extension)
}

// addressOf returns the server's service address in the client's family.
func (c *client) addressOf(server network.Host) netip.Addr {
	if c.IP.Is6() {
		return network.IPv6(server.ServiceAddress(0))
	}
	return server.ServiceAddress(0)
}

func (c *client) asCarrier(server network.Host, extension string) carrier {
	c.site.apply(directory.File{
		Tenants: []directory.Tenant{{Name: "acme", Numbers: []directory.Number{{Number: ourNumber, Destination: directory.Destination(extension)}}}},
		Trunks:  []directory.Trunk{{Name: "sipp", Host: sip.HostOf(c.IP), Address: c.addressOf(server).String()}},
		Routes:  []directory.Route{{Prefix: "+1", Trunks: []string{"sipp"}}},
	})
	return carrier{c}
}

// sipp plays a carrier that echoes audio. It calls our number at the server, or answers if there is none.
func (c carrier) sipp(server ...network.Host) {
	c.render("carrier.xml", "carrier.xml", map[string]any{"Calls": len(server) > 0, "From": theirNumber, "Identity": c.identity})
	args := []string{
		"-sf", "carrier.xml", "-i", c.IP.String(), "-mi", c.IP.String(), "-p", "5060", "-rtp_echo", "-aa", "-nostdin",
		"-trace_logs", "-log_file", "/dev/stderr", "-trace_msg", "-message_file", "messages",
	}
	if len(server) > 0 {
		args = append(args, "-m", "1", "-s", ourNumber, sip.HostOf(c.addressOf(server[0])))
	}
	c.run("sipp", args...)
}

func (carrier) number() string { return theirNumber }

func (c carrier) rings() func() {
	c.t.Helper()
	c.expect("carrier got an INVITE")
	return func() {}
}

func (c carrier) talksWith(p *phone) {
	c.t.Helper()
	p.listen()(p.tone, "its echo")
}

func (c carrier) isHungUpOn() {
	c.t.Helper()
	c.expect("carrier got a BYE")
}

// hearsMusic only counts a second of packets, since SIPp keeps no recording.
func (c carrier) hearsMusic() {
	c.t.Helper()
	arrived := func() (packets uint64) {
		nettest.Must(c.t, c.site.net.Within(c.host, func() error {
			link, err := netlink.LinkByName(network.Interface)
			if err == nil {
				packets = link.Attrs().Statistics.RxPackets
			}
			return err
		}))
		return packets
	}
	before := arrived()
	eventually(c.t, "the carrier gets music", func() bool { return arrived() >= before+secondBytes/frameBytes })
}
