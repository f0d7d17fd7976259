// Package mailbox says how mailboxes and their messages are notes of the ledger. It only makes queries and transactions,
// and reads their answers, so a call's step can use it. The call sets each transaction's Number.
//
// To take a message, a call commits Draft.Begin and then records. If the caller hangs up, or the call ends in any other
// way, that is all: the cluster seals and delivers each draft whose call has ended. To confirm the message to the caller,
// the call seals the recording itself and commits Draft.Deliver. Either way the message exists once, as its draft is gone.
package mailbox

import (
	"strconv"
	"strings"

	"stayline/internal/base/codec"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

// The keys of a tenant's notes, after the tenant's own prefix.
const (
	usedKey      = "sound-bytes" // A count of what its messages and greetings take.
	boxesPrefix  = "mailbox/"    // Then an extension, a slash and one of the parts below.
	messagesPart = "message/"    // Then an extension, a slash, a time and a recording.
)

// The parts of a mailbox. Each is a note.
const (
	greetingPart = "greeting"
	pinPart      = "pin"
	guessesPart  = "guesses"
	totalPart    = "total" // Counts.
	newPart      = "new"
	parts        = 5
)

// LampPrefix begins the keys of the counts that say which mailboxes' lamps are to be told of a change.
const LampPrefix = "lamp/"

// Box is the mailbox of a phone or a group.
type Box struct {
	Tenant    notes.Tenant `cbor:"1,keyasint" level:"2"`
	Extension string       `cbor:"2,keyasint" level:"2"`
	// Earlier is how many mailboxes at the extension were closed before this one.
	Earlier uint32 `cbor:"3,keyasint,omitempty" level:"2"`
}

// Directory is the part of the provisioning that knows former mailboxes.
type Directory interface {
	notes.Directory
	MailboxChanges(tenant, extension string) (closed, resets uint32)
}

// Of returns the present mailbox at an extension of a present tenant.
func Of(dir Directory, tenant, extension string) Box {
	closed, _ := dir.MailboxChanges(tenant, extension)
	return Box{notes.TenantOf(dir, tenant), extension, closed}
}

// Closed reports whether the mailbox was taken from its phone or group. A directory that is behind says no.
func (b Box) Closed(dir Directory) bool {
	return Of(dir, b.Tenant.Name, b.Extension).Earlier > b.Earlier
}

// countMark stands between a name and its count. No extension or PIN holds it.
const countMark = "~"

// Fits reports whether a text can stand for an extension in a key.
func Fits(extension string) bool { return !strings.ContainsAny(extension, "/"+countMark) }

// counted tells a name from its earlier uses.
func counted(name string, earlier uint32) string {
	if earlier == 0 {
		return name
	}
	return name + countMark + strconv.FormatUint(uint64(earlier), 10)
}

func (b Box) name() string { return counted(b.Extension, b.Earlier) }

func (b Box) key(part string) string { return b.Tenant.Key(boxesPrefix + b.name() + "/" + part) }

// BoxOf returns the mailbox that a note of a mailbox, of a message or under LampPrefix belongs to.
func BoxOf(key string) (Box, bool) {
	tenant, rest, ok := notes.ParseKey(strings.TrimPrefix(key, LampPrefix))
	kind, rest, _ := strings.Cut(rest, "/")
	name, _, _ := strings.Cut(rest, "/")
	extension, count, _ := strings.Cut(name, countMark)
	earlier, _ := strconv.ParseUint(count, 10, 32) // The first mailbox has no count.
	return Box{tenant, extension, uint32(earlier)}, ok && (kind+"/" == boxesPrefix || kind+"/" == messagesPart)
}

// State is a mailbox as it was read, but for its messages. It is small enough for a call to keep.
type State struct {
	Box      Box          `cbor:"1,keyasint" level:"2"`
	New      int          `cbor:"2,keyasint,omitempty" level:"2"`
	Saved    int          `cbor:"3,keyasint,omitempty" level:"2"`
	Greeting *sounds.File `cbor:"4,keyasint,omitempty" level:"2"`
	PIN      *PIN         `cbor:"5,keyasint,omitempty" level:"2"`
	Guesses  *Guesses     `cbor:"6,keyasint,omitempty" level:"2"`
}

// Query asks for what Read needs.
func (b Box) Query() notes.Query { return notes.Query{Prefix: b.key(""), Limit: parts} }

// Read returns the mailbox's state. One that was never used has no notes, and is empty.
func (b Box) Read(page notes.Page) State {
	total, unheard := int(notes.Count(page.Value(b.key(totalPart)))), int(notes.Count(page.Value(b.key(newPart))))
	return State{
		Box: b, New: unheard, Saved: total - unheard, Greeting: decode[sounds.File](page.Value(b.key(greetingPart))),
		PIN: decode[PIN](page.Value(b.key(pinPart))), Guesses: decode[Guesses](page.Value(b.key(guessesPart))),
	}
}

// SetGreeting names a sealed greeting, which Draft.Begin began, or removes the greeting for nil. It fails if the
// greeting has changed since the state was read.
func (s State) SetGreeting(file *sounds.File) (txn notes.Txn) {
	key := s.Box.key(greetingPart)
	swap(&txn, key, s.Greeting, file)
	if s.Greeting != nil {
		sounds.Forget(&txn, *s.Greeting)
		s.Box.use(&txn, -s.Greeting.Samples)
	}
	if file != nil {
		sounds.Keep(&txn, *file, key)
		s.Box.use(&txn, file.Samples)
	}
	return txn
}

// Relight has the phones at the mailbox's extension told how their present one stands.
func (b Box) Relight() notes.Txn {
	return notes.Txn{Add: []notes.Addend{{Key: LampPrefix + b.key(""), N: 1}}}
}

func (b Box) use(txn *notes.Txn, bytes int) {
	txn.Add = append(txn.Add, notes.Addend{Key: UsedKey(b.Tenant), N: int64(bytes)})
}

// swap makes a transaction replace a note, and fail unless that is still as it was.
func swap[T any](txn *notes.Txn, key string, was, value *T) {
	txn.If = append(txn.If, notes.Condition{Key: key, Value: encode(was)})
	txn.Put = append(txn.Put, notes.Note{Key: key, Value: encode(value)})
}

func encode[T any](value *T) []byte {
	if value == nil {
		return nil
	}
	return codec.Encode(value)
}

// decode returns nil for a note that does not exist. The ledger's files are checksummed, so every other one can be read.
func decode[T any](value []byte) *T {
	decoded, err := codec.Decode[T](value)
	if err != nil {
		return nil
	}
	return &decoded
}
