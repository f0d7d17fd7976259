package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// roomsAPI shows and controls the meetings in conference rooms.
type roomsAPI struct{ *callsAPI }

func roomRoutes(r router, s roomsAPI) {
	const meeting = "/v1/tenants/{tenant}/rooms/{name}/meeting"
	const party = meeting + "/parties/{id}"
	handle(r, route{pattern: "GET " + meeting, summary: "Get who is in a conference room", access: tenants}, s.getMeeting)
	register(r, route{pattern: "PATCH " + meeting, summary: "Lock or unlock a conference room", access: tenants}, s.lockMeeting)
	register(r, route{pattern: "PATCH " + party, summary: "Mute or unmute a party", access: tenants}, s.muteParty)
	register(r, route{pattern: "DELETE " + party, summary: "Remove a party from its room", access: tenants}, s.removeParty)
}

// directoryWith returns the latest directory, if that has the room.
func (s roomsAPI) directoryWith(ctx context.Context, in InTenant) (*directory.Snapshot, error) {
	dir, err := s.provisioning.latest(ctx)
	if err == nil {
		_, err = find(ctx, dir, directory.Ref{Kind: directory.KindRoom, Tenant: in.Tenant, Name: in.Name})
	}
	return dir, err
}

func (s roomsAPI) room(ctx context.Context, in InTenant) (room.Room, error) {
	dir, err := s.directoryWith(ctx, in)
	if err != nil {
		return "", err
	}
	return room.Of(dir, in.Tenant, in.Name), nil
}

// read returns a room's last meeting, with the condition that this has not changed, and then its parties' holds.
func (s roomsAPI) read(ctx context.Context, r room.Room) (room.Meeting, notes.Condition, []notes.Note, error) {
	page, err := ledger.Get(ctx, s.Ledger, new(ledger.FindNotes(r.Query())))
	seats, seatsErr := ledger.Get(ctx, s.Ledger, new(ledger.FindNotes(r.Parties())))
	meeting, unchanged := r.Read(notes.Page(page))
	return meeting, unchanged, seats.Notes, cmp.Or(err, seatsErr)
}

func (s roomsAPI) getMeeting(ctx context.Context, in *InTenant) (api.Meeting, error) {
	r, err := s.room(ctx, *in)
	if err != nil {
		return api.Meeting{}, err
	}
	meeting, _, seats, err := s.read(ctx, r)
	shown := api.Meeting{Parties: make([]api.Party, len(seats))}
	if err != nil || len(seats) == 0 {
		return shown, err
	}
	mix := meeting.Mix
	shown.Locked, shown.Mixer = meeting.Locked, mix.Server(s.View()).Name
	var reads errgroup.Group
	for i, seat := range seats {
		reads.Go(func() (err error) {
			_, id := seat.Holder()
			shown.Parties[i], err = s.party(ctx, id)
			return err
		})
	}
	err = reads.Wait()
	shown.Parties = slices.DeleteFunc(shown.Parties, func(p api.Party) bool { return p.Call == "" })
	return shown, err
}

// party returns none for a call that has just left.
func (s roomsAPI) party(ctx context.Context, id ident.CallID) (api.Party, error) {
	found, err := ledger.Get(ctx, s.Ledger, &ledger.GetCall{ID: id})
	if err != nil || len(found.Calls) == 0 {
		return api.Party{}, err
	}
	owned, err := found.Calls[0].Owned()
	in := owned.Summary.InRoom
	if in == nil {
		return api.Party{}, err
	}
	return api.Party{Call: id, From: in.From, JoinedAt: in.Since.UTC(), Muted: in.Muted, Moderator: in.Moderator}, nil
}

func (s roomsAPI) lockMeeting(ctx context.Context, in *putInTenant[api.Lock]) (*none, error) {
	if in.Body.Locked == nil {
		return nil, refuse(http.StatusUnprocessableEntity, "give locked as true or false")
	}
	r, err := s.room(ctx, in.InTenant)
	for settled := false; err == nil && !settled; {
		settled, err = s.tryLock(ctx, r, *in.Body.Locked)
	}
	return nil, err
}

func (s roomsAPI) tryLock(ctx context.Context, r room.Room, locked bool) (settled bool, _ error) {
	meeting, unchanged, seats, err := s.read(ctx, r)
	switch {
	case err != nil:
		return false, err
	case len(seats) == 0 && locked:
		return false, refuse(http.StatusConflict, "the room is empty, and a lock lasts only as long as a meeting")
	case len(seats) == 0 || meeting.Locked == locked:
		return true, nil
	}
	meeting.Locked = locked
	_, err = ledger.Do(ctx, s.Ledger, &ledger.Commit{Txns: []notes.Txn{r.Put(meeting, unchanged)}})
	return false, err
}

// PartyName is part of the input of operations on one party.
type PartyName struct {
	InTenant
	ID ident.CallID `path:"id"`
	Keyed
}

type muteInput struct {
	PartyName
	Body api.Mute
}

func (s roomsAPI) orderParty(ctx context.Context, in PartyName, action order.Action) (*none, error) {
	dir, err := s.directoryWith(ctx, in.InTenant)
	if err != nil {
		return nil, err
	}
	return nil, s.order(ctx, OrderTo{ID: in.ID, Keyed: in.Keyed, Tenant: in.Tenant}, order.Order{Action: action, To: room.Name(dir, in.Tenant, in.Name)})
}

func (s roomsAPI) muteParty(ctx context.Context, in *muteInput) (*none, error) {
	switch muted := in.Body.Muted; {
	case muted == nil:
		return nil, refuse(http.StatusUnprocessableEntity, "give muted as true or false")
	case *muted:
		return s.orderParty(ctx, in.PartyName, room.Mute)
	}
	return s.orderParty(ctx, in.PartyName, room.Unmute)
}

func (s roomsAPI) removeParty(ctx context.Context, in *PartyName) (*none, error) {
	return s.orderParty(ctx, *in, room.Remove)
}
