package directory

import (
	"cmp"
	"net/mail"
	"strings"
	"time"

	"stayline/internal/base/limit"
)

// Voicemail is the mailbox of a phone or a group.
type Voicemail struct {
	// PIN opens the mailbox from any phone. It stays if omitted.
	PIN string `yaml:"pin,omitempty" json:"pin,omitempty"`
	// Email gets each message, with its sound attached.
	Email       string         `yaml:"email,omitempty" json:"email,omitempty"`
	MaxMessages limit.Positive `yaml:"max_messages,omitempty" json:"max_messages,omitempty" minimum:"1"`
	MaxSeconds  limit.Positive `yaml:"max_s,omitempty" json:"max_s,omitempty" minimum:"1"`
}

// OwnMailboxCode opens the calling phone's mailbox, and AnyMailboxCode asks which. Either may be a Destination.
const (
	OwnMailboxCode = "*97"
	AnyMailboxCode = "*98"
)

const (
	mailboxScheme = "voicemail"

	defaultMessages       = 100
	maxMessages           = 10_000
	defaultMessageSeconds = 300
	maxMessageSeconds     = 3600
	maxMessageDays        = 36_500
	defaultStorageMB      = 1000
)

var (
	pin           = secretForm(`\d{4,12}`, "4 to 12 digits")
	mailboxTarget = newForm(mailboxScheme+`:[\w*+][\w.*+-]*`, "written as voicemail:EXTENSION")
)

// Room is how many messages the mailbox holds.
func (v Voicemail) Room() int { return cmp.Or(int(v.MaxMessages), defaultMessages) }

// Longest is the length at which a message is ended.
func (v Voicemail) Longest() time.Duration {
	return time.Duration(cmp.Or(v.MaxSeconds, defaultMessageSeconds)) * time.Second
}

// Quota is how many bytes the tenant's messages and recorded greetings may take.
func (t Tenant) Quota() int64 { return int64(cmp.Or(t.StorageMB, defaultStorageMB)) * 1e6 }

// MailboxOf returns the destination that takes a message for an extension.
func MailboxOf(extension string) Destination { return Destination(mailboxScheme + ":" + extension) }

// Mailbox returns the extension of a destination such as "voicemail:100".
func (d Destination) Mailbox() (extension string, is bool) {
	return strings.CutPrefix(string(d), mailboxScheme+":")
}

// Mailbox implements Directory.
func (s *Snapshot) Mailbox(tenant, extension string) (Voicemail, bool) {
	phone, _ := s.Phone(tenant, extension)
	group, _ := s.Group(tenant, extension)
	if box := cmp.Or(phone.Voicemail, group.Voicemail); box != nil {
		return *box, true
	}
	return Voicemail{}, false
}

func (v *Voicemail) withoutPIN() *Voicemail {
	if v != nil {
		v = new(*v)
		v.PIN = ""
	}
	return v
}

// mailbox checks one, and returns it as it is stored.
func (e *edit) mailbox(at place, given, old *Voicemail) *Voicemail {
	if given == nil {
		return nil
	}
	box := *given
	if old != nil {
		box.PIN = cmp.Or(box.PIN, e.kept("voicemail.pin", old.PIN))
	}
	if box.PIN != "" && !pin.fits(box.PIN) {
		e.fail(at, "voicemail.pin", "pin must be %s", pin.wanted)
	}
	if box.Email != "" && !isMailAddress(box.Email) {
		e.fail(at, "voicemail.email", "email %.80q must be one address, such as ann@acme.example", box.Email)
	}
	e.positive(at, "voicemail.max_messages", box.MaxMessages, maxMessages)
	e.positive(at, "voicemail.max_s", box.MaxSeconds, maxMessageSeconds)
	return &box
}

func isMailAddress(given string) bool {
	address, err := mail.ParseAddress(given)
	return err == nil && address.Address == given && text.fits(given)
}

// closesMailbox reports whether the phone or group at a key had a mailbox, and has none any more.
func (e *edit) closesMailbox(next *Snapshot, key string) bool {
	if kind := Kind(key[0]); kind != KindPhone && kind != KindGroup {
		return false
	}
	if old := e.base.table.Get(key); old == nil || isBarePhone(old) {
		return false
	}
	box := refOf(key)
	box.Kind = kindMailbox
	return e.base.has(box) && !next.has(box)
}
