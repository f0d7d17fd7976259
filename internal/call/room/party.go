// Package room is the program of one party in a conference room. A room has no call or master of its own: the ledger says
// who is in it and where it is mixed, and each party's call stores its own seat and mute.
package room

import (
	"strings"
	"time"

	"stayline/internal/call/order"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
)

// The orders to a party. Their To is the room's Name.
const (
	Mute   order.Action = "mute"
	Unmute order.Action = "unmute"
	Remove order.Action = "remove"
)

// The keys in a room. All but the first are for moderators.
const (
	muteKeys, lockKeys, removeKeys, muteOthersKeys = "*1", "*2", "*3", "*5"
)

// forever outlasts any call.
const forever = 1000 * time.Hour

// How a party's call ends, besides by a hang-up.
var (
	Removed  = routing.Failure{Status: 403, Cause: "removed"}
	WrongPIN = routing.Failure{Status: 403, Cause: "wrong_pin"}
	Locked   = routing.Failure{Status: 403, Cause: "room_locked"}
	Full     = routing.Failure{Status: 486, Cause: "room_full"}
)

// stage is what a party's verbs are for. The values are stored.
type stage uint8

const (
	atDoor stage = iota
	opening
	joining
	sitting
	locking
	removingLast
	mutingOthers
	removed
)

// Party is one caller's place in a room.
type Party struct {
	Extension      string `cbor:"1,keyasint"`
	Stage          stage  `cbor:"2,keyasint,omitempty"`
	Tries          int    `cbor:"3,keyasint,omitempty"`
	cluster.InRoom `cbor:"4,keyasint"`
	// Meeting is the one that it is in, or is trying to open or join. While it is locking, Locked is what it wants.
	Meeting Meeting `cbor:"6,keyasint,omitzero"`
	// Earlier is how many rooms at the extension were deleted before the one that let it in.
	Earlier uint64 `cbor:"20,keyasint,omitempty" level:"3"`
	// News is what it has yet to be told of an order.
	News media.Sounds `cbor:"7,keyasint,omitempty"`
}

func (p *Party) room(w script.World) Room {
	return named(w.Directory, w.Tenant, p.Extension, p.Earlier)
}

func (p *Party) roomName() string { return nameAfter(p.Extension, p.Earlier) }

func (p *Party) seated() bool { return p != nil && p.Stage >= sitting && p.Stage != removed }

// Mix returns the seat of a party, which may be nil.
func (p *Party) Mix() (mix media.Mix) {
	if p.seated() {
		mix = p.Meeting.Mix
		if mix.Hears = media.Floor; !p.Muted {
			mix.Speaks = media.Floor
		}
	}
	return mix
}

// Summary returns nil unless there is a party, and it is in its room.
func (p *Party) Summary() *cluster.InRoom {
	if !p.seated() {
		return nil
	}
	return new(p.InRoom)
}

// Obey takes an order for a party, which may be nil. It reports whether the verbs in progress are to give way.
func (p *Party) Obey(o order.Order) (cut bool, _ order.Refusal) {
	switch {
	case !p.seated() || p.roomName() != o.To:
		return false, "the call is not in that room"
	case o.Action == Remove:
		p.Stage = removed
		return true, ""
	case p.Muted == (o.Action == Mute):
		return false, ""
	}
	p.toggleMute()
	return p.Stage == sitting, ""
}

func (p *Party) toggleMute() {
	if p.Muted, p.News = !p.Muted, spoken.Unmuted; p.Muted {
		p.News = spoken.Muted
	}
}

// Next implements script.Program.
func (p *Party) Next(w script.World, last script.Outcome) []script.Verb {
	switch p.Stage {
	case atDoor, opening, joining:
		return p.enter(w, last)
	case locking:
		return p.lock(w, last)
	case removingLast, mutingOthers:
		return p.command(w, last)
	case removed:
		return append([]script.Verb{script.Commit(notes.Txn{Release: w.Held})}, leave(spoken.RoomRemoved, Removed)...)
	default:
		return p.takeKeys(w, last.Keys)
	}
}

// Complete implements script.Program.
func (p *Party) Complete(_ script.World, keys string) bool {
	if p.Stage == atDoor {
		return strings.HasSuffix(keys, "#")
	}
	return !strings.HasSuffix(keys, "*")
}

func (p *Party) takeKeys(w script.World, keys string) []script.Verb {
	query := p.room(w).Parties()
	switch keys = keys[max(0, len(keys)-len(muteKeys)):]; {
	case keys == muteKeys:
		p.toggleMute()
	case !p.Moderator:
	case keys == lockKeys:
		p.Stage, p.Tries, query = locking, 0, p.room(w).Query()
	case keys == removeKeys:
		p.Stage = removingLast
	case keys == muteOthersKeys:
		p.Stage = mutingOthers
	}
	if p.Stage == sitting {
		return p.sit("")
	}
	return read(query)
}

func (p *Party) sit(news media.Sounds) []script.Verb {
	gather := script.Gather("", forever).After(news + p.News)
	p.Stage, p.News, gather.Lenient = sitting, "", true
	return []script.Verb{gather}
}

func read(query notes.Query) []script.Verb {
	return []script.Verb{script.Ask(script.Question{Notes: &query})}
}

func leave(last media.Sounds, cause routing.Failure) []script.Verb {
	return []script.Verb{script.Mention(last), script.HangUp(cause)}
}
