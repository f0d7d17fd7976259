package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/recording/catalog"
	"stayline/internal/sounds"
	"stayline/internal/voicemail"
)

var errNoRecording = refuse(http.StatusNotFound, "%v", catalog.ErrNone)

// recordingsAPI serves recorded calls.
type recordingsAPI struct {
	catalog.Catalog
	calls        *callsAPI
	provisioning *provisioningAPI
	upgrade      *upgradeAPI
}

func recordingRoutes(r router, all *service) {
	const one = "/v1/recordings/{id}"
	s := &recordingsAPI{catalog.Catalog{Notebook: all.voicemail.Notebook, Files: all.voicemail.Files}, all.calls, all.provisioning, all.upgrade}
	handle(r, route{pattern: "GET /v1/recordings", summary: "List recorded calls, by tenant and from the oldest", access: tenants, also: api.ScopeListen}, s.list)
	handle(r, route{pattern: "GET " + one, summary: "Get a recording", access: tenants, also: api.ScopeListen}, s.get)
	register(r, route{pattern: "GET " + one + "/audio", summary: "Get a recording's sound as a WAV file, or a range of that", access: tenants, private: true, timeout: -1}, s.audio)
	handle(r, route{pattern: "DELETE " + one, summary: "Delete a recording", access: tenants}, s.delete)
	handle(r, route{pattern: "POST /v1/calls/{id}/recording/{action}", summary: "Start, stop, pause or resume a live call's recording", access: tenants}, s.order)
	answersWAV(r, one+"/audio")
}

func (s *recordingsAPI) directory(ctx context.Context) (*directory.Snapshot, error) {
	if err := s.upgrade.needsLevelTwo(ctx, "recording"); err != nil {
		return nil, err
	}
	return s.provisioning.latest(ctx)
}

func mayHear(ctx context.Context, dir *directory.Snapshot, r recording.Recording) bool {
	return !r.Tenant.Deleted(dir) && cmp.Or(grantOf(ctx).Tenant, r.Tenant.Name) == r.Tenant.Name
}

type recordingsInput struct {
	Paging
	Tenant string       `query:"tenant"`
	Call   ident.CallID `query:"call_id"`
	Since  time.Time    `query:"since" doc:"Only those that began then or later."`
	Search search       `query:"q" doc:"Part of any party."`
}

func (s *recordingsAPI) list(ctx context.Context, in *recordingsInput) (api.Page[recording.CallRecording], error) {
	page := api.Page[recording.CallRecording]{Items: []recording.CallRecording{}}
	dir, err := s.directory(ctx)
	tenant, forbidden := scope(ctx, in.Tenant)
	from, malformed := in.after()
	if err = cmp.Or(err, forbidden, malformed); err != nil {
		return page, err
	}
	wanted := func(r recording.Recording) bool {
		return mayHear(ctx, dir, r) && cmp.Or(tenant, r.Tenant.Name) == r.Tenant.Name && !r.Began().Before(in.Since) &&
			in.Search.in(slices.Concat(r.Parties, []string{r.From, r.To})...)
	}
	if in.Call != "" {
		found, err := s.Named(ctx, string(in.Call))
		for _, r := range found {
			if wanted(r) {
				page.Items = append(page.Items, r.Shown())
			}
		}
		return page, err
	}
	query := notes.Query{Prefix: notes.TenantPrefix, From: from}
	if of := notes.TenantOf(dir, tenant); tenant != "" {
		query.Prefix, query.From = recording.Prefix(of), max(from, recording.KeyFrom(of, media.InstantOf(in.Since)))
	}
	return scanNotes(ctx, s.Notebook, query, in.Limit, func(note notes.Note) (recording.CallRecording, bool) {
		r, is := recording.Read(note)
		return r.Shown(), is && wanted(r)
	})
}

// find does not tell a tenant whether another has the recording.
func (s *recordingsAPI) find(ctx context.Context, in *MessageID) (r recording.Recording, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	dir, err := s.directory(ctx)
	id, ok := sounds.ParseID(in.ID)
	if err != nil || !ok {
		return r, cmp.Or[error](err, errNoRecording)
	}
	if r, err = s.Get(ctx, id); errors.Is(err, catalog.ErrNone) || err == nil && !mayHear(ctx, dir, r) {
		return recording.Recording{}, errNoRecording
	}
	return r, err
}

func (s *recordingsAPI) get(ctx context.Context, in *MessageID) (recording.CallRecording, error) {
	r, err := s.find(ctx, in)
	return r.Shown(), err
}

func (s *recordingsAPI) delete(ctx context.Context, in *MessageID) (recording.CallRecording, error) {
	r, err := s.find(ctx, in)
	if err == nil {
		err = s.Delete(ctx, r)
	}
	return r.Shown(), err
}

func (s *recordingsAPI) audio(ctx context.Context, in *MessageID) (*huma.StreamResponse, error) {
	r, err := s.find(ctx, in)
	if err != nil {
		return nil, err
	}
	file, err := s.Open(ctx, r)
	if err != nil {
		return nil, voicemailRefusal(err)
	}
	return plain(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "audio/wav")
		w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.wav"`, r.ID))
		http.ServeContent(w, request, "", r.Ended(), file)
	}))(ctx, nil)
}

type recordingOrder struct {
	OrderTo
	Action order.Action `path:"action" enum:"start,stop,pause,resume"`
}

func (s *recordingsAPI) order(ctx context.Context, in *recordingOrder) (none, error) {
	if in.Action == order.StartRecording {
		if err := s.checkRoom(ctx, in.OrderTo); err != nil {
			return none{}, err
		}
	}
	return none{}, s.calls.order(ctx, in.OrderTo, order.Order{Action: in.Action})
}

// checkRoom refuses a start whose draft the ledger would refuse.
func (s *recordingsAPI) checkRoom(ctx context.Context, to OrderTo) error {
	dir, err := s.directory(ctx)
	name, forbidden := scope(ctx, to.Tenant)
	owned, unknown := s.calls.owned(ctx, to.ID)
	if err = cmp.Or(err, forbidden, unknown); err != nil {
		return err
	}
	tenant, _ := dir.Tenant(cmp.Or(name, owned.Summary.Tenant))
	key := recording.UsedKey(notes.TenantOf(dir, tenant.Name))
	used, err := s.Find(ctx, notes.Named(key))
	if notes.Count(used.Value(key)) >= tenant.RecordingQuota() {
		return refuse(http.StatusInsufficientStorage, "the recordings of %s fill its recording_mb; delete some first", tenant.Name)
	}
	refusing, unread := s.Find(ctx, notes.Named(sounds.NoRecordingKey(s.upgrade.peers.View().Level)))
	if len(refusing.Notes) > 0 {
		return voicemailRefusal(voicemail.ErrUnavailable)
	}
	return cmp.Or(err, unread)
}
