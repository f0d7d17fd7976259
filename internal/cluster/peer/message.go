// Package peer defines what servers say to each other about calls. A message may be lost when a server or
// a connection dies, so each is either repeated by its sender or covered by SIP's own timers.
package peer

import (
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/queue"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/trunk"
)

// Message has exactly one of its parts.
type Message struct {
	ToHolder *ToHolder      `cbor:"1,keyasint,omitempty"`
	ToOwner  *ToOwner       `cbor:"2,keyasint,omitempty"`
	Offer    *Offer         `cbor:"3,keyasint,omitempty"`
	Shipment *Shipment      `cbor:"4,keyasint,omitempty"`
	Lamps    *lamps.Message `cbor:"15,keyasint,omitempty"`
	// Unreached is a time in which the sender reached no end, and which is now over.
	Unreached *call.Outage `cbor:"16,keyasint,omitempty"`
	Refusals  *Refusals    `cbor:"17,keyasint,omitempty"`
	// Undrawn is a time in which the network did not yet deliver an address to the sender, or in which that was off its interface.
	// It also stands in for Unreached where that would not be true of all the sender's addresses.
	Undrawn *call.Unreached `cbor:"21,keyasint,omitempty"`
	// AskDelivery is for the holder of its address, and Delivered is the answer.
	AskDelivery *Delivery   `cbor:"30,keyasint,omitempty"`
	Delivered   *Delivery   `cbor:"31,keyasint,omitempty"`
	Invitation  *Invitation `cbor:"200,keyasint,omitempty" level:"1"`
	Copy        *Copy       `cbor:"180,keyasint,omitzero" level:"2"`
	Copied      *Copied     `cbor:"181,keyasint,omitzero" level:"2"`
	// Withdraw names an anchor whose audio its owner is about to cut.
	Withdraw *netip.AddrPort `cbor:"182,keyasint,omitzero" level:"2"`
	Turns    *trunk.Turns    `cbor:"195,keyasint,omitzero" level:"3"`
	Spooled  *Spooled        `cbor:"240,keyasint,omitzero" level:"4"`
	Kept     *Kept           `cbor:"241,keyasint,omitzero" level:"4"`
}

// Urgent reports whether it goes ahead of the receiver's other work. Holds and hang-ups wait for the copies, on a server that
// may not be busy, and a takeover's claims wait for the deliveries.
func (m *Message) Urgent() bool {
	return m.Copy != nil || m.Copied != nil || m.AskDelivery != nil || m.Delivered != nil
}

// Invitation asks the receiver to draw an address that the sender will then hand over. With a Progress, it is the answer.
type Invitation struct {
	IP       netip.Addr       `cbor:"1,keyasint"`
	Epoch    ident.Epoch      `cbor:"2,keyasint"` // That which the heir is to have; 0 takes the invitation back.
	Progress cluster.Progress `cbor:"3,keyasint,omitempty"`
}

// Delivery lists calls of a lost owner that have an end at an address. An answer keeps only those of which no
// connection there holds a message that its end may lack.
type Delivery struct {
	Lost  ident.Incarnation `cbor:"1,keyasint"`
	IP    netip.Addr        `cbor:"2,keyasint"`
	Calls []ident.CallID    `cbor:"3,keyasint,omitempty"`
}

// Spooled is an emergency call that has gone on past what the ledger has of it.
type Spooled struct {
	Call cluster.Owned `cbor:"1,keyasint"`
	// Value is the encoded call, and nil once it is over. Record is set if the ledger may lack it.
	Value  []byte          `cbor:"2,keyasint,omitempty"`
	Record *records.Record `cbor:"3,keyasint,omitempty"`
	At     time.Time       `cbor:"4,keyasint"` // When it was sent.
	// Stored withdraws the earlier ones for the call's id.
	Stored bool   `cbor:"5,keyasint,omitempty"`
	Number uint64 `cbor:"6,keyasint,omitempty"`
	// Notes are those of the writes that the ledger may lack, such as events and a recording's draft.
	Notes []SpooledNotes `cbor:"7,keyasint,omitempty" level:"5"`
	// Whole, in a file, is the copy from which that was made.
	Whole *Spooled `cbor:"8,keyasint,omitempty" level:"5"`
}

