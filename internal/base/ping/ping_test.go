package ping

import (
	"net/netip"
	"os"
	"testing"
	"time"

	"stayline/internal/base/nettest"
)

func TestOnlyAReplyIsAnEcho(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	for host, setting := range map[string]string{"127.0.0.1": "ipv4/icmp_echo_ignore_all", "::1": "ipv6/icmp/echo_ignore_all"} {
		if from, err := Echo(netip.MustParseAddr(host), time.Minute); err != nil || from.String() != host {
			t.Errorf("%s answered %v: %v", host, from, err)
		}
		nettest.Must(t, os.WriteFile("/proc/sys/net/"+setting, []byte("1"), 0o600))
		if _, err := Echo(netip.MustParseAddr(host), 50*time.Millisecond); err == nil {
			t.Errorf("the request to %s was taken for its reply", host)
		}
	}
}
