package site

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/scenario"
)

// RingSockets is endpoint.RingSockets for shares that all run on this machine.
func (l *Layout) RingSockets(s *scenario.Scenario, population *scenario.Population) ([]*os.File, error) {
	return endpoint.RingSockets(endpoint.Config{Scenario: s, Population: population, Shares: len(l.Shares), Nets: l.Shares, Interface: l.Interface})
}

// gcPercent spends memory so that the collector seldom makes a share late.
const gcPercent = 400

// Play runs one share of the endpoints from start, the beginning of the warm-up, until they have settled.
func (l *Layout) Play(ctx context.Context, s *scenario.Scenario, share int, start time.Time, log io.Writer, orders <-chan endpoint.Order) error {
	config := endpoint.Config{
		Scenario: s, Population: scenario.Populate(s), Share: share, Shares: len(l.Shares), Servers: l.Addresses(), Nets: l.Shares,
		Interface: l.Interface, Start: start, ServerName: l.TLSName, Log: log, Orders: orders,
	}
	if l.InheritsRing {
		const firstExtraFile = 3
		config.RingSocket = os.NewFile(firstExtraFile, "ring")
	}
	config.AudioSample = l.AudioSample
	for server := range l.AudioOn {
		config.AudioOn = append(config.AudioOn, server)
	}
	if l.TLSCA != "" {
		roots, err := os.ReadFile(l.TLSCA)
		if err != nil {
			return err
		}
		if config.Roots = x509.NewCertPool(); !config.Roots.AppendCertsFromPEM(roots) {
			return fmt.Errorf("%s holds no certificate in PEM", l.TLSCA)
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	return endpoint.Run(ctx, config)
}
