package unsaved

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

func TestAMembersDiskKeepsAFileForAServerThatStartsWithoutIt(t *testing.T) {
	log, ip := slog.New(slog.DiscardHandler), nettest.Loopback24(t).Addr().Next()
	secure, err := keys.NewSecret().TLS("c", ip)
	nettest.Must(t, err)
	member := cluster.Member{Name: "c", Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}}
	listener, err := tls.Listen("tcp", member.Endpoint.For(ident.MemberProbe).String(), secure)
	nettest.Must(t, err)
	dir, mux := t.TempDir(), http.NewServeMux()
	kept, lost, server := Open(dir, log), Open(t.TempDir(), log), &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	kept.Serve(mux)
	client := probe.NewClient(new(net.Dialer), secure)
	var running sync.WaitGroup
	t.Cleanup(func() {
		client.Close()
		_ = server.Close()
		running.Wait()
	})
	running.Go(func() { _ = server.Serve(listener) })
	running.Go(func() { kept.Write(t.Context()) })
	running.Go(func() {
		lost.Send(t.Context(), client, func() *cluster.View { return &cluster.View{Members: cluster.Members{List: []cluster.Member{member}}} })
	})
	for since := time.Now(); Open(dir, log).Get("a") == nil; time.Sleep(10 * time.Millisecond) {
		if lost.Spread("a", []byte("newer")); time.Since(since) > time.Minute {
			t.Fatal("the member's disk has no file")
		}
	}
	for age, want := range map[time.Duration]string{time.Hour: "newer", 0: "own"} {
		started := Open(t.TempDir(), log)
		started.files["a"] = dated{"a", []byte("own"), time.Now().Add(-age)}
		if started.Fetch(t.Context(), client, member); string(started.Get("a")) != want {
			t.Errorf("with a file that is %v old, the server has %q", age, started.Get("a"))
		}
	}
}
