package gate

import (
	"sync/atomic"

	"stayline/internal/base/clock"
)

// Key names a gate to another process. It is zero for a gate that the kernel does not enforce.
type Key uint32

// Extender moves a gate's deadline, from this process or another. It is for one goroutine.
type Extender struct {
	kernel *kernel // Nil if the kernel does not enforce the gate.
	until  *atomic.Int64
}

// NewExtender returns an extender for the gate that has the key, and whose Config has the interface and the deadline.
// It leaves its sockets open, since closing them waits for the kernel; it is for the life of a process.
func NewExtender(key Key, link string, until *atomic.Int64) *Extender {
	if key == 0 {
		return &Extender{until: until}
	}
	return &Extender{kernel: newKernel(uint32(key), link), until: until}
}

// Extension is what came of moving a deadline.
type Extension struct {
	// ShutAt, unless zero, is since when the gate had been shut. That can be so although the lease has held, since the
	// kernel rounds its deadline down and takes time to move it.
	ShutAt clock.Boot
	// Remade says that the kernel's table was gone and has been made again, without the guards of the addresses.
	Remade bool
}

// Extend opens the gate until the given time. Unless the table is gone, that takes no lock and no transaction.
func (e *Extender) Extend(until clock.Boot) (done Extension, err error) {
	if e.kernel != nil {
		installs := e.kernel.installs
		if until, err = e.kernel.extend(until); err != nil {
			return done, err
		}
		done.Remade = e.kernel.installs != installs
	}
	if now, last := clock.BootNow(), clock.Boot(e.until.Load()); until > max(now, last) {
		if e.until.Store(int64(until)); last != 0 && last < now {
			done.ShutAt = last
		}
	}
	return done, nil
}

// Bar shuts the gate in the kernel, whatever its server does next, for longer than any lease.
func (e *Extender) Bar() error {
	if e.until.Store(0); e.kernel == nil {
		return errNoKernel
	}
	return e.kernel.bar()
}
