package relay

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/webrtc"
)

// rehearse returns a browser's check and two flights. They can be made ahead, since the anchor's side follows from the secret.
func rehearse(b *testing.B, secret webrtc.Secret) (datagrams [3][]byte) {
	var flights webrtc.Flights
	client := webrtc.NewClient()
	datagrams[0] = iceCheck(secret)
	must(client.Run(b.Context(), browserSecret, func(datagram []byte) {
		if hello := flights.Take(datagram); hello {
			datagrams[1] = datagram
			client.Take(must(webrtc.NewServer(secret, flights.Hello())).Greeting)
		} else {
			datagrams[2] = datagram
			client.Take(must(must(webrtc.NewServer(secret, flights.Hello())).Finish(&flights)).LastFlight)
		}
	}))
	return datagrams
}

// connectBrowser repeats each datagram until its answer comes, and returns the number of repeats.
func connectBrowser(conn *net.UDPConn, datagrams [3][]byte) (repeats int64) {
	buffer := make([]byte, 1500)
	for i, answer := range [...]byte{1, 22, 20} { // Their first bytes.
		for buffer[0], repeats = 0, repeats-1; buffer[0] != answer; repeats++ {
			must(conn.Write(datagrams[i]))
			for err := conn.SetReadDeadline(time.Now().Add(time.Second)); err == nil && buffer[0] != answer; {
				_, err = conn.Read(buffer)
			}
		}
	}
	return repeats
}

// BenchmarkCrowdOfBrowsers times the ICE and DTLS of 5,000 browsers that begin at once at one relay. Saves take no time.
func BenchmarkCrowdOfBrowsers(b *testing.B) {
	const browsers = 5000
	ip, node, home := netip.MustParseAddr("127.99.0.11"), netip.MustParseAddrPort("127.99.0.1:7000"), net.IPv4(127, 99, 0, 101)
	var repeats atomic.Int64
	for b.Loop() {
		b.StopTimer()
		var r *Relay
		var specs sync.Map
		r = must(Start(b.Context(), Config{
			Incarnation: 1, Endpoint: ident.Endpoint{AddrPort: node}, Secret: keys.NewSecret(), Gate: &testGate{}, SIP: usualSIP,
			OnReport: func(report media.Report) {
				if stored, _ := specs.Load(report.Anchor); report.Handshake != nil {
					spec, h := stored.(media.Spec), report.Handshake
					spec.WebRTC.Hello, spec.WebRTC.LastFlight, spec.SRTP = h.Hello, h.LastFlight, h.SRTP
					must(0, r.Install(spec))
				}
			},
		}))
		r.SetView(&cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}}, Addresses: map[netip.Addr]cluster.Address{ip: {IP: ip, Holder: 1, Epoch: 1}}})
		check(b, r.Hold(ip))
		var crowd sync.WaitGroup
		start := make(chan struct{})
		for i := range browsers {
			spec := media.Spec{Anchor: must(r.Allocate(ip, "call")), Epoch: 1, Owner: 1, WebRTC: media.WebRTC{Secret: webrtc.Secret(fmt.Sprint(i)), Fingerprint: browserSecret.Fingerprint()}}
			specs.Store(spec.Anchor, spec)
			check(b, r.Install(spec))
			datagrams, conn := rehearse(b, spec.WebRTC.Secret), must(net.DialUDP("udp4", &net.UDPAddr{IP: home}, net.UDPAddrFromAddrPort(spec.Anchor)))
			crowd.Go(func() {
				defer conn.Close()
				<-start
				repeats.Add(connectBrowser(conn, datagrams))
			})
		}
		b.StartTimer()
		close(start)
		crowd.Wait()
		b.StopTimer()
		r.Close()
		b.StartTimer()
	}
	b.ReportMetric(float64(repeats.Load())/float64(b.N), "repeats")
}
