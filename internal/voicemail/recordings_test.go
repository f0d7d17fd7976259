package voicemail_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/call/order"
	"stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/recording/catalog"
	"stayline/internal/sounds"
	"stayline/internal/store/replica"
)

const secondBytes = media.Channels * media.SampleRate

// recordCall has a call say a second's worth at each of some offsets, and end.
func (s *site) recordCall(tenant string, offsets ...time.Duration) sounds.ID {
	c, length := s.call(tenant), offsets[len(offsets)-1]+time.Second
	id := sounds.ID{Call: c.draft.ID.Call, Take: 7}
	draft := recording.Draft{Heading: recording.Heading{Tenant: c.draft.Box.Tenant, ID: id, At: media.InstantOf(s.now().Add(-length))}}
	draft.Mark(draft.Began().Add(length), recording.Stopped)
	c.save(draft.Begin(1<<40, level.Highest), false)
	for _, offset := range offsets {
		chunk := media.Chunk{File: id.String(), Offset: int64(offset/time.Second) * secondBytes, Audio: bytes.Repeat([]byte{0x20}, secondBytes)}
		for part := range chunk.Parts() {
			s.await("the members take a chunk", func() bool { return s.client.Put(s.Context(), part) == nil })
		}
	}
	end := int64(length/time.Second) * secondBytes
	mark := media.Chunk{File: media.PartName(id.String(), end/media.PartBytes), Offset: end % media.PartBytes}
	s.await("the members take the end mark", func() bool { return s.client.Put(s.Context(), mark) == nil })
	c.markEnd().hangUp()
	s.await("the recording is made", func() bool { _, err := s.catalog().Get(s.Context(), id); return err == nil })
	return id
}

func (s *site) catalog() catalog.Catalog {
	return catalog.Catalog{Notebook: s.Notebook, Files: s.Files}
}

func (s *site) provisionRecording(acme directory.Tenant, former map[string]time.Time) {
	acme.Name, acme.Domain = "acme", "acme.test"
	file := directory.File{Tenants: []directory.Tenant{acme, {Name: "beta", Domain: "beta.test"}}, FormerTenants: former}
	s.dir.Store(must(directory.Build(file)).(*directory.Snapshot))
}

func (s *site) recordingBytes(tenant string) int64 {
	key := recording.UsedKey(notes.Tenant{Name: tenant})
	return notes.Count(must(s.Find(s.Context(), notes.Named(key))).Value(key))
}

func TestALongRecordingIsOneFileAlsoAfterARestoreAndExpiresWhole(t *testing.T) {
	s := newSite(t, nil)
	s.provisionRecording(directory.Tenant{RecordingDays: 30}, nil)
	id := s.recordCall("acme", 0, time.Hour+time.Second)
	check := func() {
		t.Helper()
		s.awaitDisks(2, 0)
		file := must(s.catalog().Open(t.Context(), must(s.catalog().Get(t.Context(), id))))
		for second, loud := range map[int64]bool{0: true, 1: false, 2000: false, 3600: false, 3601: true} {
			sample := make([]byte, 2)
			if must(file.ReadAt(sample, 44+2*secondBytes*second)); loud == bytes.Equal(sample, []byte{0, 0}) {
				t.Errorf("second %d begins with %v", second, sample)
			}
		}
		if used := s.recordingBytes("acme"); used != 3*secondBytes {
			t.Errorf("it takes %d bytes of the quota", used)
		}
	}
	check()
	items, _, err := s.Export(t.Context(), s.dir.Load(), "", 100)
	nettest.Must(t, err)

	s.members[0].stop() // It looks at once when it starts.
	s.ahead.Store(int64(31 * 24 * time.Hour))
	s.start(0)
	s.awaitDisks(0, 0)
	if left := s.notes(notes.TenantPrefix); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}

	s.ahead.Store(0)
	for range 2 { // As after an interruption.
		s.await("the backup is restored", func() bool { return s.Import(t.Context(), items) == nil })
	}
	check()
}

