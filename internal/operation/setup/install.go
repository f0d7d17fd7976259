package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"

	"stayline/internal/base/config"
	"stayline/internal/base/durable"
	"stayline/internal/store/member"
)

// Where the Debian package's service looks, and who it runs as.
const (
	InstalledConfig = "/etc/stayline/node.yaml"
	installedData   = "/var/lib/stayline"
	ServiceUser     = "stayline" // And its group.
)

const (
	secretFile    = "secret"
	authorityFile = "admin-ca.pem"
)

// Network is one address of one of this machine's interfaces, with the length of its subnet.
type Network struct {
	Interface string
	Prefix    netip.Prefix
}

// Networks lists this machine's addresses.
func Networks() ([]Network, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	var networks []Network
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return nil, err
		}
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				networks = append(networks, Network{candidate.Name, prefix})
			}
		}
	}
	return networks, nil
}

// Segments returns the subnets from which a server can draw addresses. It returns none if its mode has no such bound,
// or if its own addresses show that its link carries more than its interface says.
func Segments(a config.Addresses, networks []Network) (segments []netip.Prefix) {
	if !a.StayInSubnet() {
		return nil
	}
	for _, n := range networks {
		if subnet := n.Prefix.Masked(); n.Interface == a.Interface && (subnet.Addr().Is4() || subnet.Addr().IsGlobalUnicast()) && !subnet.IsSingleIP() && !slices.Contains(segments, subnet) {
			segments = append(segments, subnet)
		}
	}
	for _, ip := range a.Own {
		if !slices.ContainsFunc(segments, func(subnet netip.Prefix) bool { return subnet.Contains(ip) }) {
			return nil
		}
	}
	return segments
}

// At returns the invitation as a machine in the given site and rack installs it.
func (i Invitation) At(site, rack string) Invitation {
	i.Nodes = slices.Clone(i.Nodes)
	for n := range i.Nodes {
		i.Nodes[n].Site, i.Nodes[n].Rack = site, rack
	}
	return i
}

// Install writes the configuration, the secret and the API's root certificate of the invitation's node that is
// this machine. It never replaces a configuration or a secret, and takes no data directory that is in use.
func (i Invitation) Install(path string, networks []Network) (config.Node, error) {
	node, err := i.ownNode(networks)
	if err != nil {
		return node, err
	}
	folder := filepath.Dir(path)
	secret := filepath.Join(folder, secretFile)
	for _, file := range []string{path, secret} {
		if _, err := os.Lstat(file); err == nil {
			return node, fmt.Errorf("%s exists, so this machine is part of a cluster already", file)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return node, err
		}
	}
	if node.SecretFile, node.DataDir = secretFile, "data"; path == InstalledConfig {
		node.DataDir = installedData
	}
	data := node.DataDir
	if !filepath.IsAbs(data) {
		data = filepath.Join(folder, data)
	}
	if err := requireUnused(data); err != nil {
		return node, err
	}
	if err := durable.MkdirAll(folder, 0o755); err != nil {
		return node, err
	}
	if err := node.Save(path); err != nil {
		return node, err
	}
	seats := config.Node{SecretFile: secret}.SeatsDir()
	if err := member.FoundOnlyOnce(seats); err != nil {
		return node, err
	}
	if err := errors.Join(i.Secret.Save(secret), writeAuthorities(secret, i.Secret)); err != nil || path != InstalledConfig {
		return node, err
	}
	return node, shareWithService(seats, path, secret)
}

func requireUnused(dataDir string) error {
	entries, err := os.ReadDir(dataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("%s holds an earlier node's data, which may be another cluster's call records; move it away first", dataDir)
		}
	}
	return err
}

func (i Invitation) ownNode(networks []Network) (config.Node, error) {
	var invited []netip.Addr
	for _, node := range i.Nodes {
		invited = append(invited, node.Endpoint.Addr())
		home := slices.IndexFunc(networks, func(n Network) bool { return n.Prefix.Addr() == node.Endpoint.Addr() })
		if home < 0 {
			continue
		}
		switch node.Addresses.Mode {
		case config.ModeHook:
			node.Addresses.Interface = networks[home].Interface
		case config.ModeBGP:
			node.Addresses.Interface = networks[home].Interface
			bgp := &node.Addresses.BGP
			all := bgp.Peers
			if bgp.Peers = slices.DeleteFunc(slices.Clone(all), func(peer netip.Addr) bool {
				return !networks[home].Prefix.Contains(peer) && (peer.Is4() || !OnLink(networks, networks[home].Interface, peer))
			}); len(bgp.Peers) == 0 {
				return node, fmt.Errorf("none of the routers %v is on this machine's subnet, %s; run `stayline invite` or `init` again with its routers in --bgp-peers", all, networks[home].Prefix.Masked())
			}
		case config.ModeARP:
			shared := slices.IndexFunc(networks, func(n Network) bool {
				return !slices.ContainsFunc(node.Addresses.Own, func(ip netip.Addr) bool { return !OnLink(networks, n.Interface, ip) })
			})
			if shared < 0 {
				return node, fmt.Errorf("no interface of this machine is on the subnet of its service addresses %v, so ARP cannot move them; choose others, or use --bgp-peers or --hook", node.Addresses.Own)
			}
			node.Addresses.Interface = networks[shared].Interface
		}
		return node, nil
	}
	return config.Node{}, fmt.Errorf("this machine has none of the addresses %v; run the command on one that does", invited)
}

// OnLink reports whether an address is in a subnet of the interface.
func OnLink(networks []Network, name string, ip netip.Addr) bool {
	return slices.ContainsFunc(networks, func(n Network) bool { return n.Interface == name && n.Prefix.Contains(ip) })
}

// shareWithService gives the service a folder to write in, and lets it read some files.
func shareWithService(folder string, files ...string) error {
	service, err := user.Lookup(ServiceUser)
	if _, unpackaged := errors.AsType[user.UnknownUserError](err); unpackaged {
		return nil
	} else if err != nil {
		return err
	}
	owner, _ := strconv.Atoi(service.Uid) // Both are numbers on Linux.
	id, _ := strconv.Atoi(service.Gid)
	err = errors.Join(os.Chown(folder, owner, id), durable.Sync(folder))
	for _, file := range files {
		if err == nil {
			err = letGroupRead(id, file)
		}
	}
	return err
}

// letGroupRead also opens the file's folder to the group, if the umask has closed that to others.
func letGroupRead(group int, file string) error {
	folder := filepath.Dir(file)
	info, err := os.Stat(folder)
	if err == nil && info.Mode()&0o001 == 0 {
		err = errors.Join(os.Chown(folder, -1, group), os.Chmod(folder, info.Mode()|0o050), durable.Sync(folder))
	}
	return errors.Join(err, os.Chown(file, -1, group), os.Chmod(file, 0o640), durable.Sync(file))
}
