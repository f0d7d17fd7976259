package backup

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/recording"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

// notesPerRequest keeps a request for many small files well within its time.
const notesPerRequest = 2000

// saveNotes adds the tenants' messages, recordings, greetings and settings made by phone.
func (s *Summary) saveNotes(ctx context.Context, client *api.Client, file *writer, progress func(Summary)) error {
	for note, err := range api.List[api.Note](ctx, client, "/v1/notes", url.Values{}) {
		if err == nil {
			err = s.saveNote(note, file, progress)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Summary) saveNote(note api.Note, file *writer, progress func(Summary)) error {
	switch {
	case file.predates(note):
		return nil
	case note.Lost:
		s.Lost = append(s.Lost, note.Key)
		return nil
	}
	s.countNote(note, progress)
	return json.NewEncoder(file.packed).Encode(map[string]api.Note{noteField: note})
}

// predates reports whether the backup's provisioning is older than a note's mailbox. After a restore, that note would go
// to whoever next had the extension.
func (w *writer) predates(note api.Note) bool {
	box, is := mailbox.BoxOf(note.Key)
	return is && box.Earlier > w.closed[[2]string{box.Tenant.Name, box.Extension}]
}

func (s *Summary) countNote(note api.Note, progress func(Summary)) {
	if _, is := recording.Read(notes.Note{Key: note.Key, Value: note.Value}); is {
		s.Recordings++
	}
	if _, is := mailbox.ReadMessage(notes.Note{Key: note.Key, Value: note.Value}); is {
		if s.Messages++; s.Messages%messagesProgressEvery == 0 {
			progress(*s)
		}
	}
}

func checkNote(note api.Note) error {
	_, err := voicemail.NewItem(notes.Note{Key: note.Key, Value: note.Value}, note.Audio)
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
