package transport

import (
	"bytes"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
	"stayline/internal/sip/txn"
)

// maxParcel fits one message between servers. It holds maxFrozen, maxUnhandled and half a message.
const maxParcel = 208 << 10

// parcel is all that the next holder of an address needs to go on with a connection. A holder that is alive
// packs one when the address leaves. Against a crash it keeps one on a backup server, as the connection's mark.
type parcel struct {
	Flow sip.Flow `cbor:"1,keyasint"`
	// Epoch is the address's. Only the very next holder may use a packed parcel: a later one cannot know what was sent
	// since. For a mark, the Backup sees to that.
	Epoch     ident.Epoch      `cbor:"2,keyasint"`
	TCP       tcprepair.State  `cbor:"3,keyasint"`
	TLS       *tlsrecord.State `cbor:"4,keyasint,omitempty"`
	Unhandled []repeated       `cbor:"5,keyasint,omitempty"`
	// Unread follows Unhandled, and may end in the middle of a message.
	Unread []byte  `cbor:"6,keyasint,omitempty"`
	Stored bool    `cbor:"7,keyasint,omitempty"`
	Kept   bool    `cbor:"8,keyasint,omitempty"`
	Urge   urgency `cbor:"9,keyasint,omitempty"`
	// Obstacle says why the connection cannot go on. The parcel then has only Flow and Epoch.
	Obstacle obstacle `cbor:"10,keyasint,omitempty"`
	// Name is the stream's. One that the last release dialled has none, and so carries no request of ours.
	Name string `cbor:"11,keyasint,omitempty"`
	// Calls may have messages among the unacknowledged bytes, and are told if those never arrive.
	Calls []ident.CallID `cbor:"12,keyasint,omitempty"`
	// Replaced says that its phone has another flow.
	Replaced bool `cbor:"13,keyasint,omitempty"`
	// Quiet is for how long nothing had been read, and HoldsBack that the peer may still have bytes from an outage.
	Quiet     time.Duration `cbor:"14,keyasint,omitempty"`
	HoldsBack bool          `cbor:"15,keyasint,omitempty"`
}

// obstacle is why a connection is reset rather than adopted. Its values label a metric.
type obstacle string

const (
	noBackup    obstacle = "no_backup"
	oldCipher   obstacle = "cipher" // Of a server that runs another release.
	farBehind   obstacle = "behind"
	noSocket    obstacle = "socket"
	overLimit   obstacle = "limit"
	missedBytes obstacle = "gap"
)

// encode reports whether the result can be gone on with.
func (p parcel) encode() (data []byte, whole bool) {
	if p.Obstacle == "" && len(p.TCP.Unacknowledged) <= maxParcel {
		if data = codec.Encode(p); len(data) <= maxParcel {
			return data, true
		}
	}
	if p.Obstacle == "" {
		p.Obstacle = farBehind
	}
	return codec.Encode(parcel{Flow: p.Flow, Epoch: p.Epoch, Obstacle: p.Obstacle}), false
}

// input returns what the next reader begins with, and when each of its unhandled messages came, if that is a request.
func (p parcel) input(age time.Duration) (input []byte, arrivals []time.Time) {
	for _, message := range p.Unhandled {
		if message.Life > age {
			input, arrivals = append(input, message.Data...), append(arrivals, clock.Now().Add(message.Life-txn.Timeout-age))
		}
	}
	return append(input, p.Unread...), arrivals
}

// urgency orders connections for adoption: those in a call first, and then by the time of their last call.
type urgency int64

const inCall urgency = 1 << 62

// after returns the urgency once a packet has been sent. It goes by the last message alone, so a phone that ends
// one of two calls falls back to the front of the idle ones.
func (u urgency) after(packet sip.Packet) urgency {
	if packet.Call == "" {
		return u
	}
	u = urgency(clock.Now().UnixMilli())
	if bytes.Contains(packet.Data, []byte(" BYE\r\n")) || bytes.Contains(packet.Data, []byte(" CANCEL\r\n")) {
		return u
	}
	return u | inCall
}
