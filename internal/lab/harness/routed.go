package harness

import (
	"crypto/rand"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"stayline/internal/base/config"
	"stayline/internal/lab/network"
	"stayline/internal/lab/router"
)

func (h *harness) passwordFile() string { return filepath.Join(h.Dir, "bgp-password") }

// startRouter makes the gateway a BGP router with all hosts in its rack.
func (h *harness) startRouter() (stop func(), err error) {
	password := rand.Text()
	if err := os.WriteFile(h.passwordFile(), []byte(password), 0o600); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "stayline-router-") // The run's own folder is closed to FRR's user.
	if err != nil {
		return nil, err
	}
	settings := router.Config{
		Kind: h.Scenario.Network.Router, ID: network.Gateway().Addr(), Rack: network.Gateway().Masked(), Services: network.RoutedNet(), Password: password,
	}
	if h.Scenario.IPv6Share > 0 {
		settings.Rack6, settings.Services6 = network.Subnet6(settings.Rack), network.Subnet6(settings.Services)
	}
	r, err := router.Start(settings, dir, (*exec.Cmd).Start)
	if err != nil {
		_ = os.RemoveAll(dir)
		return nil, err
	}
	return func() {
		r.Stop()
		_ = os.RemoveAll(dir)
	}, nil
}

// route gives a server addresses off the link, which only its announcements make reachable.
func (h *harness) route(node *config.Node, host network.Host) {
	node.Addresses.Mode = config.ModeBGP
	node.Addresses.BGP = config.BGP{AS: router.ClusterAS, PeerAS: router.AS, Peers: []netip.Addr{network.Gateway().Addr()}, PasswordFile: h.passwordFile()}
	for n := range node.Addresses.Own {
		node.Addresses.Own[n] = host.RoutedAddress(n)
	}
}
