package archive_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/records/archive"
	"stayline/internal/store/probe"
	"stayline/internal/store/storetest"
)

func keepFor(retention time.Duration) func(context.Context) time.Duration {
	return func(context.Context) time.Duration { return retention }
}

func TestAMemberDeletesNoRecordThatAnotherKeeps(t *testing.T) {
	const forEver, down = 0, -1
	for _, c := range []struct {
		others [2]time.Duration
		want   time.Duration
	}{
		{[2]time.Duration{4, 4}, 4}, {[2]time.Duration{400, 1}, 400}, {[2]time.Duration{down, 400}, 400},
		{[2]time.Duration{400, forEver}, forEver}, {[2]time.Duration{down, down}, forEver},
	} {
		var members []cluster.Member
		secret, ip := keys.NewSecret(), nettest.Loopback24(t).Addr()
		own := &archive.Keeping{Own: 4, Members: func() []cluster.Member { return members }, Log: slog.New(slog.DiscardHandler)}
		for _, keeping := range []*archive.Keeping{own, {Own: c.others[0]}, {Own: c.others[1]}} {
			ip = ip.Next()
			member := cluster.Member{Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}}
			if members = append(members, member); keeping.Own == down {
				continue
			}
			config, err := secret.TLS("node", ip)
			nettest.Must(t, err)
			keeping.Probe = probe.NewClient(&net.Dialer{}, config.Clone())
			listener, err := tls.Listen("tcp", member.Endpoint.For(ident.MemberProbe).String(), config)
			nettest.Must(t, err)
			mux := http.NewServeMux()
			keeping.Serve(mux)
			server := &http.Server{Handler: mux}
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(func() { keeping.Probe.Close(); _ = server.Close() })
		}
		storetest.Eventually(t, "the members have answered", func() bool {
			began := time.Now()
			got := own.Retention(t.Context())
			inTime := time.Since(began) < time.Second // A member that is slower counts as down.
			if inTime && got != c.want {
				t.Errorf("beside %d, the retention is %d", c.others, got)
			}
			return inTime
		})
	}
}
