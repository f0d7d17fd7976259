package order

import (
	"stayline/internal/base/ident"
	"stayline/internal/media"
)

// ForCalls is an order that one call gives to others. It has no key, and is repeated until each has answered, so it must do no harm twice.
type ForCalls struct {
	Order Order          `cbor:"1,keyasint"`
	Calls []ident.CallID `cbor:"2,keyasint"`
}

// Message carries such an order, or else its answer. It may be lost.
type Message struct {
	From ident.CallID `cbor:"1,keyasint"`
	// Serial rises with each order that a call gives, and comes back with the answer.
	Serial uint32  `cbor:"2,keyasint"`
	Order  *Order  `cbor:"3,keyasint,omitempty"`
	Answer *Answer `cbor:"4,keyasint,omitempty"`
}

// Answer follows the save that carried an order out.
type Answer struct {
	Refusal Refusal `cbor:"1,keyasint,omitempty"`
	// Mix is where a call that is supervised can be heard.
	Mix media.Mix `cbor:"2,keyasint,omitzero"`
}

// Reply returns a call's answer to the message.
func (m *Message) Reply(from ident.CallID, answer Answer) Message {
	return Message{From: from, Serial: m.Serial, Answer: &answer}
}
