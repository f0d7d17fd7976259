package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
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
// so the last server, which is to be drained, gets none of these calls.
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
	for batch := range slices.Chunk(liveState(servers), 2000) {
		if _, err := client.Do(ctx, store.Txn{Then: batch}); err != nil {
			return err
		}
	}
	return nil
}

func liveState(servers []api.Node) (ops []store.Op) {
	for i := range phones * *scale {
		tenant, extension := phone(i)
		flow := sip.Flow{Local: netip.AddrPortFrom(servers[i%len(servers)].Addresses[0], 5060), Remote: netip.MustParseAddrPort("127.9.9.9:5060")}
		uri := "sip:" + extension + "@127.9.9.9:5060"
		binding := registrar.Binding{Tenant: tenant, Extension: extension, ID: "1", URI: uri, Device: uri, Flow: flow, Interval: time.Hour, CallID: string(callID(i)), UserAgent: "bench"}
		ops = append(ops,
			store.Op{Key: registrar.Prefix + tenant + "/" + extension, Value: codec.Encode([]registrar.Binding{binding})},
			store.Op{Key: fmt.Sprintf("bound/%s/%s/%s/1", flow.Local.Addr(), tenant, extension), Value: codec.Encode(binding)})
	}
	for i := range calls * *scale {
		tenant, extension := phone(i)
		owned := cluster.Owned{ID: callID(i), Owner: servers[i%(len(servers)-1)].Incarnation, Epoch: 1, Summary: cluster.CallSummary{
			Tenant: tenant, From: extension, To: "+12025550100", SIPCallID: fmt.Sprint(callID(i), "@phone.example"), StartedAt: time.Now(), Answered: true, Ends: make([]cluster.End, 2),
		}}
		ops = append(ops,
			store.Op{Key: owned.Key(), Value: codec.Encode(owned)},
			store.Op{Key: cluster.HeadKey(owned.ID), Value: codec.Encode(cluster.Head{Owner: owned.Owner, Epoch: 1})})
	}
	return ops
}
