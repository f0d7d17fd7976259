package config

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"stayline/internal/base/durable"
	"stayline/internal/base/yamlfile"
)

// The defaults that other packages name.
const (
	DefaultLease    = 30 * time.Millisecond
	DefaultWSSPort  = 7443
	DefaultSIPPort  = 5060
	DefaultMaxCalls = 4000
	// DefaultPort is the first of a node's ports, where a command is given only an IP address.
	DefaultPort = 7400
)

// Load reads a node's file, fills in the defaults and checks it. Relative paths start at the file's folder.
func Load(path string) (Node, error) {
	var node Node
	source, err := yamlfile.LoadSettings(path, &node)
	if err != nil {
		return Node{}, err
	}
	node = node.WithDefaults()
	var located []error
	for _, mistake := range node.mistakes() {
		located = append(located, source.At(mistake.path, mistake.Error()))
	}
	if len(located) > 0 {
		return Node{}, errors.Join(located...)
	}
	for _, file := range []*string{
		&node.DataDir, &node.SecretFile, &node.SIP.TLSCert, &node.SIP.TLSKey, &node.SIP.TLSCA,
		&node.Records.PostgresURLFile, &node.Records.WebhookSecretFile, &node.Addresses.BGP.PasswordFile,
		&node.Sounds.Dir, &node.Sounds.S3.SecretKeyFile, &node.Mail.CAFile, &node.Mail.PasswordFile, &node.Shaken.KeyFile, &node.Shaken.CAFile,
	} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	if hook := node.Addresses.Hook; len(hook) > 0 && strings.Contains(hook[0], "/") && !filepath.IsAbs(hook[0]) { // A bare name is looked for in PATH.
		if hook[0], err = filepath.Abs(filepath.Join(filepath.Dir(path), hook[0])); err != nil {
			return Node{}, err
		}
	}
	if cert, key := node.LocalCertificate(); node.Server && node.SIP.TLSCert == "" {
		if _, err := os.Stat(cert); err == nil {
			node.SIP.TLSCert, node.SIP.TLSKey = cert, key
		}
	}
	return node, nil
}

// signallingDSCP is CS5, which RFC 4594 gives to a telephone's signalling.
const signallingDSCP = 40

// WithDefaults fills in what the file may omit.
func (n Node) WithDefaults() Node {
	n.Lease = cmp.Or(n.Lease, DefaultLease)
	n.KernelGate = cmp.Or(n.KernelGate, GateRequired)
	n.DSCP = cmp.Or(n.DSCP, new(uint8(signallingDSCP)))
	n.SIP.Port = cmp.Or(n.SIP.Port, DefaultSIPPort)
	n.SIP.TLSPort = cmp.Or(n.SIP.TLSPort, 5061)
	for port := uint16(DefaultWSSPort); n.SIP.WSSPort == 0; port++ {
		if port != n.SIP.Port && port != n.SIP.TLSPort {
			n.SIP.WSSPort = port
		}
	}
	n.Media.FirstPort = cmp.Or(n.Media.FirstPort, 10000)
	n.Media.LastPort = cmp.Or(n.Media.LastPort, 32767)
	n.MaxCalls = cmp.Or(n.MaxCalls, DefaultMaxCalls)
	return n
}

// Save writes a file that Load accepts, or says what is wrong with the node.
func (n Node) Save(path string) error {
	var problems []string
	for _, mistake := range n.WithDefaults().mistakes() {
		problems = append(problems, mistake.Error())
	}
	if len(problems) > 0 {
		return &yamlfile.Error{File: path, Message: "not written: " + strings.Join(problems, "; ")}
	}
	text, err := yamlfile.Marshal(n)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o640)
}
