package voicemail

import (
	"hash/crc32"
	"slices"

	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/voicemail/mailbox"
)

// maxPlayed bounds what a call stores. Any further new messages are heard again as saved ones.
const maxPlayed = 1000

// listening plays the new messages and then the saved ones, each from the oldest.
type listening struct {
	Folder mailbox.Folder `cbor:"1,keyasint,omitempty"`
	// After is the key of the last message of the folder that was read, and Message that one while it is being heard.
	After   string           `cbor:"2,keyasint,omitempty"`
	Message *mailbox.Message `cbor:"3,keyasint,omitempty"`
	// Played has a checksum of each new message of this visit, which is not played again among the saved ones.
	Played []uint32     `cbor:"9,keyasint,omitempty"`
	Stage  listenStage  `cbor:"6,keyasint,omitempty"`
	Tries  int          `cbor:"7,keyasint,omitempty"`
	News   media.Sounds `cbor:"8,keyasint,omitempty"` // Said before the next message.
}

// listenStage is what listening waits for. The values are stored.
type listenStage uint8

const (
	fetching listenStage = iota
	hearing
	marking // A new message that has been heard to its end becomes a saved one.
	choosing
	changing
)

func (l *listening) fetch(w script.World, s *Session) []script.Verb {
	l.Stage, l.Message, l.Tries = fetching, nil, 0
	return []script.Verb{read(s.box(w).Next(l.Folder, l.After))}
}

func (l *listening) next(w script.World, s *Session, last script.Outcome) []script.Verb {
	switch l.Stage {
	case fetching:
		return l.fetched(w, s, mailbox.ReadMessages(last.Page))
	case marking:
		l.Message.Folder = mailbox.Saved // If that failed, another visit has saved or deleted it.
		return l.offer("")
	case changing:
		if !last.Result.Done {
			l.News = spoken.Failure
		}
		return l.fetch(w, s)
	}
	if last.Unplayed {
		return l.offer(spoken.Failure)
	}
	if last.Unconfirmed {
		return l.offer("")
	}
	return l.pressed(w, s, last.Keys)
}

func (l *listening) fetched(w script.World, s *Session, found []mailbox.Message) []script.Verb {
	switch {
	case len(found) == 0 && l.Folder == mailbox.Saved:
		return s.home(w, l.News+spoken.NoMoreMessages)
	case len(found) == 0:
		l.Folder, l.After = mailbox.Saved, ""
		return l.fetch(w, s)
	}
	l.Message, l.After = &found[0], found[0].Key()
	if sum := crc32.ChecksumIEEE([]byte(l.After)); slices.Contains(l.Played, sum) && l.Folder == mailbox.Saved {
		return l.fetch(w, s)
	} else if l.Folder == mailbox.New && len(l.Played) < maxPlayed {
		l.Played = append(l.Played, sum)
	}
	intro := spoken.NewMessage
	if l.Folder == mailbox.Saved {
		intro = spoken.SavedMessage
	}
	if from := spoken.Digits(l.Message.From); from != "" {
		intro += spoken.From + from
	}
	return l.play(intro + spoken.Pause)
}

func (l *listening) play(intro media.Sounds) []script.Verb {
	hear := script.Gather(intro+media.File(l.Message.File.Name()), 0).After(l.News)
	l.Stage, l.News, l.Tries = hearing, "", 0
	return []script.Verb{hear}
}

func (l *listening) offer(news media.Sounds) []script.Verb {
	if l.Stage, l.Tries = choosing, l.Tries+1; l.Tries > maxTries {
		return leave("")
	}
	return []script.Verb{script.Gather(spoken.Pause+spoken.MessageMenu, keyWait).After(news)}
}

func (l *listening) pressed(w script.World, s *Session, keys string) []script.Verb {
	switch isNew := l.Message.Folder == mailbox.New; {
	case keys == "1":
		return l.play("")
	case keys == "7":
		l.Stage, l.News = changing, spoken.Deleted
		return []script.Verb{script.Commit(l.Message.Delete())}
	case keys == "9":
		l.Stage, l.News = changing, spoken.Saved
		return []script.Verb{script.Commit(l.Message.Move(mailbox.Saved))}
	case keys == "#":
		return l.fetch(w, s)
	case keys == "*":
		return s.home(w, "")
	case keys == "" && l.Stage == hearing && isNew:
		l.Stage = marking
		return []script.Verb{script.Commit(l.Message.Move(mailbox.Saved))}
	}
	return l.offer(invalid(keys))
}
