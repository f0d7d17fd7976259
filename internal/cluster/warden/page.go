package warden

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

// Page is memory that a node shares with its wardens, one at a time. It lasts as long as the process.
type Page struct {
	*shared
	file *os.File
}

// shared gives each field a cache line, since every sender reads Until and each of the others has its own writer.
type shared struct {
	// Until is the gate's deadline.
	Until  atomic.Int64
	_      [56]byte
	pulses atomic.Int64 // Of the server's audio thread.
	_      [56]byte
	ticks  atomic.Int64 // Of one of its ordinary goroutines.
	_      [56]byte
	rounds atomic.Int64 // Of the warden's loop.
	length atomic.Int64 // Of the lease that it asks for.
	slack  atomic.Int64
	asked  atomic.Bool
	hung   atomic.Bool
}

// NewPage returns a page of zeros.
func NewPage() (*Page, error) {
	fd, err := unix.MemfdCreate(wardenProgram, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memory for the warden: %w", err)
	}
	file := os.NewFile(uintptr(fd), wardenProgram)
	if err := file.Truncate(int64(unsafe.Sizeof(shared{}))); err != nil {
		return nil, fmt.Errorf("memory for the warden: %w", err)
	}
	memory, err := mapShared(fd)
	return &Page{shared: memory, file: file}, err
}

func mapShared(fd int) (*shared, error) {
	memory, err := unix.Mmap(fd, 0, int(unsafe.Sizeof(shared{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("memory for the warden: %w", err)
	}
	return (*shared)(unsafe.Pointer(&memory[0])), nil
}

// Lease returns the length that the server asks for, or zero before its first renewal.
func (p *Page) Lease() time.Duration { return time.Duration(p.length.Load()) }

// Pulse shows that the server's audio thread runs. Without one for audioPatience and the slack, the warden stops renewing.
func (p *Page) Pulse() { p.pulses.Add(1) }

// Tick runs on an ordinary goroutine until ctx ends. Its lateness shows the warden that the server is starved.
func (p *Page) Tick(ctx context.Context) error {
	for clock.Beat(ctx, tickEvery) {
		p.ticks.Add(1)
	}
	return nil
}

// Slack is the warden's latest lease.HolderCore.Slack.
func (p *Page) Slack() time.Duration { return time.Duration(p.slack.Load()) }

// AskReplacement asks that a healthy server fence this one. The request stands for lease.AskFor, so call it again
// for as long as the trouble lasts. When every server asks, none is reported.
func (p *Page) AskReplacement() { p.asked.Store(true) }

// Hung is AskReplacement for a server of which a loop hangs.
func (p *Page) Hung() { p.hung.Store(true) }
