package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/store/etcd"
	replicaclient "stayline/internal/store/replica/client"
)

// The size of Harborline, which -scale multiplies.
const (
	tenants = 400
	phones  = 60_000
	numbers = 6000
	calls   = 8000
	trunks  = 40
)

// phone gives tenant t0 a fifth of the phones.
func phone(i int) (tenant, extension string) {
	if i%5 == 0 {
		return "t0", fmt.Sprint(1000 + i/5)
	}
	others := tenants**scale - 1
	rank := i - i/5 - 1
	return fmt.Sprint("t", 1+rank%others), fmt.Sprint(1000 + rank/others)
}

func writeInputs() error {
	var first, second, public, carriers strings.Builder
	for password, sheet := range map[string]*strings.Builder{"first": &first, "second": &second} {
		sheet.WriteString("tenant,domain,extension,password\n")
		for i := range phones * *scale {
			tenant, extension := phone(i)
			fmt.Fprintf(sheet, "%s,%[1]s.example,%s,%s-%d\n", tenant, extension, password, i)
		}
	}
	public.WriteString("tenant,number,destination\n")
	for i := range numbers * *scale {
		tenant, extension := phone(i)
		fmt.Fprintf(&public, "%s,+1202%07d,%s\n", tenant, i, extension)
	}
	carriers.WriteString("trunks:\n")
	for i := range trunks * *scale {
		fmt.Fprintf(&carriers, "  - {name: c%d, host: 127.9.%d.%d}\n", i, i/200, 1+i%200)
	}
	for name, text := range map[string]string{
		"phones.csv": first.String(), "passwords.csv": second.String(), "numbers.csv": public.String(), "trunks.yaml": carriers.String(),
		"one.yaml": "tenants: [{name: t0, phones: [{extension: 1000, name: Ann}]}]",
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			return err
		}
	}
	return writeBackup("records.backup")
}

func callID(i int) ident.CallID {
	return ident.CallID(fmt.Sprintf("%016x%08x", rand.NewPCG(1, uint64(i)).Uint64(), i))
}

// seed writes what listings read: registrations and calls' ownership records. No phone is behind them,
// and no server owns these calls.
func seed(ctx context.Context, c *localcluster.Cluster, servers []api.Node) error {
	secret, err := keys.Load(c.Nodes[0].SecretFile)
	if err != nil {
		return err
	}
	config := etcd.Config{Name: "bench", Endpoint: c.Nodes[0].Endpoint, Secret: secret, DataDir: ".", Log: slog.New(slog.DiscardHandler)}
	for _, member := range c.Nodes[0].Members {
		config.Members = append(config.Members, cluster.Member(member))
	}
	client, err := etcd.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()
	log := replicaclient.Dial(ctx, client)
	defer log.Close()
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(256)
	for i := range phones * *scale {
		writers.Go(func() error {
			_, err := ledger.Do(ctx, log, bind(i, servers))
			return err
		})
	}
	for i := range calls * *scale {
		writers.Go(func() error {
			_, err := ledger.Do(ctx, log, admit(i))
			return err
		})
	}
	return writers.Wait()
}

func bind(i int, servers []api.Node) *ledger.Bind {
	tenant, extension := phone(i)
	flow := sip.Flow{Local: netip.AddrPortFrom(servers[i%len(servers)].Addresses[0], 5060), Remote: netip.MustParseAddrPort("127.9.9.9:5060")}
	uri := "sip:" + extension + "@127.9.9.9:5060"
	return &ledger.Bind{Phone: registrar.Stored(registrar.Binding{
		Tenant: tenant, Extension: extension, ID: "1", URI: uri, Device: uri, Flow: flow, Interval: time.Hour, CallID: string(callID(i)), UserAgent: "bench",
	})}
}

func admit(i int) *ledger.Save {
	tenant, extension := phone(i)
	return &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(cluster.Owned{ID: callID(i), Summary: cluster.CallSummary{
		Tenant: tenant, From: extension, To: "+12025550100", SIPCallID: fmt.Sprint(callID(i), "@phone.example"), StartedAt: time.Now(), Answered: true, Ends: make([]cluster.End, 2),
	}})}}}
}
