package upgrade

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/localcluster"
)

// patience is reached only by a test that fails.
const patience = 2 * time.Minute

// cluster is a cluster on loopback, each of whose nodes may run another build.
type cluster struct {
	*testing.T
	files *localcluster.Cluster
	nodes map[ident.NodeName]*process
}

type process struct {
	*exec.Cmd
	exited chan struct{}
}

func (p *process) ended() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// found has a build make a cluster, and runs it with that build.
func found(t *testing.T, b build, flags ...string) *cluster {
	b.need(t)
	c, dir := &cluster{T: t, nodes: map[ident.NodeName]*process{}}, nettest.MemoryDir(t)
	up := exec.CommandContext(t.Context(), b.path(), append([]string{"cluster", "up", "--dir", dir, "--lease", "1s"}, flags...)...)
	up.Stderr = t.Output()
	nettest.Must(t, up.Start())
	c.await("the cluster is founded", func() bool {
		_, err := os.Stat(filepath.Join(dir, "cluster.json"))
		return err == nil
	})
	nettest.Must(t, up.Process.Signal(syscall.SIGTERM))
	nettest.Must(t, up.Wait())
	var err error
	c.files, err = localcluster.Open(dir)
	nettest.Must(t, err)
	t.Cleanup(func() {
		for name := range c.nodes {
			if c.kill(name); t.Failed() {
				t.Logf("the log of %s:\n%s", name, c.log(name))
			}
		}
		nettest.Must(t, localcluster.Panics(dir))
	})
	c.restart(b, c.all()...)
	return c
}

func (c *cluster) all() (names []ident.NodeName) {
	for _, node := range c.files.Nodes {
		names = append(names, node.Name)
	}
	return names
}

func (c *cluster) await(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("never true: %s", what)
		}
	}
}

func (c *cluster) kill(names ...ident.NodeName) {
	for _, name := range names {
		if p := c.nodes[name]; p != nil {
			_ = p.Process.Kill() // It may have ended.
			<-p.exited
		}
	}
}

// launch kills nodes, and starts them with a build and an empty log.
func (c *cluster) launch(b build, names ...ident.NodeName) {
	c.kill(names...)
	for _, name := range names {
		nettest.Must(c, os.RemoveAll(c.files.LogFile(name)))
		cmd, err := c.files.Command(b.path(), name)
		nettest.Must(c, err)
		nettest.Must(c, cmd.Start())
		nettest.Must(c, cmd.Stderr.(io.Closer).Close())
		p := &process{cmd, make(chan struct{})}
		c.nodes[name] = p
		go func() {
			_ = cmd.Wait()
			close(p.exited)
		}()
	}
}

// restart launches nodes, and waits until they are ready.
func (c *cluster) restart(b build, names ...ident.NodeName) {
	c.Helper()
	c.launch(b, names...)
	client := c.files.Client()
	defer client.Close()
	for _, name := range names {
		node, _ := c.files.Node(name)
		c.await(string(name)+" is ready", func() bool {
			ctx, cancel := context.WithTimeout(c.Context(), patience)
			defer cancel()
			if c.nodes[name].ended() {
				c.Fatalf("%s has ended", name)
			}
			return client.At(node.Endpoint.For(ident.Admin).String()).Ready(ctx) == nil
		})
	}
}

func (c *cluster) log(name ident.NodeName) string {
	text, err := os.ReadFile(c.files.LogFile(name))
	nettest.Must(c, err)
	return string(text)
}

func (c *cluster) write(name, text string) {
	nettest.Must(c, os.WriteFile(filepath.Join(c.files.Dir, name), []byte(text), 0o600))
}

// run runs a command in the cluster's folder, and checks its exit status and that either stream has some text. It returns standard output.
func (c *cluster) run(b build, line string, status int, has string) string {
	c.Helper()
	var out, progress bytes.Buffer
	cmd := exec.CommandContext(c.Context(), b.path(), strings.Fields(line)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.files.Dir, &out, &progress
	err := cmd.Run()
	if all := out.String() + progress.String(); cmd.ProcessState.ExitCode() != status || !strings.Contains(all, has) {
		c.Fatalf("%s %s: want status %d and %q, got %v:\n%s", b, line, status, has, err, all)
	}
	return out.String()
}
