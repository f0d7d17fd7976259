// Package clock gives the two clocks that a node uses. Neither jumps when the wall clock is set.
package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Boot is a reading of CLOCK_BOOTTIME, the clock of leases. It means nothing on another machine.
type Boot time.Duration

// BootNow reads CLOCK_BOOTTIME, which keeps counting while the machine is suspended.
func BootNow() Boot {
	var ts unix.Timespec
	// It fails only for an unknown clock. unix.ClockGettime would wake the runtime's monitor, for every packet.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0)
	return Boot(ts.Nano())
}

// Time returns the date and time of the reading. A pause within the call makes it later, and never earlier.
func (b Boot) Time() time.Time {
	age := BootNow().Sub(b)
	return Now().Add(-age)
}

// Add returns the reading d later.
func (b Boot) Add(d time.Duration) Boot { return b + Boot(d) }

// Sub returns the time from earlier to b.
func (b Boot) Sub(earlier Boot) time.Duration { return time.Duration(b - earlier) }
