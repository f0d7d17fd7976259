package admin

import (
	"context"
	"net/http"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"stayline/internal/base/version"
	"stayline/internal/ledger"
)

// These are read from the cluster's state at each scrape.
var (
	buildInfo     = prometheus.NewDesc("stayline_build_info", "1, with this node's build.", []string{"version"}, nil)
	storeUp       = prometheus.NewDesc("stayline_store_reachable", "1 while this node reaches a majority of the store.", nil, nil)
	serving       = prometheus.NewDesc("stayline_serving", "1 while this server holds a lease and is not draining.", nil, nil)
	kernelGate    = prometheus.NewDesc("stayline_kernel_gate", "1 while the kernel enforces this server's lease.", nil, nil)
	addresses     = prometheus.NewDesc("stayline_addresses", "Service addresses that this server holds.", nil, nil)
	registrations = prometheus.NewDesc("stayline_registrations", "Registrations at this server's addresses.", nil, nil)
	troubled      = prometheus.NewDesc("stayline_trouble", "1 for each trouble that this node has had in the last minute.", []string{"kind"}, nil)
	trunkUp       = prometheus.NewDesc("stayline_trunk_up", "1 while the trunk works. Every node reports every trunk whose state it knows.", []string{"trunk"}, nil)
)

func metrics(s *selfAPI) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(stateCollector{s})
	if s.Node.SIP.TLSCert != "" {
		registry.MustRegister(certificateExpiry(s.Node.SIP))
	}
	return promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, registry}, promhttp.HandlerOpts{})
}

type stateCollector struct{ *selfAPI }

// Describe says nothing, which the registry takes as leave to vary what is collected.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (s stateCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	flag := map[bool]int{true: 1}
	ctx, cancel := s.Members.Patiently(context.Background(), storePatience)
	defer cancel()
	_, unreachable := s.health(ctx, &healthInput{Store: true})
	gauge(buildInfo, 1, version.String())
	gauge(storeUp, flag[unreachable == nil])
	for _, t := range s.troubles() {
		gauge(troubled, 1, t.Kind)
	}
	view := s.View()
	for _, trunk := range trunkStates(s.Provisioning.Current(), view, unreachable == nil, s.peers.working(ctx, view)) {
		if trunk.State != "unknown" {
			gauge(trunkUp, flag[trunk.State != "down"], trunk.Name)
		}
	}
	if unreachable == nil {
		defer s.collectQueues(ctx, out) // Last, since it may use up the time.
	}
	if s.Local == nil {
		return
	}
	server, live := liveServer(view, s.Node.Name)
	gauge(serving, flag[live && !server.Draining && s.Local.Serving()])
	if !live {
		return
	}
	gauge(kernelGate, flag[server.KernelGate])
	var held []netip.Addr
	for ip, address := range view.Addresses {
		if address.Holder == server.Incarnation {
			held = append(held, ip)
		}
	}
	gauge(addresses, len(held))
	if census, err := ledger.Get(ctx, s.Ledger, &ledger.Count{}); err == nil {
		total := 0
		for _, ip := range held {
			total += census.Bindings[ip]
		}
		gauge(registrations, total)
	}
}
