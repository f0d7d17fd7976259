package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

const (
	longestGreeting = 5 * time.Minute
	// soundTimeout bounds an operation that moves sound.
	soundTimeout = time.Minute
)

var errNoMessage = refuse(http.StatusNotFound, "%v", voicemail.ErrNoMessage)

// voicemailAPI serves messages and mailboxes.
type voicemailAPI struct {
	voicemail.Mailboxes
	provisioning *provisioningAPI
	upgrade      *upgradeAPI
}

func voicemailRoutes(r router, s *voicemailAPI) {
	const message, box = "/v1/messages/{id}", "/v1/tenants/{tenant}/mailboxes/{extension}"
	handle(r, route{pattern: "GET /v1/messages", summary: "List voice messages, by mailbox and from the oldest", access: tenants, also: api.ScopeListen}, s.listMessages)
	handle(r, route{pattern: "GET " + message, summary: "Get a voice message", access: tenants, also: api.ScopeListen}, s.getMessage)
	register(r, route{pattern: "GET " + message + "/audio", summary: "Get a message's sound as a WAV file", access: tenants, private: true, timeout: soundTimeout}, s.messageAudio)
	handle(r, route{pattern: "PATCH " + message, summary: "Mark a message as heard or as new", access: tenants}, s.markMessage)
	handle(r, route{pattern: "DELETE " + message, summary: "Delete a message", access: tenants}, s.deleteMessage)
	handle(r, route{pattern: "GET " + box, summary: "Get a mailbox's counts and its tenant's use of the quota", access: tenants}, s.getMailbox)
	register(r, route{pattern: "DELETE " + box, summary: "Delete a mailbox's messages, its greeting and a PIN that was set by phone", access: tenants}, s.inBox(voicemail.Mailboxes.Empty))
	register(r, route{pattern: "DELETE " + box + "/pin", summary: "Unlock a mailbox, and go back to its provisioned PIN", access: tenants}, s.inBox(voicemail.Mailboxes.ResetPIN))
	register(r, route{pattern: "GET " + box + "/greeting", summary: "Get a mailbox's greeting as a WAV file", access: tenants, timeout: soundTimeout}, s.getGreeting)
	register(r, route{pattern: "PUT " + box + "/greeting", summary: "Replace a mailbox's greeting with a WAV file", access: tenants, timeout: soundTimeout, maxBody: maxGreetingBytes}, s.putGreeting)
	register(r, route{pattern: "DELETE " + box + "/greeting", summary: "Go back to the spoken greeting", access: tenants}, s.inBox(voicemail.Mailboxes.ClearGreeting))
	handle(r, route{pattern: "GET /v1/notes", summary: "List the tenants' messages, greetings and settings made by phone, for a backup", access: secret, private: true, timeout: changeTimeout}, s.exportNotes)
	register(r, route{pattern: "POST /v1/notes", summary: "Add those from a backup", access: secret, timeout: changeTimeout, maxBody: maxRestoreBytes}, s.importNotes)
	answersWAV(r, message+"/audio", box+"/greeting")
}