// SpooledNotes are the notes of one write.
type SpooledNotes struct {
	SavedAt time.Time   `cbor:"1,keyasint" level:"5"`
	Txns    []notes.Txn `cbor:"2,keyasint" level:"5"`
}

// Kept answers a Spooled that came from the call's owner.
type Kept struct {
	Call   ident.CallID `cbor:"1,keyasint"`
	Number uint64       `cbor:"2,keyasint"`
}

// Refusals are calls that the sender has lately refused. It has handed an address to the receiver.
type Refusals struct {
	Calls []ident.CallID `cbor:"1,keyasint"`
}

// ToHolder is an owner's order to the holder of a service address. It has one of Send, Install, Remove,
// Allocate and Ask.
type ToHolder struct {
	Call  ident.CallID      `cbor:"1,keyasint,omitempty"` // Empty for a stateless reply.
	Owner ident.Incarnation `cbor:"2,keyasint"`
	Epoch ident.Epoch       `cbor:"3,keyasint,omitempty"` // 0 until the call is admitted.
	IP    netip.Addr        `cbor:"4,keyasint"`
	// AddressEpoch is the newest that any server on the way knew. A holder whose view is older waits.
	AddressEpoch ident.Epoch `cbor:"5,keyasint,omitempty"`

	Send     *sip.Packet     `cbor:"6,keyasint,omitempty"`
	Install  *media.Spec     `cbor:"7,keyasint,omitempty"`
	Remove   *netip.AddrPort `cbor:"8,keyasint,omitempty"`
	Allocate *call.LegID     `cbor:"9,keyasint,omitempty"`
	Ask      *netip.AddrPort `cbor:"20,keyasint,omitempty"`
	// Leaves goes with Allocate.
	Leaves leg.Reserve `cbor:"170,keyasint,omitempty" level:"3"`
	// Flush asks only for an answer, which shows that the orders before it have been carried out.
	Flush bool `cbor:"21,keyasint,omitempty"`
	// Delivered, with Flush, wants no answer while a connection of the address holds a message of the call.
	Delivered bool `cbor:"22,keyasint,omitempty" level:"5"`
	// Stay asks that a drain keep the address for that long, until an end on it has had its carrier's turn.
	Stay time.Duration `cbor:"30,keyasint,omitempty"`
	// Ticket comes back in the answer to Install, Allocate or Flush. An Install without one gets no answer.
	Ticket uint64 `cbor:"10,keyasint,omitempty"`
	// Repeated says that the owner sends the packet again when the address moves, so that it need not follow the address.
	Repeated bool `cbor:"11,keyasint,omitempty"`
}

// ToOwner is for whoever owns the call now; a server that does not passes it on. It has one of the fields
// after Hops.
type ToOwner struct {
	Call ident.CallID `cbor:"1,keyasint"`
	Hops uint8        `cbor:"2,keyasint,omitempty"`

	SIP        *SIP          `cbor:"3,keyasint,omitempty"`
	Answer     *Answer       `cbor:"4,keyasint,omitempty"`
	Report     *media.Report `cbor:"5,keyasint,omitempty"`
	FlowFailed *sip.Flow     `cbor:"6,keyasint,omitempty"`
	// Untaken, with FlowFailed, is the message, if it is an INFO that no connection took.
	Untaken []byte `cbor:"30,keyasint,omitempty"`
	// Told is from another call.
	Told *order.Message `cbor:"150,keyasint,omitempty" level:"2"`
	// YieldTo asks that the call be handed to that server, for an attended transfer.
	YieldTo ident.Incarnation `cbor:"7,keyasint,omitempty"`
	// YieldFor, with YieldTo, is the call that asks. Instead says that the receiver has asked for a call which cannot come soon.
	YieldFor ident.CallID `cbor:"31,keyasint,omitempty" level:"5"`
	Instead  bool         `cbor:"32,keyasint,omitempty" level:"5"`
	HangUp   bool         `cbor:"8,keyasint,omitempty"`
	// Refused says that the caller has had 503 from a server that did not know of the call's admission.
	Refused bool `cbor:"9,keyasint,omitempty"`
	// Heard says that the message is replayed, and that its call has sent something since it first came.
	Heard bool `cbor:"-"`
	// Hint names agents that seem to be free for a caller in a queue.
	Hint *queue.Hint `cbor:"120,keyasint,omitempty" level:"2"`
}

