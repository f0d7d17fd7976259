// Package site says where a scenario runs, and runs one share of its endpoints there.
package site

import (
	"fmt"
	"net/netip"

	"stayline/internal/base/ident"
	"stayline/internal/base/yamlfile"
	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/scenario"
	"stayline/internal/provision/directory"
)

// Layout is the file that every machine of a run reads.
type Layout struct {
	// Servers are in the order of server_skew.
	Servers []Server `yaml:"servers"`
	// Shares has a network for each share of the endpoints, in which its machine can bind every address.
	Shares []netip.Prefix `yaml:"shares"`
	// Interface, if set, is a link of each share's machine on which all servers are neighbours. Audio is then sent
	// as whole frames, which costs less.
	Interface string `yaml:"interface,omitempty"`
	// InheritsRing is set by the harness, which gives each share its socket from RingSockets as a first extra file.
	InheritsRing bool `yaml:"inherits_ring,omitempty"`
	// If either is set, audio is limited to calls with a party that begins on one of the first AudioOn servers, and to
	// the share AudioSample of the other calls. It is for a cluster that is larger than its network.
	AudioOn     int     `yaml:"audio_on,omitempty"`
	AudioSample float64 `yaml:"audio_sample,omitempty"`
	// TLSCA is a file with the roots of the servers' SIP certificate, which is for TLSName.
	TLSCA   string `yaml:"tls_ca,omitempty"`
	TLSName string `yaml:"tls_name,omitempty"`
}

// Server is a node, and the service addresses that it starts with.
type Server struct {
	Name      ident.NodeName `yaml:"name"`
	Addresses []netip.Addr   `yaml:"addresses"`
}

// Addresses returns the service addresses of each server.
func (l *Layout) Addresses() [][]netip.Addr {
	addresses := make([][]netip.Addr, len(l.Servers))
	for i, server := range l.Servers {
		addresses[i] = server.Addresses
	}
	return addresses
}

// NotRun says what the layout leaves out of a scenario.
func (l *Layout) NotRun() []string {
	if l.AudioOn == 0 && l.AudioSample == 0 || l.AudioSample >= 1 {
		return nil
	}
	return []string{fmt.Sprintf("audio: only on calls with an end on the first %d of the servers, and on %g of the rest", l.AudioOn, l.AudioSample)}
}

// Load reads a layout, and checks that it fits the scenario.
func Load(path string, s *scenario.Scenario) (*Layout, error) {
	layout := &Layout{}
	source, err := yamlfile.Load(path, layout)
	if err != nil {
		return nil, err
	}
	if len(layout.Servers) != s.Servers {
		return nil, source.At("servers", fmt.Sprintf("%d servers are listed, and the scenario has %d", len(layout.Servers), s.Servers))
	}
	for i, server := range layout.Servers {
		if server.Name == "" || len(server.Addresses) == 0 {
			return nil, source.At(fmt.Sprint("servers.", i), "give each server its name and at least one service address")
		}
	}
	if len(layout.Shares) == 0 {
		return nil, source.At("shares", "list a network for each share of the endpoints, such as 100.64.0.0/16")
	}
	for i, network := range layout.Shares {
		if !network.Addr().Is4() || network.Bits() > 22 && !network.IsSingleIP() {
			return nil, source.At(fmt.Sprint("shares.", i), "a share needs an IPv4 network of /22 or wider, or one address as a /32")
		}
	}
	return layout, nil
}

// Directory returns what the cluster must be provisioned with.
func (l *Layout) Directory(s *scenario.Scenario) directory.File {
	population := scenario.Populate(s)
	return population.Directory(endpoint.TrunkHosts(population, l.Shares), l.Addresses())
}
