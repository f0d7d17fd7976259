package voicemail_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/sounds/bucket"
	"stayline/internal/voicemail/mailbox"
	"stayline/internal/voicemail/servertest"
)

// bucketSite is a site with S3, which it reaches through a proxy.
type bucketSite struct {
	*site
	s3 servertest.S3Server
	// onFetch, if set, comes before each download, and reports whether to answer that with an error.
	onFetch atomic.Pointer[func(context.Context) bool]
}

func newBucketSite(t *testing.T) *bucketSite { return withBucket(t, newSite(t, nil)) }

func withBucket(t *testing.T, plain *site) *bucketSite {
	s := &bucketSite{site: plain, s3: servertest.NewS3Server(t)}
	s.s3.Start()
	settings := s.s3.Config
	target := must(url.Parse(settings.URL))
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fails := s.onFetch.Load(); fails != nil && r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".ulaw") && (*fails)(r.Context()) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		onward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	settings.URL = proxy.URL + target.Path
	s.bucket = must(bucket.Open(settings))
	for i := range s.members {
		s.restart(i, func(*member) {})
	}
	return s
}

// moved returns a message of so many seconds once only the bucket has it.
func (s *bucketSite) moved(seconds int) (*call, mailbox.Message) {
	c := s.call("acme")
	for range seconds {
		c.speak()
	}
	m := c.confirm().heard()
	s.await("the file has moved", func() bool { return sounds.Entry(s.notes(sounds.FilePrefix + m.File.Name())[0].Value).InBucket() })
	s.awaitDisks(0, 0)
	return c, m
}

func TestOnlyADeletionThatWasAskedForEmptiesTheBucket(t *testing.T) {
	s := newBucketSite(t)
	_, deleted := s.moved(1)
	_, unknown := s.moved(1)
	s.restart(0, func(*member) {
		name := unknown.File.Name()
		must(s.Commit(t.Context(), deleted.Delete(), notes.Txn{Put: []notes.Note{{Key: sounds.FilePrefix + name}, {Key: "sound/object/" + name}}}))
	})
	s.await("one is deleted, and the other reported", func() bool {
		return s.s3.Objects() == 1 && s.members[0].has("sounds_unknown") && len(s.notes("sound/object/")) == 0
	})
}

func TestAFileIsFoundInTheBucketThoughTheLedgerHasItOnTheMembers(t *testing.T) {
	s := newBucketSite(t)
	c, m := s.moved(1)
	s.restart(0, func(*member) {
		var back notes.Txn
		sounds.Name(&back, m.File, m.Key())
		must(s.Commit(t.Context(), back))
	})
	s.await("it plays", func() bool { _, err := s.client.Load(t.Context(), m.File); return err == nil })
	c.heard()
}

func TestOneMemberFetchesFromASlowBucketAndAFailureIsATrouble(t *testing.T) {
	s := newBucketSite(t)
	c, m := s.moved(160)
	var fetches atomic.Int32
	s.onFetch.Store(new(func(context.Context) bool {
		fetches.Add(1)
		time.Sleep(time.Second)
		return false
	}))
	if c.heard(); fetches.Load() != 1 {
		t.Errorf("it was fetched %d times", fetches.Load())
	}
	s.onFetch.Store(new(func(context.Context) bool { return true }))
	if _, err := s.client.Load(t.Context(), m.File); err == nil || !s.members[1].has("sounds_s3") {
		t.Errorf("no trouble follows %v", err)
	}
}

func TestAnObjectIsMissingOnlyIfABucketThatWorksLacksIt(t *testing.T) {
	s := newBucketSite(t)
	_, m := s.moved(1)
	nettest.Must(t, s.bucket.In("founding").Remove(t.Context(), m.File))
	s.members[2].stop()
	s.await("it counts as missing, though a member is down", func() bool {
		_, err := s.client.Load(t.Context(), m.File)
		return errors.Is(err, sounds.ErrMissing)
	})
	gateway, settings := httptest.NewServer(http.NotFoundHandler()), s.s3.Config
	defer gateway.Close()
	settings.URL, settings.Region = gateway.URL+"/sounds", "here"
	if _, err := must(bucket.Open(settings)).Get(t.Context(), m.File); errors.Is(err, sounds.ErrMissing) {
		t.Error("a gateway that finds nothing at all has lost it")
	}
}

func TestADeletionThatWaitsForS3OutlastsTheUpgrade(t *testing.T) {
	log := ledgertest.Unopened()
	must(ledger.Do(t.Context(), log, &ledger.Open{}))
	must(ledger.Do(t.Context(), log, &ledger.Raise{To: level.Two}))
	s := withBucket(t, siteAround(t, log, nil))
	_, m := s.moved(1)
	if len(s.notes(sounds.ObjectPrefix)) > 0 {
		t.Error("an object is noted at level 2")
	}
	s.s3.Kill()
	nettest.Must(t, s.Delete(t.Context(), m))
	must(ledger.Do(t.Context(), log, &ledger.Raise{To: level.Three}))
	s.await("the object is noted", func() bool { return len(s.notes(sounds.ObjectPrefix)) == 1 })
	s.s3.Start()
	s.await("the object is deleted", func() bool { return s.s3.Objects() == 0 })
}

func TestAMemberThatOthersHaveLeftBehindDeletesNothingFromTheBucket(t *testing.T) {
	s := newBucketSite(t)
	s.membersVersion.Store(3)
	_, m := s.moved(1)
	s.moved(2) // By a round that began under that version.
	s.membersVersion.Store(1)
	s.await("it knows that it is behind", func() bool { return s.members[0].has("sounds_unknown") })
	nettest.Must(t, s.Delete(t.Context(), m))
	if s.moved(3); s.s3.Objects() != 3 { // A round deletes before it uploads.
		t.Fatal("the only copy is deleted")
	}
	s.membersVersion.Store(3)
	s.await("the object is deleted", func() bool { return s.s3.Objects() == 2 })
}

func TestAMemberThatMayRunFromAnOldImageDoesNotExpireByItsLimit(t *testing.T) {
	s := newSite(t, nil)
	s.provision(directory.File{}, 30)
	c := s.call("acme").speak().confirm()
	s.awaitDisks(1, 0)
	s.restart(0, func(*member) {
		s.mayBeOld.Store(true)
		must(s.Commit(t.Context(), notes.Txn{Add: []notes.Addend{{Key: recording.UsedKey(notes.Tenant{Name: "beta"}), N: math.MaxInt64}}}))
		s.ahead.Store(int64(31 * 24 * time.Hour))
	})
	s.await("it has come to the next tenant", func() bool { return s.members[0].has("recordings_full") })
	must(s.Message(t.Context(), c.draft.ID))
	s.provision(directory.File{}, 29)
	s.awaitDisks(0, 0)
}
