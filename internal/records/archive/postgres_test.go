package archive_test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"stayline/internal/base/nettest"
)

// postgres is a real server that listens only on a socket in its own folder.
type postgres struct {
	t        *testing.T
	bin, dir string
	as       *syscall.Credential // The server refuses to run as root.
	running  *exec.Cmd
}

func newPostgres(t *testing.T) *postgres {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // Debian keeps it off the PATH.
	if onPath, err := exec.LookPath("initdb"); err == nil {
		found = append([]string{onPath}, found...)
	}
	if len(found) == 0 {
		nettest.Lacks(t, "PostgreSQL's server is not installed")
	}
	dir, err := os.MkdirTemp("", "postgres") // The test's own folder is closed to other users.
	if err != nil {
		t.Fatal(err)
	}
	p := &postgres{t: t, bin: filepath.Dir(found[len(found)-1]), dir: dir}
	t.Cleanup(func() {
		p.crash()
		_ = os.RemoveAll(dir)
	})
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		if err != nil {
			t.Fatal(err)
		}
		id, err := strconv.Atoi(nobody.Uid)
		if err != nil || os.Chown(dir, id, id) != nil {
			nettest.Lacks(t, "there is no ordinary user to run PostgreSQL as")
		}
		p.as = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
	}
	if output, err := p.command("initdb", "--username=billing", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	p.start()
	return p
}

func (p *postgres) url() string { return "postgres://billing@/postgres?host=" + p.dir }

func (p *postgres) command(name string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.bin, name), append(args, "-D", filepath.Join(p.dir, "data"))...)
	command.Dir, command.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: p.as}
	return command
}

func (p *postgres) start() {
	p.running = p.command("postgres", "-k", p.dir, "-c", "listen_addresses=", "-c", "synchronous_commit=off", "-c", "wal_writer_delay=10s")
	if err := p.running.Start(); err != nil {
		p.t.Fatal(err)
	}
}

// crash is PostgreSQL's immediate shutdown, after which it recovers from its log.
func (p *postgres) crash() {
	if p.running != nil {
		_ = p.running.Process.Signal(syscall.SIGQUIT)
		_ = p.running.Wait()
		p.running = nil
	}
}

// diesAfter returns the URL of a way to the server that falls silent, and stays open, once the client has sent a text.
// The channel is closed when the server has answered that.
func (p *postgres) diesAfter(text string) (string, <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nettest.Must(p.t, err)
	server, err := net.Dial("unix", filepath.Join(p.dir, ".s.PGSQL.5432"))
	nettest.Must(p.t, err)
	p.t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		client, err := listener.Accept()
		if err != nil {
			return
		}
		p.t.Cleanup(func() { _ = client.Close() })
		var dead atomic.Bool
		go func() {
			for buffer := make([]byte, 64<<10); !dead.Load(); {
				n, err := client.Read(buffer)
				dead.Store(err != nil || bytes.Contains(buffer[:n], []byte(text)))
				_, _ = server.Write(buffer[:n])
			}
		}()
		for buffer := make([]byte, 64<<10); ; {
			n, err := server.Read(buffer)
			if err != nil || dead.Load() {
				return
			}
			_, _ = client.Write(buffer[:n])
		}
	}()
	return "postgres://billing@" + listener.Addr().String() + "/postgres?sslmode=disable", answered
}
