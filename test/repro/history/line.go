package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// line joins two new TAP devices, and delays the frames from one node to another that enter the first.
func line(near, far string, trip time.Duration) {
	type frame struct {
		due  time.Time
		data []byte
	}
	node, port, late := tap(near), tap(far), make(chan frame, 65536)
	go func() {
		for f := range late {
			time.Sleep(time.Until(f.due))
			_, _ = port.Write(f.data)
		}
	}()
	carry := func(from, to *os.File) {
		for buffer := make([]byte, 2048); ; {
			n, err := from.Read(buffer)
			check(err)
			const lastNode = 15
			if from == node && n > 34 && buffer[13] == 0 && buffer[30] == 10 && buffer[33] <= lastNode {
				late <- frame{time.Now().Add(trip), append([]byte(nil), buffer[:n]...)}
			} else {
				_, _ = to.Write(buffer[:n])
			}
		}
	}
	go carry(node, port)
	carry(port, node)
}

func tap(name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	check(err)
	request, err := unix.NewIfreq(name)
	check(err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(fd), name)
}
