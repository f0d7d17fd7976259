package transport

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

const (
	// handleTime is how long a message that gets no answer is taken to be on its way to its call.
	handleTime = 100 * time.Millisecond
	// repeatTime is the age up to which an heir passes such a message on again.
	repeatTime = 5 * time.Second
	// maxUnhandled is in bytes. Past it the oldest messages go.
	maxUnhandled = 48 << 10
)

// unhandled lists the messages of a connection that a crash might lose, oldest first: requests that have had no
// response, and anything else that has only just come. Nobody repeats a message on a connection, so the next holder
// passes these on again. They may have been handled, and then look like retransmissions.
type unhandled []delivery

type delivery struct {
	data []byte
	at   time.Time
	keep time.Duration
	// callID and cseq are how a response's headers end. They are nil if none is expected.
	callID, cseq []byte
}

// repeated is a delivery in a parcel.
type repeated struct {
	Data []byte `cbor:"1,keyasint"`
	// Life is for how long it is still worth passing on.
	Life time.Duration `cbor:"2,keyasint"`
}

func (u *unhandled) add(message sipgo.Message, data []byte, age time.Duration) delivery {
	d := delivery{data: data, at: time.Now().Add(-age), keep: handleTime}
	if message.CSeq().MethodName == sipgo.INFO {
		d.keep = repeatTime // An heir that sees no response sends the digit again.
	}
	if request, is := message.(*sipgo.Request); is && !request.IsAck() {
		d.keep = txn.Timeout
		d.callID = []byte(": " + request.CallID().Value() + "\r\n")
		d.cseq = []byte(": " + strconv.FormatUint(uint64(request.CSeq().SeqNo), 10) + " " + string(request.Method) + "\r\n")
	}
	u.expire()
	*u = append(*u, d)
	size := 0
	for i, d := range slices.Backward(*u) {
		if size += len(d.data); size > maxUnhandled {
			*u = slices.Delete(*u, 0, i+1)
			break
		}
	}
	return d
}

func (d delivery) answeredBy(data []byte) bool {
	return d.cseq != nil && bytes.HasPrefix(data, statusLine) && bytes.Contains(data, d.cseq) && bytes.Contains(data, d.callID)
}

// answer removes the requests to which a message of ours responds.
func (u *unhandled) answer(data []byte) {
	*u = slices.DeleteFunc(*u, func(d delivery) bool { return d.answeredBy(data) })
}

func (u *unhandled) expire() {
	*u = slices.DeleteFunc(*u, func(d delivery) bool { return time.Since(d.at) > d.keep })
}

func (u *unhandled) list() (list []repeated) {
	u.expire()
	for _, d := range *u {
		life := repeatTime
		if d.cseq != nil {
			life = txn.Timeout
		}
		list = append(list, repeated{d.data, life - time.Since(d.at)})
	}
	return list
}
