package rig

import (
	"encoding/base64"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	period = 20 * time.Millisecond
	// Suite is that of encrypted ends.
	Suite               = "AES_CM_128_HMAC_SHA1_80"
	keySize, saltSize   = 16, 14
	firstPort, lastPort = 10000, 60000
)

// End is a phone, or one call's port at a carrier.
type End struct {
	At     netip.AddrPort
	Server int
	// Anchor is where it sends. ListenKey is the SDES key of what it gets; a relay may replace either.
	Anchor              netip.AddrPort
	SpeakKey, ListenKey string // Empty for plain RTP.
	// Chair is the first end of its room, if it is in one.
	Chair *int

	ssrc, sequence uint32
	phase          time.Duration // Within the period.
	payloadType    uint8
	payloadSize    int
	// It is silent for pause packets in each cycle, from an offset.
	cycle, pause, offset int
}

type workload struct {
	calls, servers int
	room           int
	srtp           bool
	across         float64
	seed           uint64
}

// ends draws uneven traffic. Each call joins a phone in one of 500 offices to one of a few carrier
// gateways, the first of which has half the calls. A gateway sends in bursts each 2 ms, as a DSP board does.
// A tenth of the calls are G.729, and a tenth of the phones suppress silence.
func (w workload) ends() []End {
	random := rand.New(rand.NewPCG(w.seed, 0))
	key := func() string {
		raw := make([]byte, keySize+saltSize)
		for i := range raw {
			raw[i] = byte(random.Uint32())
		}
		return base64.StdEncoding.EncodeToString(raw)
	}
	ends, anchors := make([]End, 0, 2*w.calls), make([][]netip.AddrPort, w.servers)
	for i := range anchors {
		for _, ip := range ServiceIPs(i) {
			for _, n := range random.Perm((32768 - firstPort) / 2) {
				anchors[i] = append(anchors[i], netip.AddrPortFrom(ip, uint16(firstPort+2*n)))
			}
		}
	}
	for call := range w.calls {
		phone := End{payloadSize: 160, Server: call % w.servers}
		if random.IntN(10) == 0 {
			phone.payloadType, phone.payloadSize = 18, 20
		}
		carrier, gateway := phone, random.IntN(2)*(1+random.IntN(7))
		phone.At = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(1 + random.IntN(2)), byte(1 + random.IntN(250))}), uint16(firstPort+2*call))
		phone.phase = time.Duration(random.Int64N(int64(period)))
		if random.IntN(10) == 0 {
			phone.cycle = 100 + random.IntN(200)
			phone.pause, phone.offset = phone.cycle/2, random.IntN(phone.cycle)
		}
		if w.srtp {
			phone.SpeakKey, phone.ListenKey = key(), key()
		}
		carrier.At = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, 0, byte(1 + gateway)}), uint16(firstPort+2*call))
		carrier.phase = time.Duration(random.IntN(10))*2*time.Millisecond + time.Duration(gateway)*250*time.Microsecond
		if across, other := random.Float64() < w.across, random.IntN(max(1, w.servers-1)); across {
			carrier.Server = (phone.Server + 1 + other) % w.servers
		}
		for _, e := range []End{phone, carrier} {
			e.Anchor, anchors[e.Server] = anchors[e.Server][0], anchors[e.Server][1:]
			e.ssrc, e.sequence = random.Uint32(), random.Uint32N(60000)
			ends = append(ends, e)
		}
	}
	w.seat(ends)
	return ends
}
