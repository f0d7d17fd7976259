// Command register measures the registrar of a real cluster on loopback: a cold start of all phones at once,
// and then their refreshes. The store's three members run apart from the servers.
//
//	go build -o stayline ./cmd/stayline && go run ./bench/register -binary ./stayline -cpus 0,1
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"strconv"
	"time"

	"stayline/bench/loopback"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

var (
	binary  = flag.String("binary", "stayline", "the program that the nodes run")
	phones  = flag.Int("phones", 60000, "how many phones")
	servers = flag.Int("servers", 1, "how many servers")
	cpus    = flag.String("cpus", "", "the cores that the servers share, as taskset lists them; all if empty")
	period  = flag.Duration("for", 5*time.Second, "how long each kind of refresh is measured")
	subnet  = flag.String("net", "127.79.0.0/16", "the loopback network to use")
)

const (
	perTenant = 150
	password  = "bench"
	// bootTime is the time within which all phones send their first REGISTER.
	bootTime = time.Second
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	network, err := loopback.Network(*subnet)
	if err != nil {
		return err
	}
	var cluster cluster
	defer cluster.stop()
	if err := cluster.start(ctx, network); err != nil {
		return err
	}
	client := cluster.Client()
	defer client.Close()
	var change directory.Change
	for i := range *phones {
		extension, domain := account(i)
		change.Phones = append(change.Phones, directory.PhoneRow{Tenant: domain, Domain: domain, Extension: extension, Password: password})
	}
	if _, err := client.Change(ctx, change); err != nil {
		return err
	}
	var addresses []netip.AddrPort
	for _, node := range cluster.Nodes {
		for _, ip := range node.Addresses.Own {
			addresses = append(addresses, netip.AddrPortFrom(ip, node.SIP.Port))
		}
	}
	offices, err := openOffices(network, addresses)
	if err != nil {
		return err
	}
	return errors.Join(
		cluster.measure(ctx, client, "cold start", offices, func(o *office) tally { return o.boot(ctx) }),
		cluster.measure(ctx, client, "refresh, nonce reused", offices, func(o *office) tally { return o.refresh(ctx, false) }),
		cluster.measure(ctx, client, "refresh, challenged", offices, func(o *office) tally { return o.refresh(ctx, true) }),
	)
}

func account(phone int) (extension, domain string) {
	return strconv.Itoa(100 + phone%perTenant), fmt.Sprintf("t%d.test", phone/perTenant)
}

// measure runs all offices at once, and checks the store's count of registrations afterwards.
func (c *cluster) measure(ctx context.Context, client *api.Client, name string, offices []*office, work func(*office) tally) error {
	before, err := client.Status(ctx)
	if err != nil {
		return err
	}
	cpuBefore := c.serverCPU()
	start, results := time.Now(), make(chan tally)
	for _, o := range offices {
		go func() { results <- work(o) }()
	}
	var sum tally
	for range offices {
		one := <-results
		sum = tally{sum.granted + one.granted, sum.refused + one.refused, sum.resent + one.resent}
	}
	took, cpu := time.Since(start), c.serverCPU()-cpuBefore
	after, err := client.Status(ctx)
	if err != nil {
		return err
	}
	stored := 0
	for _, node := range after.Nodes {
		stored += node.Registrations
	}
	fmt.Printf("%-22s %7d granted in %5.2f s = %6.0f/s, %v of server CPU each; %d refused, %d sent again, %d stored, %d store revisions\n", name+":",
		sum.granted, took.Seconds(), float64(sum.granted)/took.Seconds(), (cpu / time.Duration(max(sum.granted, 1))).Round(time.Microsecond),
		sum.refused, sum.resent, stored, after.Revision-before.Revision)
	if sum.refused > 0 || stored != *phones {
		return fmt.Errorf("%s: not every phone is registered", name)
	}
	return nil
}
