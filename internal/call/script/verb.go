package script

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
	"stayline/internal/call/routing"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/lamps"
	"stayline/internal/sounds"
)

// Kind is what a Verb does.
type Kind uint8

// The kinds. The values are stored. Each has a function of the same name that makes its Verb.
const (
	Starts Kind = iota // No verb has it. It is in a program's first Outcome.
	Answers
	Plays
	Gathers
	Dials
	Waits
	Commits
	Records
	Asks
	PicksUp
	HangsUp
	Accepts
	Offers
)

// Verb is one thing that the cluster does with a caller.
type Verb struct {
	Kind     Kind                    `cbor:"1,keyasint"`
	Sounds   media.Sounds            `cbor:"2,keyasint,omitempty"`
	For      time.Duration           `cbor:"3,keyasint,omitempty"`
	To       directory.Destination   `cbor:"4,keyasint,omitempty"`
	Ahead    string                  `cbor:"5,keyasint,omitempty"`
	File     sounds.ID               `cbor:"6,keyasint,omitzero"`
	Txn      *notes.Txn              `cbor:"7,keyasint,omitempty"`
	Question Question                `cbor:"8,keyasint,omitzero"`
	Cause    routing.Failure         `cbor:"9,keyasint,omitzero"`
	News     media.Sounds            `cbor:"12,keyasint,omitempty"`
	Call     ident.CallID            `cbor:"13,keyasint,omitempty"`
	Agents   []directory.Destination `cbor:"120,keyasint,omitempty"`
	Keys     string                  `cbor:"121,keyasint,omitempty"`
	// Thrifty is for a Commit. A Wait, an Offer or an accepted caller's Answer after it begins without a save, since an heir gets the
	// same result again. The caller's ACK would wait behind that save.
	Thrifty bool `cbor:"122,keyasint,omitempty"`
	// Lenient has a Gather take a key that follows a fault, where a key lost before it could do no harm. It has an Answer
	// take a caller who cannot hear prompts, and a Play end when the caller holds.
	Lenient bool `cbor:"10,keyasint,omitempty"`
	// Urgent is for what stands between a caller and an emergency service. An Answer that finds no codec for prompts
	// fails and leaves the call up. A Gather lasts urgentTime at most, whatever the caller or the anchor does, and begins
	// again only after the first fault.
	Urgent bool `cbor:"11,keyasint,omitempty"`
}

// Answer gives the caller its 200, unless it has had one, and waits until it can hear.
func Answer() Verb { return Verb{Kind: Answers} }

// Accept is a lenient Answer that does not wait, so a Commit after it goes with the save that answers. An Answer must still come before a prompt that follows at once.
func Accept() Verb { return Verb{Kind: Accepts} }

// Play says something to its end. Keys that are pressed meanwhile are kept for the next Gather.
func Play(prompt media.Sounds) Verb { return Verb{Kind: Plays, Sounds: prompt} }

// Mention is a Play that waits for no hold, and so puts off no deadline or check of its program.
func Mention(prompt media.Sounds) Verb { return Verb{Kind: Plays, Sounds: prompt, Lenient: true} }

// Gather plays a prompt that a key interrupts, and waits so long after it for a first key. It takes keys until the
// program calls them Complete, or the caller pauses. An entry of which a key may have been lost is asked for again.
func Gather(prompt media.Sounds, wait time.Duration) Verb {
	return Verb{Kind: Gathers, Sounds: prompt, For: wait}
}

// After has a Gather say something first, such as what became of the last entry. That is left out if it has to ask again.
func (v Verb) After(news media.Sounds) Verb {
	v.News = news
	return v
}

// Dial puts the caller through to a destination of the script's tenant. If that is answered the script is over, or gives way
// to the destination's own, which gets the keys that were typed ahead.
func Dial(to directory.Destination, ahead string) Verb {
	return Verb{Kind: Dials, To: to, Ahead: ahead}
}

// Offer is Dial for agents that the call holds. They ring together, and the caller hears only the music meanwhile.
func Offer(agents []directory.Destination, ring time.Duration) Verb {
	return Verb{Kind: Offers, Agents: agents, For: ring}
}

// WaitFor is a Wait that any of the keys ends.
func WaitFor(keys string, d time.Duration) Verb { return Verb{Kind: Waits, For: d, Keys: keys} }

// Wait plays the call's music.
func Wait(d time.Duration) Verb { return Verb{Kind: Waits, For: d} }

// Commit takes holds and changes notes, once, in the same write as the call's save. Holds end with the script.
func Commit(txn notes.Txn) Verb { return Verb{Kind: Commits, Txn: &txn} }

// Thrift makes a Commit Thrifty.
func (v Verb) Thrift() Verb {
	v.Thrifty = true
	return v
}

// Record takes what the caller says until #, a long silence or the given time. It fails if the store lost more than a second of it.
func Record(file sounds.ID, longest time.Duration) Verb {
	return Verb{Kind: Records, File: file, For: longest}
}

// Ask puts a question. It fails if there is no answer in askTime.
func Ask(q Question) Verb { return Verb{Kind: Asks, Question: q} }

// PickUp has the caller answer the call that rings an extension. The script is over unless that fails.
func PickUp(extension string) Verb { return Verb{Kind: PicksUp, To: directory.Destination(extension)} }

// Retrieve is PickUp for a call that is parked in a slot.
func Retrieve(call ident.CallID, slot string) Verb {
	return Verb{Kind: PicksUp, Call: call, To: directory.Destination(slot)}
}

// HangUp ends the call. Before Answer it refuses the caller, or fails the transfer that led here.
func HangUp(cause routing.Failure) Verb { return Verb{Kind: HangsUp, Cause: cause} }

// Question has one of its fields. It is put again after a takeover, so it must do no harm twice.
type Question struct {
	Notes *notes.Query `cbor:"1,keyasint,omitempty"`
	// Seal asks for the file of a recording that has ended.
	Seal *sounds.ID `cbor:"2,keyasint,omitempty"`
	// Count asks how many notes there are.
	Count *notes.Span `cbor:"120,keyasint,omitempty"`
	// Set changes the provisioning.
	Set *directory.Setting `cbor:"3,keyasint,omitempty"`
	// Find asks for a call, and Tell gives others an order.
	Find *lamps.Search   `cbor:"150,keyasint,omitempty"`
	Tell *order.ForCalls `cbor:"151,keyasint,omitempty"`
}

// Reply answers a Question.
type Reply struct {
	Page  notes.Page
	Count int
	// File has no samples if nothing was recorded.
	File sounds.File
	// Refused says that the provisioning does not allow a Set.
	Refused bool
	// Found is empty if there is no such call.
	Found ident.CallID
	Told  *order.Answer
}

// Outcome is how a verb ended.
type Outcome struct {
	Of      Kind
	Failure routing.Failure
	Keys    string       // Of a Gather or a WaitFor; empty if the caller pressed none.
	Result  notes.Result // Of a Commit.
	Reply                // Of an Ask.
	// Unplayed says that a Gather without a wait has ended, and that a file in its prompt could not be had.
	Unplayed bool
	// Unconfirmed says that the caller may have been cut off during a prompt which its program Confirms.
	Unconfirmed bool
}

// Failed reports whether the verb could not be done. A Commit whose conditions were false has only its Result.
func (o *Outcome) Failed() bool { return o.Failure != routing.Failure{} }