// SIP is a message from an end. Between servers it travels as Data.
type SIP struct {
	Message sipgo.Message `cbor:"-"`
	Data    []byte        `cbor:"1,keyasint"`
	Flow    sip.Flow      `cbor:"2,keyasint"`
	// Caller is set on an authenticated first INVITE, which the receiver is to admit.
	Caller *auth.Caller `cbor:"3,keyasint,omitempty"`
	// Near, with Caller, is the service address of the phone that makes the call or will most likely take it.
	Near netip.Addr `cbor:"5,keyasint"`
	// Located, with Caller, is the look-up by which a carrier's call was placed, so that its owner need not repeat it.
	Located *Lookup `cbor:"21,keyasint,omitempty"`
	// Passed, with Caller, counts the servers that have left the decision on the call to another.
	Passed uint8 `cbor:"22,keyasint,omitempty"`
	// Rerouted says that the message names a call whose leg this call may have taken in a transfer.
	Rerouted bool `cbor:"4,keyasint,omitempty"`
	// Challenge answers a first INVITE with a stale nonce, unless that repeats one which was admitted.
	Challenge *sip.Packet `cbor:"-"`
	// At is when it reached the cluster. Age keeps that from lying in the future of a server whose clock is behind.
	At  time.Time     `cbor:"20,keyasint,omitzero"`
	Age time.Duration `cbor:"6,keyasint,omitempty"`
	// Late says that it came soon after an outage of its holder or its address, so that At may be long after it was sent.
	Late bool `cbor:"7,keyasint,omitempty"`
	// Calm is how long before At that outage was over; zero if even At is in doubt.
	Calm time.Duration `cbor:"41,keyasint,omitempty"`
	// After is that outage, if it was the holder's.
	After call.Outage `cbor:"23,keyasint,omitzero"`
	// MayBeThird says that a planned move may have lost one of its first two copies.
	MayBeThird bool `cbor:"40,keyasint,omitempty"`
}

// Received returns the message as its call takes it.
func (s *SIP) Received() call.Received {
	return call.Received{Message: s.Message, Flow: s.Flow, At: s.At, Late: s.Late, Calm: s.Calm, After: s.After, MayBeThird: s.MayBeThird}
}

// Lookup is where a phone was found.
type Lookup struct {
	Phone    call.Phone          `cbor:"1,keyasint"`
	Contacts []registrar.Contact `cbor:"2,keyasint"`
	// Premise is set if the contacts may be stale.
	Premise registrar.Premise `cbor:"140,keyasint,omitzero" level:"2"`
}

// Parse sets Message from Data, unless it is set.
func (s *SIP) Parse() (err error) {
	if s.Message == nil {
		s.Message, err = sip.Parse(s.Data)
	}
	return err
}

// Text returns Data, which it first sets from Message if need be.
func (s *SIP) Text() []byte {
	if s.Data == nil {
		s.Data = sip.Text(s.Message)
	}
	return s.Data
}

// Answer is a holder's answer to Install or Allocate.
type Answer struct {
	Ticket  uint64         `cbor:"1,keyasint"`
	Anchor  netip.AddrPort `cbor:"2,keyasint"`
	Refusal string         `cbor:"3,keyasint,omitempty"`
}

// Offer says that its sender has saved a call and stopped running it, and that the receiver may claim it.
type Offer struct {
	Call cluster.Owned `cbor:"1,keyasint"`
}

// Shipment carries connections to the server that is about to be given their address. It is never repeated.
// One without parcels is the receipt.
type Shipment struct {
	Ticket  uint64   `cbor:"1,keyasint"`
	Parcels [][]byte `cbor:"2,keyasint,omitempty"`
}
