package lease

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

const patience = 30 * time.Second

func randomEndpoint(t *testing.T) ident.Endpoint {
	ip := nettest.Loopback24(t).Addr().Next()
	return ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7000)}
}

func TestTakeoverOverSockets(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	client, secret := memory.New(), keys.NewSecret()
	do := func(txn store.Txn) store.Result {
		result, err := client.Do(ctx, txn)
		nettest.Must(t, err)
		return result
	}
	current := func() *cluster.View {
		read := do(store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
		view, err := new(cluster.View).With(read.Rev, read.Pages[0].Entries)
		nettest.Must(t, err)
		return view
	}

	members := cluster.Members{Version: 1}
	for i := range 3 {
		members.List = append(members.List, cluster.Member{Name: ident.NodeName(fmt.Sprint("m", i)), Endpoint: randomEndpoint(t)})
	}
	do(store.Txn{Then: []store.Op{{Key: cluster.MembersKey, Value: codec.Encode(members)}}})
	for _, member := range members.List {
		running.Go(func() {
			config := GrantorConfig{Name: member.Name, Endpoint: member.Endpoint, Secret: secret, Store: client, Log: slog.Default()}
			if err := RunGrantor(ctx, config); err != nil {
				t.Error(err)
			}
		})
		for len(do(store.Txn{Reads: []store.Query{{Key: cluster.InstalledKey(member.Name)}}}).Pages[0].Entries) == 0 {
			nettest.Must(t, ctx.Err())
			time.Sleep(time.Millisecond)
		}
	}

	verdicts := make(chan Verdict, 1000)
	expect := func(want about) {
		for {
			select {
			case got := <-verdicts:
				if (about{got.Kind, got.Incarnation}) == want {
					return
				}
			case <-ctx.Done():
				t.Fatalf("no verdict %v", want)
			}
		}
	}
	start := func(ctx context.Context, name ident.NodeName, extend func(clock.Boot)) *Holder {
		server, join := current().Join(cluster.Server{Name: name})
		do(join)
		holder, err := StartHolder(ctx, HolderConfig{
			Incarnation: server.Incarnation, Endpoint: randomEndpoint(t), Secret: secret, Lease: time.Second,
			Extend: extend, OnVerdict: func(v Verdict) { verdicts <- v }, Log: slog.Default(),
		})
		nettest.Must(t, err)
		running.Go(holder.Wait)
		holder.SetView(current())
		expect(about{Granted, server.Incarnation})
		return holder
	}
	var deadline clock.Boot
	victimCtx, kill := context.WithCancel(ctx)
	victim := start(victimCtx, "victim", func(until clock.Boot) { deadline = until })
	var heirUntil atomic.Int64
	heir := start(ctx, "heir", func(until clock.Boot) { heirUntil.Store(int64(until)) })
	kill()
	victim.Wait()
	expect(about{Reported, 1})
	do(cluster.Fence(current().Servers[1]))
	heir.SetView(current())
	expect(about{Quiet, 1})
	if now := clock.BootNow(); now < deadline {
		t.Fatalf("quiet %v before the victim's deadline", deadline.Sub(now))
	}

	// A slow gate lengthens the lease as slow renewals do.
	for heir.GateTook(time.Second); clock.Boot(heirUntil.Load()).Sub(clock.BootNow()) < 2*time.Second; time.Sleep(time.Millisecond) {
		nettest.Must(t, ctx.Err())
	}
}

func TestSocketTakesOnlyAuthenticMessages(t *testing.T) {
	secret, address := keys.NewSecret(), randomEndpoint(t).AddrPort
	receiver, err := listen[Renewal, Status](address, secret)
	nettest.Must(t, err)
	defer receiver.close()
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	nettest.Must(t, err)
	defer conn.Close()
	body := func(inc ident.Incarnation) []byte { return codec.Encode(Renewal{Incarnation: inc}) }
	for _, packet := range [][]byte{
		{},
		body(1),
		append(body(2), sum(macFor[Renewal](keys.NewSecret()), body(2))...),
		append(body(3), sum(macFor[Status](secret), body(3))...),
		append(body(4), sum(macFor[Renewal](secret), body(5))...),
		sum(macFor[Renewal](secret), nil),
		append(body(6), sum(macFor[Renewal](secret), body(6))...),
	} {
		_, err := conn.Write(packet)
		nettest.Must(t, err)
	}
	var got []ident.Incarnation
	for limit := clock.BootNow().Add(patience); len(got) == 0 && clock.BootNow() < limit; {
		receiver.wait(limit)
		receiver.receive(func(_ netip.AddrPort, r Renewal) { got = append(got, r.Incarnation) })
	}
	if len(got) != 1 || got[0] != 6 {
		t.Fatalf("received %v, want only 6", got)
	}
}
