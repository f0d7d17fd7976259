package trace

import (
	"bytes"
	"encoding/binary"
)

// Entry is logged when a caller in a menu hears a greeting begin, rings a phone, or has waited in vain for either.
type Entry struct {
	Call CallID `json:"call"`
	// Menu is where the caller has been since Started. It is empty before the first greeting.
	Menu    string `json:"menu,omitempty"`
	Started Time   `json:"started"`
	// Typed is the extension that it has begun to ask for, if any, and Reached the one that it heard or rang.
	Typed   string `json:"typed,omitempty"`
	Reached string `json:"reached,omitempty"`
}

// Message is what a caller said after a mailbox's beep.
type Message struct {
	From    Time `json:"from"`
	To      Time `json:"to"`
	Packets int  `json:"packets"`
	// Confirmed says that the caller was told that it was saved.
	Confirmed bool `json:"confirmed,omitempty"`
}

// Run is a stretch of a recording that has one end's packets, with none missing but a few.
type Run struct {
	Speaker EndID `json:"speaker"` // As Recorded gives it.
	From    Time  `json:"from"`
	To      Time  `json:"to"`
	// First and Last count among the packets that the end has sent.
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// Recorded returns the id as it reads in a recording of the call's audio, which has only one of µ-law's two zeros.
func (id CallID) Recorded() CallID {
	codes := binary.BigEndian.AppendUint32(nil, uint32(id))
	return CallID(binary.BigEndian.Uint32(bytes.ReplaceAll(codes, []byte{0x7f}, []byte{0xff})))
}
