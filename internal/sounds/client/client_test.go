package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sounds"
	"stayline/internal/store/probe"
)

func TestDownloadsThatWaitForS3HoldUpNoMessage(t *testing.T) {
	ip := nettest.Loopback24(t).Addr().Next()
	member := cluster.Member{Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}}
	config, err := keys.NewSecret().TLS("test", ip)
	nettest.Must(t, err)
	listener, err := tls.Listen("tcp", member.Endpoint.For(ident.MemberProbe).String(), config)
	nettest.Must(t, err)
	mux, waits := http.NewServeMux(), make(chan struct{}, connections)
	AskAppend.Serve(mux, func(context.Context, Appending) (Done, error) { return Done{}, nil })
	AskGet.Serve(mux, func(ctx context.Context, asked Getting) (Got, error) {
		if !asked.Near {
			waits <- struct{}{}
			<-ctx.Done()
		}
		return Got{Moved: true}, nil
	})
	server := &http.Server{Handler: mux}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	c := New(t.Context(), Config{
		Probe: probe.NewClient(&net.Dialer{}, config.Clone()), Members: func() []cluster.Member { return []cluster.Member{member} },
		Alive: func(cluster.Member) bool { return true },
	})
	for range connections {
		go func() {
			for t.Context().Err() == nil {
				_, _ = c.Load(t.Context(), sounds.File{Samples: int(sounds.MaxSamples)})
			}
		}()
		<-waits
	}
	nettest.Must(t, c.Put(t.Context(), media.Chunk{File: "0123456789abcdef01234567-0", Audio: []byte{1}}))
}

func TestNoEndMarkIsStoredBelowLevelThree(t *testing.T) {
	for _, reached := range []level.Level{level.Two, level.Three} {
		asked := false
		c := &Client{Config: Config{Level: func() level.Level { return reached }, Members: func() []cluster.Member { asked = true; return nil }}}
		if _ = c.Put(t.Context(), media.Chunk{File: "0123456789abcdef01234567-0"}); asked != (reached == level.Three) {
			t.Errorf("at level %d, it is offered: %t", reached, asked)
		}
	}
}
