package lamps

import (
	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

// Phone names an extension, or its mailbox.
type Phone struct {
	Tenant    string `cbor:"1,keyasint"`
	Extension string `cbor:"2,keyasint"`
}

// Dialog is a phone's part in a call.
type Dialog struct {
	Phone Phone `cbor:"1,keyasint"`
	// Tag is ours, and names the dialog in the whole cluster.
	Tag      string `cbor:"2,keyasint"`
	Early    bool   `cbor:"3,keyasint,omitempty"`
	Incoming bool   `cbor:"4,keyasint,omitempty"`
	// The rest is set while the phone rings, for a colleague who would pick the call up.
	CallID     string `cbor:"5,keyasint,omitempty"`
	PhoneTag   string `cbor:"6,keyasint,omitempty"`
	Caller     string `cbor:"7,keyasint,omitempty"` // A URI, as the phone itself is shown it.
	CallerName string `cbor:"8,keyasint,omitempty"`
	Groups     string `cbor:"9,keyasint,omitempty"` // Through which it is rung, with spaces between.
	// Since is when the call began to ring, in Unix milliseconds, and For the extension of the same tenant that waits.
	Since int64  `cbor:"10,keyasint,omitempty"`
	For   string `cbor:"11,keyasint,omitempty"`
	// Reached is when the call came to the phone's tenant, in Unix milliseconds; 0 if that is not known.
	Reached int64 `cbor:"120,keyasint,omitzero" level:"2"`
}

func (d Dialog) rings() bool { return d.Early && d.Incoming }

// Call is what a call's owner shows of it. One without dialogs is over.
type Call struct {
	ID      ident.CallID `cbor:"1,keyasint"`
	Epoch   ident.Epoch  `cbor:"2,keyasint"`
	Dialogs []Dialog     `cbor:"3,keyasint,omitempty"`
	// Left says that the owner has given the call up, and that another may show it next.
	Left bool `cbor:"4,keyasint,omitempty"`
}

// Message is what one server's lamps say to another's. It has one of its parts, and may be lost.
type Message struct {
	Watch    *watch    `cbor:"1,keyasint,omitempty"`
	News     *news     `cbor:"2,keyasint,omitempty"`
	Question *question `cbor:"3,keyasint,omitempty"`
	Answer   *answer   `cbor:"4,keyasint,omitempty"`
	Flash    *flash    `cbor:"5,keyasint,omitempty"`
	// Flashed gives a Flash back once its device has answered, or has a subscription that will tell it.
	Flashed *flash `cbor:"6,keyasint,omitempty"`
}

// watch asks for news of more tenants. One with no tenants Before it begins a session.
type watch struct {
	Session uint64   `cbor:"1,keyasint"`
	Before  int      `cbor:"2,keyasint,omitempty"`
	Tenants []string `cbor:"3,keyasint"`
}

// news is numbered within its session, from 1, and comes even when there is none. So a loss is always noticed.
type news struct {
	Session uint64 `cbor:"1,keyasint"`
	Seq     uint64 `cbor:"2,keyasint"`
	Tenants int    `cbor:"3,keyasint"` // How many the sender has been asked for.
	Calls   []Call `cbor:"4,keyasint,omitempty"`
	// Recent are phones of newly watched tenants whose calls changed just before.
	Recent    []Phone `cbor:"5,keyasint,omitempty"`
	Mailboxes []Phone `cbor:"6,keyasint,omitempty"` // Those that have changed in the store.
}

// Search is for a call that rings a phone or group, or any of a tenant if the extension is empty. It passes over the
// picker's own calls.
type Search struct {
	Phone  Phone  `cbor:"2,keyasint"`
	Picker string `cbor:"3,keyasint,omitempty"`
	// Talking asks instead for a call in which the phone is connected: the first whose id comes after After.
	Talking bool         `cbor:"150,keyasint,omitempty" level:"2"`
	After   ident.CallID `cbor:"151,keyasint,omitempty" level:"2"`
}

type question struct {
	Ticket uint64 `cbor:"1,keyasint"`
	Search
}

// answer has the call that has rung longest, if any does.
type answer struct {
	Ticket uint64       `cbor:"1,keyasint"`
	Call   ident.CallID `cbor:"2,keyasint,omitempty"`
	Since  int64        `cbor:"3,keyasint,omitempty"`
	// Left says that the call rang when the server gave it up, a moment ago.
	Left bool `cbor:"4,keyasint,omitempty"`
}

// flash has an address's holder tell a device of its mailbox, unless the device has subscribed to that.
type flash struct {
	Phone   Phone    `cbor:"1,keyasint"`
	Contact string   `cbor:"2,keyasint"`
	Flow    sip.Flow `cbor:"3,keyasint"`
	Device  string   `cbor:"4,keyasint,omitempty"`
	Ticket  uint64   `cbor:"5,keyasint,omitempty"` // The same in each repeat.
}
