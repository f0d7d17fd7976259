package capture

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/sip"
)

var hepDropped = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stayline_hep_dropped_total", Help: "Messages that did not reach the HEP collector because the queue was full or the send failed.",
})

const hepQueue = 4096

// ExportHEP sends each recorded message to a collector such as Homer, as HEP 3 over UDP, until ctx ends.
func (r *Recorder) ExportHEP(ctx context.Context, collector netip.AddrPort, node ident.NodeName) error {
	// Unconnected, so that neither a missing route nor a collector that is down is an error here.
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return err
	}
	defer socket.Close()
	queue := make(chan []byte, hepQueue)
	r.mu.Lock()
	r.exports = queue
	r.mu.Unlock()
	for {
		select {
		case <-ctx.Done():
			return nil
		case encoded := <-queue:
			if _, err := socket.WriteToUDPAddrPort(hepPacket(decode(encoded), node), collector); err != nil {
				hepDropped.Inc()
			}
		}
	}
}

// The generic chunk types of HEP 3.
const (
	chunkFamily          = 1
	chunkProtocol        = 2
	chunkSource          = 3
	chunkDestination     = 4
	chunkSource6         = 5
	chunkDestination6    = 6
	chunkSourcePort      = 7
	chunkDestinationPort = 8
	chunkSeconds         = 9
	chunkMicroseconds    = 10
	chunkPayloadType     = 11
	chunkAgentID         = 12
	chunkPayload         = 15
	chunkCorrelation     = 17
	chunkAgentName       = 19

	payloadSIP = 1
)

// hepPacket is "HEP3", the total length, and chunks of vendor, type, length and value.
func hepPacket(m Message, node ident.NodeName) []byte {
	from, to := m.Flow.Remote, m.Flow.Local
	if m.Sent {
		from, to = to, from
	}
	protocol := uint8(syscall.IPPROTO_TCP)
	if m.Flow.Transport == sip.UDP {
		protocol = syscall.IPPROTO_UDP
	}
	packet := []byte("HEP3\x00\x00")
	add := func(kind uint16, value any) {
		packet, _ = binary.Append(packet, binary.BigEndian, [3]uint16{0, kind, uint16(6 + binary.Size(value))})
		packet, _ = binary.Append(packet, binary.BigEndian, value) // Every value has a fixed size.
	}
	source, destination := uint16(chunkSource), uint16(chunkDestination)
	if from.Addr().Unmap().Is6() {
		source, destination = chunkSource6, chunkDestination6
	}
	add(chunkFamily, uint8(inet.Family(from.Addr().Unmap())))
	add(chunkProtocol, protocol)
	add(source, from.Addr().Unmap().AsSlice())
	add(destination, to.Addr().Unmap().AsSlice())
	add(chunkSourcePort, from.Port())
	add(chunkDestinationPort, to.Port())
	add(chunkSeconds, uint32(m.At.Unix()))
	add(chunkMicroseconds, uint32(m.At.Nanosecond()/1000))
	add(chunkPayloadType, uint8(payloadSIP))
	add(chunkAgentID, uint32(0))
	add(chunkAgentName, []byte(node))
	add(chunkCorrelation, []byte(m.Call))
	add(chunkPayload, m.Data)
	binary.BigEndian.PutUint16(packet[4:], uint16(len(packet)))
	return packet
}
