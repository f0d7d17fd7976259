package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The line between sites is a process, since not every kernel has netem. A frame from another site passes the switch
// and its cuts as any other does. As it leaves for its node, it makes a detour through that node's TAP device.

func (n *node) detour() string { return "line-" + n.name }

// startLine runs this program's command "line", which must call Line. A process of its own goes on while the recorder stalls.
func (r *Rig) startLine(roundTrip time.Duration) error {
	r.line = exec.Command("/proc/self/exe", "line", "--devices", strconv.Itoa(len(r.nodes)), "--delay", (roundTrip / 2).String())
	r.line.Stderr = os.Stderr
	for _, n := range r.nodes {
		device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer device.Close()
		request, _ := unix.NewIfreq(n.detour()) // the name is short enough
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
		if err := errors.Join(unix.IoctlIfreq(int(device.Fd()), unix.TUNSETIFF, request), shell("ip link set %s txqueuelen 20000 up", n.detour())); err != nil {
			return err
		}
		r.line.ExtraFiles = append(r.line.ExtraFiles, device)
		for _, other := range r.nodes {
			if other.site != n.site {
				n.far = append(n.far, other.mac.String())
			}
		}
	}
	return r.line.Start()
}

// plugIntoLine sends the frames from other sites on their detour.
func (n *node) plugIntoLine() error {
	return shell(`nft 'add table netdev %[1]s; delete table netdev %[1]s; table netdev %[1]s {
		chain out { type filter hook egress device %[1]s priority 0; meta mark != 0x5173 ether saddr { %[3]s } fwd to %[2]s; }
		chain back { type filter hook ingress device %[2]s priority 0; meta mark set 0x5173 fwd to %[1]s; }
		}'`, n.name, n.detour(), strings.Join(n.far, ", "))
}

// Line writes each frame back to its TAP device after a delay, until it fails. The devices are the files after standard error.
func Line(devices int, delay time.Duration) error {
	const firstFile, tick = 3, time.Millisecond
	type frame struct {
		due    time.Time
		device int
		data   []byte
	}
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 2}, 0) // without the right to it, the line has more jitter
	for device := range devices {
		if err := unix.SetNonblock(firstFile+device, true); err != nil {
			return err
		}
	}
	var waiting []frame
	for buffer := make([]byte, 1<<16); ; {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(tick)}, nil) // waking early does no harm
		now := time.Now()
		for device := firstFile; device < firstFile+devices; {
			switch n, err := unix.Read(device, buffer); {
			case errors.Is(err, unix.EAGAIN):
				device++
			case err != nil:
				return fmt.Errorf("the line between the sites: %w", err)
			default:
				waiting = append(waiting, frame{now.Add(delay - tick), device, append([]byte(nil), buffer[:n]...)})
			}
		}
		for ; len(waiting) > 0 && !waiting[0].due.After(now); waiting = waiting[1:] {
			_, _ = unix.Write(waiting[0].device, waiting[0].data) // a failure is a lost frame
		}
	}
}
