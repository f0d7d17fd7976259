package backup

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/recording"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

// notesPerRequest keeps a request for many small files well within its time.
const notesPerRequest = 2000

const withoutSound = "without_sound"

func refusesWithoutSound(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return refused && slices.ContainsFunc(refusal.Errors, func(cause api.Cause) bool { return cause.Location == "query."+withoutSound })
}

// noteLister yields those of a cluster's notes whose keys have a prefix, in order.
type noteLister func(prefix string) iter.Seq2[api.Note, error]

func notesOf(ctx context.Context, client *api.Client, withSound bool) noteLister {
	return func(prefix string) iter.Seq2[api.Note, error] {
		limit := api.MaxPage
		if prefix != "" { // A longer page would bring the sound of whatever follows.
			limit = 1
		}
		onward := api.Items(ctx, func(ctx context.Context, cursor string) (api.Page[api.Note], error) {
			query := url.Values{"limit": {strconv.Itoa(limit)}, "cursor": {cmp.Or(cursor, base64.RawURLEncoding.EncodeToString([]byte(prefix)))}}
			if !withSound {
				query.Set(withoutSound, "true")
			}
			return api.Fetch[api.Page[api.Note]](ctx, client, api.Request{Path: "/v1/notes", Query: query})
		})
		return func(yield func(api.Note, error) bool) {
			for note, err := range onward {
				if err == nil && !strings.HasPrefix(note.Key, prefix) || !yield(note, err) {
					return
				}
			}
		}
	}
}

// saveNotes adds the tenants' messages, recordings, greetings and settings made by phone.
func (s *Summary) saveNotes(list noteLister, file *writer, progress func(Summary)) error {
	parts := map[string][]string{} // The keys of the later parts that are saved, by their prefix.
	save := func(note api.Note) error {
		if prefix, is := partPrefix(note); is {
			if slices.Contains(parts[prefix], note.Key) {
				return nil
			}
			parts[prefix] = append(parts[prefix], note.Key)
		}
		return s.saveNote(note, file, progress)
	}
	// A recording's later parts sort before it, and so may have been passed before its call ended. They are then read again,
	// and the recording after them, in case it is deleted meanwhile.
	prefixes := []string{""}
	for i := 0; i < len(prefixes); i++ {
		for note, err := range list(prefixes[i]) {
			if err != nil {
				return err
			}
			if later := laterParts(note); i == 0 && len(parts[later.Prefix]) < later.Limit {
				prefixes = append(prefixes, later.Prefix, note.Key)
			} else if err := save(note); err != nil {
				return err
			}
		}
	}
	return nil
}

// laterParts has no Limit unless the note is a recording of several parts.
func laterParts(note api.Note) (later notes.Query) {
	if r, is := recording.Read(stored(note)); is {
		later, _ = r.LaterParts()
	}
	return later
}

// partPrefix returns the Prefix of the laterParts to which a note belongs.
func partPrefix(note api.Note) (string, bool) {
	_, first := recording.Read(stored(note))
	return note.Key[:strings.LastIndexByte(note.Key, '.')+1], !first && recording.FileOf(stored(note)) != nil
}

func stored(note api.Note) notes.Note { return notes.Note{Key: note.Key, Value: note.Value} }

func (s *Summary) saveNote(note api.Note, file *writer, progress func(Summary)) error {
	switch {
	case !file.owners.own(note.Key):
		return nil
	case note.Lost:
		s.Lost = append(s.Lost, note.Key)
		return nil
	}
	s.countNote(note, progress)
	return json.NewEncoder(file.packed).Encode(map[string]api.Note{noteField: note})
}

func (s *Summary) countNote(note api.Note, progress func(Summary)) {
	if _, is := recording.Read(stored(note)); is {
		s.Recordings++
	}
	if _, is := mailbox.ReadMessage(stored(note)); is {
		if s.Messages++; s.Messages%messagesProgressEvery == 0 {
			progress(*s)
		}
	}
}

func checkNote(note api.Note) error {
	_, err := voicemail.NewItem(stored(note), note.Audio)
	return err
}

func (l *loader) addNote(ctx context.Context, note api.Note) error {
	l.notes = append(l.notes, note)
	if l.countNote(note, l.progress); len(l.notes) == notesPerRequest {
		return l.flush(ctx)
	}
	return l.added(ctx, 2*(len(note.Key)+len(note.Value)+len(note.Audio)))
}

func (l *loader) sendNotes(ctx context.Context) error {
	return l.client.Do(ctx, api.Request{Method: http.MethodPost, Path: "/v1/notes", Body: l.notes}, nil)
}
