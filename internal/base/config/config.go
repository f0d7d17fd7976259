// Package config reads and checks a node's configuration file.
package config

import (
	"net/netip"
	"path/filepath"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/limit"
)

// Node is the file that `stayline serve` reads. Omitted values take the defaults given here.
type Node struct {
	Name       ident.NodeName `yaml:"name"`
	DataDir    string         `yaml:"data_dir"`
	SecretFile string         `yaml:"secret_file"`
	// Endpoint is the node's own IP address and the first of its ports. It is never a floating address.
	Endpoint ident.Endpoint `yaml:"endpoint"`
	Server   bool           `yaml:"server"`
	Member   bool           `yaml:"member"`
	// Site and Rack name what the node can be lost together with: a data centre or a cloud's zone, and a part of that.
	Site string `yaml:"site,omitempty"`
	Rack string `yaml:"rack,omitempty"`
	// Members are the store's founders; a node that is not among them joins through them.
	Members []Member `yaml:"members"`
	// Lease is the shortest time for which a server asks to act without a renewal: 30ms.
	Lease      time.Duration `yaml:"lease,omitempty"`
	KernelGate KernelGate    `yaml:"kernel_gate,omitempty"`
	// DSCP marks SIP and the nodes' connections to each other: 40, which is CS5.
	DSCP      *uint8    `yaml:"dscp,omitempty"`
	Addresses Addresses `yaml:"addresses,omitempty"`
	SIP       SIP       `yaml:"sip,omitempty"`
	Media     Media     `yaml:"media,omitempty"`
	Records   Records   `yaml:"records,omitempty"`
	Sounds    Sounds    `yaml:"sounds,omitempty"`
	Mail      Mail      `yaml:"mail,omitempty"`
	Shaken    Shaken    `yaml:"shaken,omitempty"`
	// MaxCalls is where new calls are refused: 4000. Calls that are taken over never are.
	MaxCalls limit.Positive `yaml:"max_calls,omitempty"`
	// HEP is the UDP address of a collector that gets a copy of every call's SIP messages.
	HEP netip.AddrPort `yaml:"hep,omitempty"`
}

// SeatsDir is where a member notes who else is one. It is beside the secret, so that it outlasts the disk of DataDir.
func (n Node) SeatsDir() string { return filepath.Join(filepath.Dir(n.SecretFile), "seats") }

// LocalCertificate returns the files that `stayline cluster up` makes beside the secret, for servers that name no others.
func (n Node) LocalCertificate() (cert, key string) {
	stem := filepath.Join(filepath.Dir(n.SecretFile), "local-sip")
	return stem + ".crt", stem + ".key"
}

// Member names a node of the store.
type Member struct {
	Name     ident.NodeName `yaml:"name"`
	Endpoint ident.Endpoint `yaml:"endpoint"`
}

// KernelGate says what to do when the kernel cannot enforce the lease's deadline.
type KernelGate string

// The values of KernelGate.
const (
	GateRequired KernelGate = "required" // Refuse to start. The default.
	GateOptional KernelGate = "optional" // Run without it, and say so.
)

// AddressMode is the way in which service addresses move.
type AddressMode string

// The values of AddressMode.
const (
	ModeFixed    AddressMode = "fixed"
	ModeLoopback AddressMode = "loopback"
	ModeARP      AddressMode = "arp"
	ModeBGP      AddressMode = "bgp"
	ModeHook     AddressMode = "hook"
)

// Addresses are the service addresses that the server brings to the cluster.
type Addresses struct {
	Mode      AddressMode  `yaml:"mode"`
	Own       []netip.Addr `yaml:"own"`
	Interface string       `yaml:"interface,omitempty"` // For arp, bgp and hook.
	Hook      []string     `yaml:"hook,omitempty"`      // A program and its first arguments.
	BGP       BGP          `yaml:"bgp,omitempty"`
	// MoveTime is the longest that the network takes from a request until it delivers an address to its new holder.
	MoveTime time.Duration `yaml:"move_time,omitempty"`
	// WithinSubnet, for hook, says that the program can bring only addresses of the interface's subnets, as in AWS.
	WithinSubnet bool `yaml:"within_subnet,omitempty"`
	// FlapWindow, for arp, is the time over which the switches count an address's moves: 3m.
	FlapWindow time.Duration `yaml:"flap_window,omitempty"`
	// Public gives, for an address behind a 1:1 NAT, the one that phones see.
	Public map[netip.Addr]netip.Addr `yaml:"public,omitempty"`
}

// StayInSubnet reports whether the server can draw only the addresses of its interface's subnets.
func (a Addresses) StayInSubnet() bool { return a.Mode == ModeARP || a.WithinSubnet }

// SIP is the same on every server.
type SIP struct {
	Port    uint16 `yaml:"port,omitempty"`     // UDP and TCP: 5060.
	TLSPort uint16 `yaml:"tls_port,omitempty"` // 5061; open only with a certificate.
	WSSPort uint16 `yaml:"wss_port,omitempty"` // Secure WebSocket: 7443; likewise.
	TLSCert string `yaml:"tls_cert,omitempty"`
	TLSKey  string `yaml:"tls_key,omitempty"`
	TLSCA   string `yaml:"tls_ca,omitempty"` // Roots for trunks' certificates; the system's if empty.
}

// Media configures the relay. The ports are the same on every server.
type Media struct {
	FirstPort uint16 `yaml:"first_port,omitempty"` // 10000
	LastPort  uint16 `yaml:"last_port,omitempty"`  // 32767, below the kernel's ephemeral ports.
	Engine    string `yaml:"engine,omitempty"`     // The fastest that the process may use, if empty.
}

// The values of Media.Engine.
const (
	EngineRing    = "ring"    // AF_PACKET rings; needs an Ethernet interface, CAP_NET_RAW and CAP_NET_ADMIN.
	EngineSockets = "sockets" // A socket for each port; needs no privilege.
)
