package interop

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

const faxPort = "4100"

func (c *client) fax(port string, args ...string) {
	c.render("fax.xml", "fax.xml", map[string]any{"Port": port, "Offers": []string{"", port}})
	c.run("sipp", append([]string{
		"-sf", "fax.xml", "-i", c.IP.String(), "-mi", c.IP.String(), "-p", "5060", "-rtp_echo", "-aa", "-nostdin",
		"-trace_logs", "-log_file", "/dev/stderr", "-trace_msg", "-message_file", "messages",
	}, args...)...)
}

// faxTarget returns where the cluster last told SIPp to send its fax. It goes by the version, since a copy of an old 200 may come last.
func (c *client) faxTarget() (target netip.AddrPort) {
	messages, _ := os.ReadFile(c.path("messages"))
	newest := 0
	for _, found := range regexp.MustCompile(`o=- \d+ (\d+) .*\s+s=-\s+c=IN IP4 (\S+)\s+t=0 0\s+m=image (\d+)`).FindAllStringSubmatch(string(messages), -1) {
		if version, _ := strconv.Atoi(found[1]); version > newest {
			newest, target = version, netip.MustParseAddrPort(found[2]+":"+found[3])
		}
	}
	return target
}

// SIPp signals for both machines. The test sends the caller's UDPTL, and the callee echoes it.
func TestFaxGoesOnThroughATakeover(t *testing.T) {
	t.Parallel()
	for _, mode := range []config.AddressMode{config.ModeARP, config.ModeFixed} {
		t.Run(string(mode), func(t *testing.T) {
			if !isolated(t, "sipp") {
				return
			}
			s := newSite(t, mode)
			callee, caller := s.newClient("callee"), s.newClient("caller")
			callee.fax("")
			s.addPhone(directory.Phone{Extension: "100"})
			callee.asCarrier(0, theirNumber)
			s.apply(directory.File{Trunks: []directory.Trunk{{Name: "caller", Host: sip.HostOf(caller.IP)}}})
			var socket *net.UDPConn
			nettest.Must(t, s.net.Within(caller.host, func() (err error) {
				socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(caller.IP.String()+":"+faxPort)))
				return err
			}))
			defer socket.Close()
			caller.fax(faxPort, "-m", "1", "-s", ourNumber, sip.HostOf(caller.addressOf(1)))
			callee.expect("fax was offered")
			passes := func(round byte) {
				// By their sequence numbers they look like nothing, RTP and RTCP.
				for _, sent := range [][]byte{{0, round, 1, 0, 0, 0}, append([]byte{0x80, round}, "a row of the page"...), append([]byte{0x80, 200 + round}, "the next row"...)} {
					eventually(t, "the packet comes back", func() bool {
						_, _ = socket.WriteToUDPAddrPort(sent, caller.faxTarget())
						nettest.Must(t, socket.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
						for got := make([]byte, 100); ; {
							if n, err := socket.Read(got); err != nil || bytes.Equal(got[:n], sent) {
								return err == nil
							}
						}
					})
				}
			}
			eventually(t, "the caller's offer is accepted", func() bool { return caller.faxTarget().IsValid() })
			passes(0)
			s.takeOver(kill)
			passes(1)
		})
	}
}
