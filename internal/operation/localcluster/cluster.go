package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/yamlfile"
	"stayline/internal/operation/admin"
	"stayline/internal/operation/admin/api"
)

// Cluster is a folder with a secret, nodes.yaml, and for each node NAME/node.yaml, NAME/data and NAME/log.
type Cluster struct {
	Dir   string
	Nodes []config.Node
	Token api.Token
}

const (
	secretFile = "secret"
	rosterFile = "nodes.yaml" // Written last: a folder that has it is complete.
)

// ErrNoCluster says that a folder holds no cluster.
var ErrNoCluster = errors.New("no cluster lives there; `stayline cluster up --dir DIR` makes one")

// Create writes a new cluster's files.
func Create(dir string, nodes []config.Node) (*Cluster, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, secretFile)); err == nil {
		return nil, fmt.Errorf("%s holds a cluster's secret already", dir)
	}
	c := &Cluster{Dir: dir}
	var names []ident.NodeName
	for _, node := range nodes {
		node.DataDir, node.SecretFile = "data", filepath.Join("..", secretFile)
		if err := durable.MkdirAll(c.DataDir(node.Name), 0o700); err != nil {
			return nil, err
		}
		if err := node.Save(c.ConfigFile(node.Name)); err != nil {
			return nil, err
		}
		names = append(names, node.Name)
	}
	roster, err := yamlfile.Marshal(names)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(keys.NewSecret().Save(filepath.Join(dir, secretFile)), durable.WriteFile(filepath.Join(dir, rosterFile), roster, 0o644)); err != nil {
		return nil, err
	}
	return Open(dir)
}

// Open reads what Create wrote.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, rosterFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", dir, ErrNoCluster)
	}
	var names []ident.NodeName
	if _, err := yamlfile.Load(filepath.Join(dir, rosterFile), &names); err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	for _, name := range names {
		node, err := config.Load(c.ConfigFile(name))
		if err != nil {
			return nil, err
		}
		c.Nodes = append(c.Nodes, node)
	}
	secret, err := keys.Load(filepath.Join(dir, secretFile))
	if err != nil {
		return nil, err
	}
	c.Token, err = admin.RootToken(secret)
	return c, err
}

// ConfigFile returns the path of a node's configuration.
func (c *Cluster) ConfigFile(name ident.NodeName) string {
	return filepath.Join(c.Dir, string(name), "node.yaml")
}

// DataDir returns the path of a node's disk.
func (c *Cluster) DataDir(name ident.NodeName) string {
	return filepath.Join(c.Dir, string(name), "data")
}

// LogFile returns the path of a node's log.
func (c *Cluster) LogFile(name ident.NodeName) string {
	return filepath.Join(c.Dir, string(name), "log")
}

// Node finds a node by name.
func (c *Cluster) Node(name ident.NodeName) (config.Node, bool) {
	index := slices.IndexFunc(c.Nodes, func(n config.Node) bool { return n.Name == name })
	if index < 0 {
		return config.Node{}, false
	}
	return c.Nodes[index], true
}

// Command returns a node's process, not yet started. Its Stderr is the node's log, which the caller closes.
// The process has its own group, so that Ctrl-C reaches only its parent, and it dies with that parent.
func (c *Cluster) Command(binary string, name ident.NodeName) (*exec.Cmd, error) {
	log, err := os.OpenFile(c.LogFile(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(binary, "serve", "--config", c.ConfigFile(name))
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd, nil
}

// Addresses returns the nodes' admin addresses.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, node := range c.Nodes {
		addresses = append(addresses, node.Endpoint.For(ident.Admin).String())
	}
	return addresses
}

// Client returns a client that may do everything.
func (c *Cluster) Client() *api.Client {
	client, _ := api.NewClient(c.Addresses(), c.Token) // Fails only for a malformed token.
	return client
}

const readyPoll = 50 * time.Millisecond

// WaitReady returns once every node is ready, and every server holds its own addresses.
func (c *Cluster) WaitReady(ctx context.Context) error {
	client := c.Client()
	defer client.Close()
	if err := c.waitFor(ctx, client, c.Nodes); err != nil {
		return err
	}
	return poll(ctx, func() error {
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		for _, node := range c.Nodes {
			for _, ip := range node.Addresses.Own {
				if !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Name == node.Name && slices.Contains(n.Addresses, ip) }) {
					return fmt.Errorf("%s does not hold %s", node.Name, ip)
				}
			}
		}
		return nil
	})
}

func (c *Cluster) waitFor(ctx context.Context, client *api.Client, nodes []config.Node) error {
	for _, node := range nodes {
		if err := poll(ctx, func() error { return client.At(node.Endpoint.For(ident.Admin).String()).Ready(ctx) }); err != nil {
			return fmt.Errorf("%s is not ready (see %s): %w", node.Name, c.LogFile(node.Name), err)
		}
	}
	return nil
}

// poll returns check's last error if ctx ends first.
func poll(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !clock.Pause(ctx, readyPoll) {
			return err
		}
	}
}
