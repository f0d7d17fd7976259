package call

import (
	"stayline/internal/call/codes"
	"stayline/internal/call/menu"
	"stayline/internal/call/parking"
	"stayline/internal/call/queue"
	"stayline/internal/call/room"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/call/supervisor"
	"stayline/internal/call/voicemail"
	"stayline/internal/provision/directory"
)

// program has one of its fields. A new feature is a script.Program with a field here, and a kind of routing.Target that leads to it.
type program struct {
	Choice    *helpOrPickup      `cbor:"1,keyasint,omitempty"`
	Menu      *menu.Menu         `cbor:"2,keyasint,omitempty"`
	Deposit   *voicemail.Deposit `cbor:"3,keyasint,omitempty"`
	Session   *voicemail.Session `cbor:"4,keyasint,omitempty"`
	Parked    *parking.Parked    `cbor:"5,keyasint,omitempty"`
	Retrieval *parking.Retrieval `cbor:"6,keyasint,omitempty"`
	Change    *codes.Change      `cbor:"7,keyasint,omitempty"`
	Caller    *queue.Caller      `cbor:"120,keyasint,omitempty"`
	Callback  *queue.Callback    `cbor:"121,keyasint,omitempty"`
	Login     *queue.Login       `cbor:"122,keyasint,omitempty"`

	Party      *room.Party            `cbor:"150,keyasint,omitempty"`
	Supervisor *supervisor.Supervisor `cbor:"151,keyasint,omitempty"`
}

func (p *program) running() script.Program {
	switch {
	case p.Choice != nil:
		return p.Choice
	case p.Menu != nil:
		return p.Menu
	case p.Deposit != nil:
		return p.Deposit
	case p.Session != nil:
		return p.Session
	case p.Caller != nil:
		return p.Caller
	case p.Callback != nil:
		return p.Callback
	case p.Login != nil:
		return p.Login
	case p.Parked != nil:
		return p.Parked
	case p.Party != nil:
		return p.Party
	case p.Supervisor != nil:
		return p.Supervisor
	case p.Retrieval != nil:
		return p.Retrieval
	}
	return p.Change
}

// programFor returns the one that answers a target of a hunt.
func (s *step) programFor(target routing.Target, caller routing.Party) program {
	switch target.Kind {
	case routing.Menu:
		return program{Menu: &menu.Menu{Extension: target.Name}}
	case routing.Mailbox:
		return program{Deposit: &voicemail.Deposit{Extension: target.Name}}
	case routing.Queue:
		return program{Caller: &queue.Caller{Queue: target.Name, Dialled: s.dialledFor(target), Label: target.Label}}
	case routing.Parking:
		return program{Parked: &parking.Parked{By: s.parker(target)}}
	case routing.Room:
		return program{Party: &room.Party{Extension: target.Name}}
	case routing.Supervised:
		return program{Supervisor: supervisor.New(target.Name)}
	case routing.Slot:
		if s.Transfer == nil {
			return program{Retrieval: &parking.Retrieval{Slot: target.Name}}
		}
		return program{Parked: &parking.Parked{Slot: target.Name, By: s.parker(target)}}
	}
	if _, has := s.Directory.Mailbox(target.Tenant, caller.Extension); has && target.Name == directory.OwnMailboxCode && caller.Tenant == target.Tenant {
		return program{Session: voicemail.NewSession(caller.Extension)}
	}
	return program{Session: voicemail.NewSession("")}
}

// parker returns the phone of the target's tenant that is transferring the call, if one is.
func (s *step) parker(target routing.Target) string {
	if s.Transfer == nil || s.Transfer.Party.Tenant != target.Tenant {
		return ""
	}
	return s.Transfer.Party.Extension
}

// slot returns the one in which the call is parked, if it is.
func (p *scripted) slot() (slot Phone, parked bool) {
	if p == nil || p.Program.Parked == nil || !p.Program.Parked.Has {
		return Phone{}, false
	}
	return Phone{Tenant: p.Target.Tenant, Extension: p.Program.Parked.Slot}, true
}

// forTransferee returns what a transferee is given in place of a transferor who has called the script. It hears that from
// the start, and so is not let into a mailbox that the transferor has opened. It gets the slot that the transferor was told.
func (p *scripted) forTransferee() (target routing.Target, allowed bool) {
	target = p.Target
	if slot, parked := p.slot(); parked {
		target.Kind, target.Name = routing.Slot, slot.Extension
	}
	return target, p.Program.Choice == nil && p.Program.Supervisor == nil && p.Program.Retrieval == nil && p.Program.Change == nil &&
		p.Program.Login == nil && p.Program.Callback == nil
}
