// Command line delays and loses the IPv4 packets that are routed to a TUN device, and hands the rest back to the same
// machine. It takes TCP's segments in runs of 64 KiB, so that one core carries what the lab's lines need several for.
// experiments/ledger-link/sites sets the routes.
package main

import (
	"encoding/binary"
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// offloadHeader is the size of the virtio_net_hdr before each packet.
const offloadHeader = 10

type held struct {
	packet []byte
	due    time.Time
}

func main() {
	name := flag.String("name", "line", "the device")
	trip := flag.Duration("trip", 70*time.Millisecond, "the round trip")
	loss := flag.Float64("loss", 0.001, "the share of the segments that is lost, each way")
	flag.Parse()
	tun := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: *name}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, NonPersist: true, Queues: 1}
	if err := netlink.LinkAdd(tun); err != nil {
		log.Fatal(err)
	}
	device := tun.Fds[0]
	if err := unix.IoctlSetInt(int(device.Fd()), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4); err != nil {
		log.Fatal(err)
	}
	queue := make(chan held, 1<<17)
	go deliver(queue, device)
	for buffer := make([]byte, 1<<17); ; {
		size, err := device.Read(buffer)
		if err != nil {
			log.Fatal(err)
		}
		for _, packet := range survivors(buffer[:size], *loss) {
			queue <- held{packet, time.Now().Add(*trip / 2)}
		}
	}
}

func deliver(queue <-chan held, device *os.File) {
	for next := range queue {
		time.Sleep(time.Until(next.due))
		_, _ = device.Write(next.packet) // One more loss.
	}
}

// survivors cuts the lost segments out of a run.
func survivors(packet []byte, loss float64) (runs [][]byte) {
	segment := int(binary.NativeEndian.Uint16(packet[4:]))
	if segment == 0 {
		if rand.Float64() < loss {
			return nil
		}
		return [][]byte{slices.Clone(packet)}
	}
	const tcp = offloadHeader + 20
	headers, payload := packet[:tcp+int(packet[tcp+12]>>4)*4], packet[tcp+int(packet[tcp+12]>>4)*4:]
	for from, to := 0, 0; from < len(payload); from, to = to+segment, to+segment {
		for to < len(payload) && rand.Float64() >= loss {
			to += segment
		}
		if to == from {
			continue
		}
		run := slices.Concat(headers, payload[from:min(to, len(payload))])
		binary.BigEndian.PutUint32(run[tcp+4:], binary.BigEndian.Uint32(run[tcp+4:])+uint32(from))
		setLength(run[offloadHeader:])
		runs = append(runs, run)
	}
	return runs
}

// setLength also mends the header's checksum (RFC 1624).
func setLength(ip []byte) {
	sum := uint32(^binary.BigEndian.Uint16(ip[10:])) + uint32(^binary.BigEndian.Uint16(ip[2:])) + uint32(len(ip))
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[10:], ^uint16(sum))
}
