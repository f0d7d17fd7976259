package transport

import (
	"bytes"
	"encoding/hex"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/sip"
)

// overIPv6 is the variable that puts every path on IPv6.
const overIPv6 = "STAYLINE_TEST_IPV6"

func pathEnds() (near, far netip.Addr) {
	if os.Getenv(overIPv6) != "" {
		return netip.MustParseAddr("fd11::1"), netip.MustParseAddr("fd11::2") // Where IPv4 has its protocol, these have UDP's number.
	}
	return netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
}

func TestConnectionsOverIPv6(t *testing.T) {
	t.Parallel()
	tests := []string{
		"TestWebSocketsGoOnAfterACrashAtEveryStep", "TestAConnectionToACarrierIsAdopted", "TestACarrierIsToldOfAConnectionThatIsNotAdopted",
		"TestWithoutMarksConnectionsAreReset", "TestAWriteAcknowledgesNothingThatNoMarkHas", "TestAKilledHoldersKernelResetsNothing",
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^("+strings.Join(tests, "|")+")$")
	command.Env = append(os.Environ(), overIPv6+"=1")
	if output, err := command.CombinedOutput(); err != nil || bytes.Count(output, []byte("\n--- ")) != len(tests) {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestALargeMessagesSecondCopyFitsEveryIPv6Path(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.NFT(t, `table netdev tunnel { chain out { type filter hook egress device lo priority 0; ip6 length > 1240 drop; }; }`)
	r := newRig(t, netip.IPv6Loopback(), Config{})
	conn, err := net.Dial("udp", netip.AddrPortFrom(r.ip, sipPort).String())
	nettest.Must(t, err)
	c := newClient(t, conn)
	large := r.greet(c)
	large.Data = bytes.Replace(large.Data, []byte(" OK"), bytes.Repeat([]byte(" OK"), 400), 1)
	r.Send(large)
	r.Send(large)
	r.Send(sip.Packet{Flow: large.Flow, Data: bytes.Replace(r.greet(c).Data, []byte("200"), []byte("404"), 1)})
	c.wantStatus(200)
	c.wantStatus(404)
}

// The values are those of RFC 5769 §2.3.
func TestASTUNKeepAliveOverIPv6(t *testing.T) {
	request, _ := hex.DecodeString("000100002112a442b7e7a701bc34d686fa87dfae")
	answer, _ := answerKeepAlive(request, netip.MustParseAddrPort("[2001:db8:1234:5678:11:2233:4455:6677]:32853"))
	if got := hex.EncodeToString(answer); got != "010100182112a442b7e7a701bc34d686fa87dfae002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9" {
		t.Error(got)
	}
}
