package room

import (
	"strconv"
	"strings"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
)

const (
	keyWait  = 8 * time.Second
	maxTries = 3
)

// enter first tries to open a meeting, which succeeds only in an empty room, and otherwise joins the one that is there.
func (p *Party) enter(w script.World, last script.Outcome) []script.Verb {
	settings, exists := w.Directory.Room(w.Tenant, p.Extension)
	switch {
	case last.Of == script.Starts:
		return []script.Verb{script.Answer()}
	case !exists || last.Failed():
		return leave(spoken.Failure, routing.Unavailable)
	case p.Stage == atDoor:
		p.Earlier = earlier(w.Directory, w.Tenant, p.Extension)
		return p.checkPIN(w, settings, last)
	case p.Earlier < earlier(w.Directory, w.Tenant, p.Extension):
		return leave(spoken.Failure, routing.Unavailable)
	case last.Result.Done:
		return p.welcome(w, settings)
	case last.Of == script.Asks:
		return p.join(w, settings, last.Page)
	case p.Stage == joining && last.Result.Failed != p.room(w).meetingKey():
		return leave(spoken.RoomFull, Full)
	}
	return read(p.room(w).Query())
}

func (p *Party) checkPIN(w script.World, settings directory.Room, last script.Outcome) []script.Verb {
	var news media.Sounds
	switch pin := strings.TrimSuffix(last.Keys, "#"); {
	case pin != "" && pin == settings.ModeratorPIN:
		p.Moderator = true
		return p.open(w)
	case settings.PIN == "" || pin == settings.PIN:
		return p.open(w)
	case pin != "":
		news = spoken.WrongPIN
	}
	if p.Tries == maxTries {
		return leave(news+spoken.Goodbye, WrongPIN)
	}
	p.Tries++
	return []script.Verb{script.Gather(spoken.EnterRoomPIN, keyWait).After(news)}
}

func (p *Party) takeSeat(w script.World) notes.Condition {
	return notes.Condition{Key: p.room(w).seat(w.Call, w.Now, p.Moderator), Test: notes.Takes}
}

func (p *Party) open(w script.World) []script.Verb {
	room := p.room(w)
	id := media.NewMixID(string(room), string(w.Call), strconv.FormatInt(w.Now.UnixNano(), 10))
	mix := id.Start(w.View, id.Place(w.View, w.Line.Anchor))
	if p.Stage, p.Meeting = opening, (Meeting{Mix: mix}); !mix.Seated() {
		return leave(spoken.Failure, routing.Overloaded)
	}
	return []script.Verb{script.Commit(room.Put(p.Meeting, room.fewerThan(1), p.takeSeat(w)))}
}

func (p *Party) join(w script.World, settings directory.Room, page notes.Page) []script.Verb {
	room := p.room(w)
	meeting, unchanged := room.Read(page)
	switch mix := meeting.Mix; {
	case !mix.Seated(): // Its tenant is being deleted.
		return leave(spoken.Failure, routing.Unavailable)
	case meeting.Locked && !p.Moderator:
		return leave(spoken.RoomLocked, Locked)
	case mix.Server(w.View).MixersFull:
		return leave(spoken.Failure, routing.Overloaded)
	}
	p.Stage, p.Meeting = joining, meeting
	return []script.Verb{script.Commit(notes.Txn{If: []notes.Condition{unchanged, room.fewerThan(settings.Seats()), p.takeSeat(w)}})}
}

func (p *Party) welcome(w script.World, settings directory.Room) []script.Verb {
	p.From, p.Since = w.Shown.Visible(), w.Now
	if settings.JoinMuted && !p.Moderator {
		p.toggleMute()
	}
	var notice []script.Verb
	if tenant, _ := w.Directory.Tenant(w.Tenant); tenant.AnnounceRecording { // Any other party's call may record the mix, now or later.
		notice = append(notice, script.Play(spoken.CallIsRecorded))
	}
	if p.Stage == opening {
		return append(notice, p.sit(spoken.RoomFirst)...)
	}
	return append(notice, p.sit(spoken.RoomJoined)...)
}
