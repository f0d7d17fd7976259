package room

import (
	"fmt"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

// Room names a room in the ledger. It has a note with its Meeting, and a hold for each party, in the order of their joining.
type Room string

// Of returns the present room at an extension of a present tenant.
func Of(dir directory.Directory, tenant, extension string) Room {
	return named(dir, tenant, extension, earlier(dir, tenant, extension))
}

// earlier counts the deleted rooms at an extension. Each had a name of its own, under which its meeting may go on.
func earlier(dir directory.Directory, tenant, extension string) uint64 {
	return dir.Deletions(directory.Ref{Kind: directory.KindRoom, Tenant: tenant, Name: extension})
}

func named(dir notes.Directory, tenant, extension string, earlier uint64) Room {
	return Room(notes.TenantOf(dir, tenant).Key("room/" + nameAfter(extension, earlier) + "/"))
}

// Name is what orders call the present room at an extension.
func Name(dir directory.Directory, tenant, extension string) string {
	return nameAfter(extension, earlier(dir, tenant, extension))
}

func nameAfter(extension string, earlier uint64) string {
	if earlier == 0 {
		return extension
	}
	return fmt.Sprintf("%s~%d", extension, earlier)
}

// Meeting lasts for as long as a room has a party. Its note stays until the next one replaces it.
type Meeting struct {
	Mix    media.Mix `cbor:"1,keyasint"` // It has no channels.
	Locked bool      `cbor:"3,keyasint,omitempty"`
}

const moderatorMark = "/moderator"

func (r Room) meetingKey() string { return string(r) + "meeting" }
func (r Room) seats() string      { return string(r) + "seat/" }

func (r Room) seat(call ident.CallID, at time.Time, moderator bool) string {
	name := fmt.Sprintf("%s%013d/%s", r.seats(), at.UnixMilli(), call)
	if moderator {
		name += moderatorMark
	}
	return name
}

func isModerators(seat string) bool { return strings.HasSuffix(seat, moderatorMark) }

func (r Room) fewerThan(parties int) notes.Condition {
	return notes.Condition{Key: notes.HoldKey(r.seats()), Test: notes.Fewer, N: int64(parties)}
}

// Parties asks for the holds of the room's parties.
func (r Room) Parties() notes.Query {
	return notes.Query{Prefix: notes.HoldKey(r.seats()), Limit: directory.MaxParties}
}

// Query asks for what Read takes.
func (r Room) Query() notes.Query { return notes.Named(r.meetingKey()) }

// Read returns the room's last meeting, and the condition that this has not changed.
func (r Room) Read(page notes.Page) (Meeting, notes.Condition) {
	value := page.Value(r.meetingKey())
	meeting, _ := codec.Decode[Meeting](value) // A room that was never used has the zero Meeting.
	return meeting, notes.Condition{Key: r.meetingKey(), Value: value}
}

// Put returns the transaction that stores a meeting.
func (r Room) Put(meeting Meeting, conditions ...notes.Condition) notes.Txn {
	return notes.Txn{If: conditions, Put: []notes.Note{{Key: r.meetingKey(), Value: codec.Encode(meeting)}}}
}
