// Package warden shortens the takeover of a server whose process dies or freezes on a machine that lives.
//
// The warden is a second, small process. When the server's is gone, or has been stopped, the
// warden shuts its gate in the kernel for good and then surrenders its lease, so that nobody waits for the
// lease to run out. When the server is only late, the warden asks the grantors to wait a little for it.
// No promise rests on it: without a warden, or with a slow one, the lease decides.
package warden

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/codec"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
)

// Config configures one incarnation's warden.
type Config struct {
	Gate  gate.Key // Of a gate that the kernel enforces.
	From  netip.Addr
	Lease time.Duration
	// OnSurrender is called, when the process runs again, if the warden has given the lease up.
	// The incarnation must then end as if it were fenced.
	OnSurrender func()
	Log         *slog.Logger
}

// word is a pulse from the server, and from the warden the news that it has surrendered.
var word = []byte{1}

// orders is what the warden is told, each time in full.
type orders struct {
	Gate  gate.Key      `cbor:"1,keyasint"`
	From  netip.Addr    `cbor:"2,keyasint"`
	Lease time.Duration `cbor:"3,keyasint"`
	Will  lease.Will    `cbor:"4,keyasint"`
}

// Warden is the server's handle on the other process.
type Warden struct {
	config  Config
	line    *os.File
	process *os.Process
	done    sync.WaitGroup
}

// Start runs this same program again as a warden. It does nothing until the first Bequeath.
func Start(config Config) (*Warden, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("warden: %w", err)
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "warden"), os.NewFile(uintptr(ends[1]), "server")
	defer theirs.Close()
	// A group of its own keeps a terminal's signals, Ctrl-Z included, from reaching both.
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{programName}, Env: []string{"GOMAXPROCS=1"}, Stdin: theirs, Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err := command.Start(); err != nil {
		_ = ours.Close()
		return nil, fmt.Errorf("warden: %w", err)
	}
	w := &Warden{config: config, line: ours, process: command.Process}
	w.done.Go(func() {
		if w.surrendered() {
			config.Log.Warn("this process was frozen, and its warden gave up the lease")
			config.OnSurrender()
		}
		if err := command.Wait(); command.ProcessState.ExitCode() > 0 {
			config.Log.Warn("the warden failed; a takeover will wait for the lease", "error", err)
		}
	})
	return w, nil
}

// surrendered waits for the warden's one word, or its end.
func (w *Warden) surrendered() bool {
	for {
		// A peer that exits with orders unread is reported once, ahead of what it sent.
		if n, err := w.line.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
			return n > 0
		}
	}
}

// Bequeath implements lease.Warden. A warden that misses a will has an older one, which grantors may ignore.
func (w *Warden) Bequeath(will lease.Will) {
	w.send(codec.Encode(orders{Gate: w.config.Gate, From: w.config.From, Lease: w.config.Lease, Will: will}))
}

// Pulse implements lease.Warden.
func (w *Warden) Pulse() { w.send(word) }

func (w *Warden) send(message []byte) {
	if raw, err := w.line.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Send(int(fd), message, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) })
	}
}

// Close ends the warden.
func (w *Warden) Close() {
	_ = w.process.Kill() // It may have ended already.
	w.done.Wait()
	_ = w.line.Close()
}
