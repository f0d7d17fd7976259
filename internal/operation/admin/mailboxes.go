package admin

import (
	"context"
	"net/http"

	"github.com/zaf/g711"

	"stayline/internal/base/clock"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/provision/wav"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

// MailboxName is part of the input of operations on one mailbox.
type MailboxName struct {
	Tenant    string `path:"tenant"`
	Extension string `path:"extension"`
}

// mailbox also finds an extension whose mailbox was closed, so that what that holds can be deleted. It shows none of it.
func (s *voicemailAPI) mailbox(ctx context.Context, in MailboxName) (state mailbox.State, dir *directory.Snapshot, err error) {
	if _, err := scope(ctx, in.Tenant); err != nil {
		return state, nil, err
	}
	if dir, err = s.directory(ctx); err != nil {
		return state, nil, err
	}
	if err := requireTenant(dir, in.Tenant); err != nil {
		return state, nil, err
	}
	if mailbox.Fits(in.Extension) {
		if state, err = s.State(ctx, mailbox.Of(dir, in.Tenant, in.Extension)); err != nil {
			return state, nil, err
		}
	}
	if _, provisioned := dir.Mailbox(in.Tenant, in.Extension); !provisioned && state.Box.Earlier == 0 && state == (mailbox.State{Box: state.Box}) {
		return state, nil, refuse(http.StatusNotFound, "%s has no mailbox %.40q", in.Tenant, in.Extension)
	}
	return state, dir, nil
}

// inBox makes an operation of a change to a mailbox.
func (s *voicemailAPI) inBox(change func(voicemail.Mailboxes, context.Context, mailbox.Box) error) func(context.Context, *MailboxName) (*none, error) {
	return func(ctx context.Context, in *MailboxName) (*none, error) {
		state, _, err := s.mailbox(ctx, *in)
		if err != nil {
			return nil, err
		}
		return nil, change(s.Mailboxes, ctx, state.Box)
	}
}

func (s *voicemailAPI) getMailbox(ctx context.Context, in *MailboxName) (api.Mailbox, error) {
	state, dir, err := s.mailbox(ctx, *in)
	if err != nil {
		return api.Mailbox{}, err
	}
	tenant, _ := dir.Tenant(in.Tenant)
	settings, _ := dir.Mailbox(in.Tenant, in.Extension)
	shown := api.Mailbox{Tenant: in.Tenant, Extension: in.Extension, New: state.New, Saved: state.Saved, QuotaBytes: tenant.Quota()}
	if state.Greeting != nil {
		shown.GreetingMS = state.Greeting.Length().Milliseconds()
	}
	if until := state.LockedUntil(state.Box.ProvisionedAs(dir, settings.PIN)); until.After(clock.Now()) {
		shown.LockedUntil = new(until.UTC())
	}
	shown.UsedBytes, err = s.Used(ctx, state.Box.Tenant)
	return shown, err
}

func (s *voicemailAPI) getGreeting(ctx context.Context, in *MailboxName) (*wavOutput, error) {
	state, _, err := s.mailbox(ctx, *in)
	if err != nil {
		return nil, err
	}
	if state.Greeting == nil {
		return nil, refuse(http.StatusNotFound, "the mailbox has no greeting of its own")
	}
	return s.download(ctx, *state.Greeting)
}

type greetingInput struct {
	MailboxName
	RawBody []byte `contentType:"audio/wav"`
}

func (s *voicemailAPI) putGreeting(ctx context.Context, in *greetingInput) (*none, error) {
	state, dir, err := s.mailbox(ctx, in.MailboxName)
	if err != nil {
		return nil, err
	}
	if _, provisioned := dir.Mailbox(in.Tenant, in.Extension); !provisioned {
		return nil, refuse(http.StatusNotFound, "%s has no mailbox %.40q", in.Tenant, in.Extension)
	}
	samples, err := wav.Decode(in.RawBody, longestGreeting)
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "the greeting cannot be used: %v", err)
	}
	tenant, _ := dir.Tenant(in.Tenant)
	return nil, voicemailRefusal(s.SetGreeting(ctx, state.Box, g711.EncodeUlaw(samples), tenant.Quota()))
}

type notesInput struct {
	Paging
	WithoutSound bool `query:"without_sound" doc:"Leave out messages, greetings and recordings."`
}

func (s *voicemailAPI) exportNotes(ctx context.Context, in *notesInput) (api.Page[api.Note], error) {
	page := api.Page[api.Note]{Items: []api.Note{}}
	from, err := in.after()
	if err != nil {
		return page, err
	}
	dir, err := s.directory(ctx)
	if err != nil {
		return page, err
	}
	export := s.Export
	if in.WithoutSound {
		export = s.ExportSettings
	}
	items, next, err := export(ctx, dir, from, in.Limit)
	for _, item := range items {
		page.Items = append(page.Items, api.Note{Key: item.Note.Key, Value: item.Note.Value, Audio: item.Audio, Lost: item.File != nil && item.Audio == nil})
	}
	page.Next = cursorAfter(next)
	return page, err
}

func (s *voicemailAPI) importNotes(ctx context.Context, in *body[[]api.Note]) (*none, error) {
	if _, err := s.directory(ctx); err != nil {
		return nil, err
	}
	items := make([]voicemail.Item, len(in.Body))
	for i, note := range in.Body {
		var err error
		if items[i], err = voicemail.NewItem(notes.Note{Key: note.Key, Value: note.Value}, note.Audio); err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "nothing was added: note %d: %v", i+1, err)
		}
	}
	return nil, voicemailRefusal(s.Import(ctx, items))
}
