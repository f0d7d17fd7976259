package interop

import (
	"stayline/internal/directory"
	"stayline/internal/lab/network"
)

const (
	ourNumber   = "+12025550100"
	theirNumber = "+12025550199"
)

// newCarrier provisions a trunk that is pinned to a server, and a number that rings the extension.
func (s *site) newCarrier(server network.Host, extension string) *client {
	c := s.newClient("carrier")
	s.apply(directory.File{
		Tenants: []directory.Tenant{{Name: "acme", Numbers: []directory.Number{{Number: ourNumber, Destination: directory.Destination(extension)}}}},
		Trunks:  []directory.Trunk{{Name: "sipp", Host: c.IP.String(), Address: server.ServiceAddress(0).String()}},
		Routes:  []directory.Route{{Prefix: "+1", Trunks: []string{"sipp"}}},
	})
	return c
}

// sipp plays a carrier that echoes audio. It calls our number at the server, or answers if there is none.
func (c *client) sipp(server ...network.Host) {
	c.render("carrier.xml", "carrier.xml", map[string]any{"Calls": len(server) > 0, "From": theirNumber})
	args := []string{
		"-sf", "carrier.xml", "-i", c.IP.String(), "-mi", c.IP.String(), "-p", "5060", "-rtp_echo", "-aa", "-nostdin",
		"-trace_logs", "-log_file", "/dev/stderr", "-trace_msg", "-message_file", "messages",
	}
	if len(server) > 0 {
		args = append(args, "-m", "1", "-s", ourNumber, server[0].ServiceAddress(0).String())
	}
	c.run("sipp", args...)
}