func answersWAV(r router, paths ...string) {
	for _, path := range paths {
		r.api.OpenAPI().Paths[path].Get.Responses["200"].Content = map[string]*huma.MediaType{"audio/wav": {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
	}
}

// directory refuses below the level of voicemail.
func (s *voicemailAPI) directory(ctx context.Context) (*directory.Snapshot, error) {
	if err := s.upgrade.needsLevelTwo(ctx, "voicemail"); err != nil {
		return nil, err
	}
	return s.provisioning.latest(ctx)
}

// voicemailRefusal gives the errors of mailboxes their statuses.
func voicemailRefusal(err error) error {
	switch {
	case errors.Is(err, voicemail.ErrNoMessage):
		return errNoMessage
	case errors.Is(err, voicemail.ErrUnavailable), errors.Is(err, voicemail.ErrOverQuota):
		return refuse(http.StatusInsufficientStorage, "%v", err)
	case errors.Is(err, sounds.ErrMissing):
		return refuse(http.StatusGone, "%v on every member", err)
	}
	return err
}

// mayHave keeps a closed mailbox's messages from a tenant's token.
func mayHave(ctx context.Context, dir *directory.Snapshot, box mailbox.Box) bool {
	bound := grantOf(ctx).Tenant
	return !box.Tenant.Deleted(dir) && (bound == "" || bound == box.Tenant.Name && !box.Closed(dir))
}

func (s *voicemailAPI) shown(m mailbox.Message) api.VoiceMessage {
	return api.VoiceMessage{
		ID: m.File.ID.String(), Tenant: m.Box.Tenant.Name, Extension: m.Box.Extension, Call: m.File.ID.Call, From: m.From, FromName: m.FromName,
		At: m.At.UTC(), LengthMS: m.File.Length().Milliseconds(), Heard: m.Folder == mailbox.Saved,
		Former: m.Box.Closed(s.provisioning.Provisioning.Current()),
	}
}

type messagesInput struct {
	Paging
	Tenant    string `query:"tenant"`
	Extension string `query:"extension" doc:"Needs a tenant."`
	Folder    string `query:"folder" enum:"new,saved"`
}

// query returns what a list has to look through.
func (in *messagesInput) query(ctx context.Context, dir *directory.Snapshot) (notes.Query, error) {
	tenant, forbidden := scope(ctx, in.Tenant)
	from, err := in.after()
	query := notes.Query{Prefix: notes.TenantPrefix, From: from}
	switch {
	case tenant != "" && in.Extension != "":
		query.Prefix = mailbox.Of(dir, tenant, in.Extension).Messages()
	case tenant != "":
		query.Prefix = mailbox.TenantsMessages(notes.TenantOf(dir, tenant))
	case in.Extension != "":
		err = refuse(http.StatusBadRequest, "an extension needs its tenant")
	}
	if folder, picked := map[string]mailbox.Folder{"new": mailbox.New, "saved": mailbox.Saved}[in.Folder]; picked {
		query.Begins = []byte{byte(folder)}
	}
	return query, cmp.Or(forbidden, err)
}

func (s *voicemailAPI) listMessages(ctx context.Context, in *messagesInput) (api.Page[api.VoiceMessage], error) {
	dir, err := s.directory(ctx)
	if err != nil {
		return api.Page[api.VoiceMessage]{}, err
	}
	query, err := in.query(ctx, dir)
	if err != nil {
		return api.Page[api.VoiceMessage]{}, err
	}
	return scanNotes(ctx, s.Notebook, query, in.Limit, func(note notes.Note) (api.VoiceMessage, bool) {
		if m, is := mailbox.ReadMessage(note); is && mayHave(ctx, dir, m.Box) {
			return s.shown(m), true
		}
		return api.VoiceMessage{}, false
	})
}

// MessageID is part of the input of operations on one message or recording.
type MessageID struct {
	ID string `path:"id"`
}

// message does not tell a tenant whether another has the message.
func (s *voicemailAPI) message(ctx context.Context, in MessageID) (m mailbox.Message, _ error) {
	dir, err := s.directory(ctx)
	id, ok := sounds.ParseID(in.ID)
	if err != nil || !ok {
		return m, cmp.Or[error](err, errNoMessage)
	}
	if m, err = s.Message(ctx, id); err != nil {
		return m, voicemailRefusal(err)
	}
	if !mayHave(ctx, dir, m.Box) {
		return mailbox.Message{}, errNoMessage
	}
	return m, nil
}

func (s *voicemailAPI) getMessage(ctx context.Context, in *MessageID) (api.VoiceMessage, error) {
	m, err := s.message(ctx, *in)
	return s.shown(m), err
}

type markInput struct {
	MessageID
	Body api.Mark
}

func (s *voicemailAPI) markMessage(ctx context.Context, in *markInput) (api.VoiceMessage, error) {
	if in.Body.Heard == nil {
		return api.VoiceMessage{}, refuse(http.StatusUnprocessableEntity, "give heard as true or false")
	}
	folder := mailbox.New
	if *in.Body.Heard {
		folder = mailbox.Saved
	}
	m, err := s.message(ctx, in.MessageID)
	if err == nil {
		m, err = s.Move(ctx, m, folder)
	}
	return s.shown(m), voicemailRefusal(err)
}

func (s *voicemailAPI) deleteMessage(ctx context.Context, in *MessageID) (api.VoiceMessage, error) {
	m, err := s.message(ctx, *in)
	if err == nil {
		err = s.Delete(ctx, m)
	}
	return s.shown(m), err
}

type wavOutput struct {
	Type        string `header:"Content-Type"`
	Disposition string `header:"Content-Disposition"`
	Body        []byte
}

func (s *voicemailAPI) download(ctx context.Context, file sounds.File) (*wavOutput, error) {
	audio, err := s.Files.Load(ctx, file)
	return &wavOutput{"audio/wav", fmt.Sprintf(`attachment; filename="%s.wav"`, file.ID), sounds.WAV(audio)}, voicemailRefusal(err)
}

func (s *voicemailAPI) messageAudio(ctx context.Context, in *MessageID) (*wavOutput, error) {
	m, err := s.message(ctx, *in)
	if err != nil {
		return nil, err
	}
	return s.download(ctx, m.File)
}
