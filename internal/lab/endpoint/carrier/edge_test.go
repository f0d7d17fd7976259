package carrier

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// answerer is a user who does nothing after answering.
type answerer struct{}

func (answerer) Changed()       {}
func (answerer) Ended()         {}
func (answerer) Notified(int)   {}
func (answerer) Prompted() bool { return false }

// startShares plays two trunks in two shares, and returns their hosts. The second is a single-registration one.
// A call to the number N is answered by share N.
func startShares(t *testing.T) []netip.AddrPort {
	t.Helper()
	ip := nettest.Loopback24(t).Addr().Next()
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(ip, port) }
	hosts := []netip.AddrPort{at(5100), at(5101)}
	for share := range 2 {
		events := loop.New()
		network, err := link.NewNetwork(events, 0, false)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(network.Close)
		carriers, err := Start(Config{
			World:   &ua.World{Loop: events, Audio: audio.Offline(), Log: func(trace.Event) {}, Share: share},
			Network: network, Scenario: &scenario.Scenario{TrunkReinvitesPerSecond: 1},
			Trunks: []scenario.Trunk{{Name: "a"}, {Index: 1, Name: "b", Registers: true}},
			Hosts:  hosts, Pinned: hosts, Tunnels: []netip.AddrPort{at(6000), at(6001)},
			ShareOf: func(number string) (int, bool) {
				share, err := strconv.Atoi(number)
				return share, err == nil
			},
			Habits:    func(scenario.Trunk) audio.Habits { return audio.Habits{} },
			AudioHost: func() *audio.Host { return audio.NewHost(ip) },
		})
		if err != nil {
			t.Fatal(err)
		}
		carriers[0].Incoming = func(leg *ua.Leg) {
			leg.Accept(ua.Use{User: answerer{}}, false)
			leg.Answer()
		}
		if err := network.Start(); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(context.Background())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			events.Run(ctx)
		}()
		t.Cleanup(func() {
			stop()
			<-stopped
		})
	}
	return hosts
}

// invite returns the final response, which must come from the address that was called.
func invite(t *testing.T, host netip.AddrPort, number, toTag string, sequence int) *ua.Message {
	t.Helper()
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(host))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	to := "<sip:" + number + "@carrier>"
	if toTag != "" {
		to += ";tag=" + toTag
	}
	fmt.Fprintf(conn, "INVITE sip:%s@carrier SIP/2.0\r\nVia: SIP/2.0/UDP 127.0.0.1;branch=z9hG4bK%d\r\nFrom: <sip:a@server>;tag=1\r\n"+
		"To: %s\r\nCall-ID: c\r\nCSeq: %[2]d INVITE\r\nContent-Length: 0\r\n\r\n", number, sequence, to)
	_ = conn.SetReadDeadline(time.Now().Add(20 * time.Second))
	for data := make([]byte, 4096); ; {
		n, err := conn.Read(data)
		if err != nil {
			t.Fatal(err)
		}
		m, err := ua.Parse(data[:n], host, nil)
		if err != nil {
			t.Fatal(err)
		}
		if m.Status >= 200 {
			return m
		}
	}
}

func TestEdgeReachesAnotherShare(t *testing.T) {
	host := startShares(t)[0]
	answer := invite(t, host, "1", "", 1)
	if answer.Status != 200 || answer.ToTag[:2] != "01" {
		t.Fatalf("got %d with tag %s, want 200 from share 1", answer.Status, answer.ToTag)
	}
	// The dialog knows that it has had no ACK, so a re-INVITE that finds it gets 500.
	statuses := map[int]int{}
	for sequence := range 20 {
		statuses[invite(t, host, "0", answer.ToTag, 2+sequence).Status]++
	}
	if statuses[500] == 0 || statuses[503] == 0 || len(statuses) != 2 {
		t.Errorf("got %v, want 500 within the trunk's rate and 503 beyond it", statuses)
	}
}

func TestCallFromUnregisteredAddress(t *testing.T) {
	if status := invite(t, startShares(t)[1], "0", "", 1).Status; status != 403 {
		t.Errorf("got %d, want 403", status)
	}
}