func TestARecordingsWebhookIsToldUntilItListensAndTheRecordingLeavesWithItsTenant(t *testing.T) {
	s := newSite(t, nil)
	var tries atomic.Int32
	var told atomic.Value
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var got recording.CallRecording
		if body, _ := io.ReadAll(r.Body); tries.Add(1) == 1 || json.Unmarshal(body, &got) != nil || r.Header.Get("Webhook-Signature") == "" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		told.Store(fmt.Sprintln(got.ID, got.Tenant, got.LengthMS, got.Gaps))
	}))
	defer receiver.Close()
	s.provisionRecording(directory.Tenant{RecordingWebhook: receiver.URL, RecordingWebhookSecret: "a secret that is long enough"}, nil)
	others, id := s.recordCall("beta", 0), s.recordCall("acme", 0, 3*time.Second)
	s.await("the webhook is told", func() bool { return told.Load() != nil && len(s.notes(string(recording.Hooks))) == 0 })
	if want := fmt.Sprintln(id, "acme 4000 [{1000 2000 lost both}]"); told.Load() != want {
		t.Errorf("it was told %q, not %q", told.Load(), want)
	}
	s.provisionRecording(directory.Tenant{}, map[string]time.Time{"acme": time.Now()})
	s.awaitDisks(1, 0)
	must(s.catalog().Get(t.Context(), others))
}

func TestMembersForgetOldEventsAndTheKeysOfPlacedCalls(t *testing.T) {
	s := newSite(t, nil)
	log := events.LogOf(notes.Tenant{Name: "acme"})
	var txn notes.Txn
	for i, at := range []time.Time{s.now().Add(-25 * time.Hour), s.now().Add(time.Hour)} {
		txn.Put = append(txn.Put, (&events.Event{At: at}).In(log), order.Order{}.Placed(ident.CallID(fmt.Sprint(i)), at))
	}
	s.members[0].stop() // It looks at once when it starts.
	must(s.Commit(t.Context(), log.Open(), txn))
	s.start(0)
	s.await("one of each is left", func() bool { return len(s.notes(log.Entries())) == 1 && len(s.notes(order.PlacedPrefix)) == 1 })
}

// unanswering is a ledger whose leader answers no read.
type unanswering struct{ replica.Log }

func (unanswering) Read(_ context.Context, _ []byte, _ bool, done func([]byte, error)) {
	done(nil, context.DeadlineExceeded)
}

func TestLongRecordingsExpireWithoutAReadFromTheLeaderForEach(t *testing.T) {
	s := newSite(t, nil)
	s.provisionRecording(directory.Tenant{RecordingDays: 30}, nil)
	s.recordCall("acme", 0, time.Hour+time.Second)
	s.awaitDisks(2, 0)
	for _, m := range s.members {
		m.stop()
	}
	s.ahead.Store(int64(31 * 24 * time.Hour))
	s.Notebook.Log = unanswering{s.log}
	s.start(0)
	s.await("it is deleted", func() bool { return len(s.members[0].on("files")) == 0 })
}

func TestTheOperatorIsWarnedBeforeRecordingStops(t *testing.T) {
	s := newSite(t, nil)
	s.provisionRecording(directory.Tenant{RecordingMB: 10}, nil)
	s.restart(0, func(m *member) {
		m.mostFiles = 5
		must(s.Commit(t.Context(), notes.Txn{Add: []notes.Addend{{Key: recording.UsedKey(notes.Tenant{Name: "acme"}), N: 8e6}}}))
	})
	for range 4 {
		s.call("acme").speak().confirm()
	}
	leader := s.members[0]
	s.await("the leader warns of the quota and of the files", func() bool { return leader.has("recordings_filling") && leader.has("sounds_filling") })
	if leader.has("recordings_full") || leader.has("sounds_too_many") {
		t.Error("recording has stopped already")
	}
}
