package ring

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"stayline/internal/base/priority"
	"stayline/internal/media/engine"
)

const (
	ethernetSize = 14
	// maxFramed is the longest datagram that an outlet takes: 60 ms of G.711 under SRTP fit. The kernel does not
	// check a transmit ring's frames against the MTU, and no link's is less than this.
	maxFramed = 576

	// In a slot, the ring's header is followed by a virtio_net_hdr, and that by the frame.
	offloadAt = unix.SizeofTpacket2Hdr
	frameAt   = offloadAt + 10
)

// A slot is in use until the network card has sent its frame, so there are enough for over a millisecond.
var outletShape = shape{slotSize: 640, blocks: 10}

// outlet is a packet socket with a transmit ring. Its frames pass the interface's egress hook and queueing
// discipline like any others, so the kernel's gate and an operator's shaping apply.
type outlet struct {
	mu sync.Mutex
	socket
	next int // The slot at which the kernel goes on. Outside send, none waits to be sent.
}

func newOutlet(e *Engine) (*outlet, error) {
	s, err := e.openSocket(0, outletShape, engine.Option{Level: unix.SOL_PACKET, Name: unix.PACKET_VNET_HDR, Value: 1})
	return &outlet{socket: s}, err
}

// send gives the kernel as many of the frames as there is room for, in one system call if that is allowed.
// It returns how many the kernel took, which stops at the first that it refuses.
func (o *outlet) send(frames [][]byte, allowed func() bool) (sent int) {
	priority.Seize(&o.mu)
	defer o.mu.Unlock()
	offered := 0
	for at := o.next; offered < len(frames) && o.offer(at, frames[offered]); at = o.after(at) {
		offered++
	}
	if offered > 0 && allowed() {
		_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(o.fd), 0, 0, unix.MSG_DONTWAIT, 0, 0) // The slots tell how far it came.
	}
	for ; sent < offered && !o.waits(o.next); o.next = o.after(o.next) {
		sent++
	}
	// What is left must not leave with a later batch, by when it is stale.
	for at, left := o.next, offered-sent; left > 0; at, left = o.after(at), left-1 {
		atomic.StoreUint32(&o.header(at).Status, unix.TP_STATUS_AVAILABLE)
	}
	return sent
}

func (o *outlet) waits(at int) bool {
	return atomic.LoadUint32(&o.header(at).Status)&(unix.TP_STATUS_SEND_REQUEST|unix.TP_STATUS_WRONG_FORMAT) != 0
}

// offer puts a frame in a slot, unless the kernel still has that.
func (o *outlet) offer(at int, frame []byte) bool {
	slot := o.slot(at)
	h, offload := o.header(at), slot[offloadAt:frameAt]
	if atomic.LoadUint32(&h.Status) != unix.TP_STATUS_AVAILABLE {
		return false
	}
	offload[0] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	// The kernel copies what is called the header, which costs less than lending it the slot's page.
	binary.NativeEndian.PutUint16(offload[2:], uint16(len(frame)))
	_, udpAt := layout(frame[ethernetSize:])
	binary.NativeEndian.PutUint16(offload[6:], uint16(ethernetSize+udpAt)) // Where UDP's checksum starts,
	binary.NativeEndian.PutUint16(offload[8:], 6)                          // and where it goes from there.
	h.Len = uint32(len(offload) + copy(slot[frameAt:], frame))
	h.Status = unix.TP_STATUS_SEND_REQUEST // Only this thread's system call reads it.
	return true
}
