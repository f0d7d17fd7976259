package voicemail_test

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/sounds/spool"
	"stayline/internal/store/storetest"
	"stayline/internal/voicemail/late"
	"stayline/internal/voicemail/mailbox"
)

// bring starts a server that has some chunks, and returns once it has a receipt for all.
func (s *site) bring(chunks ...media.Chunk) {
	dir := s.TempDir()
	waiting := spool.Start(spool.Config{
		Dir: dir, KeepFree: 1, Cluster: late.Cluster{Client: s.client, Ledger: s.log, Server: "d", Own: s.merger(), Unsaved: s.isUnsaved}, Troubles: &trouble.Board{}, Log: storetest.Log(s.T),
	})
	defer waiting.Close()
	var releases []func(bool)
	for _, chunk := range chunks {
		releases = append(releases, waiting.Keep(chunk))
	}
	for _, release := range releases {
		release(true)
	}
	s.await("the server has no sound left", func() bool {
		return len(waiting.Calls())+len(must(filepath.Glob(filepath.Join(dir, "chunks", "*")))) == 0
	})
}

// withhold has the caller say what only the call's first server has.
func (c *call) withhold(seconds int) media.Chunk {
	chunk := media.Chunk{File: c.draft.ID.String(), Epoch: 1, Offset: int64(len(c.said)), Audio: bytes.Repeat([]byte{byte(len(c.said)/media.SampleRate + 1)}, seconds*media.SampleRate)}
	c.said = append(c.said, chunk.Audio...)
	return chunk
}

func (c *call) listed() (m mailbox.Message) {
	c.await("the message is there", func() bool {
		m, _ = c.Message(c.Context(), c.draft.ID)
		return m.File.Samples > 0
	})
	return m
}

func TestLateSoundIsMergedIntoAMessageWhichIsThenNewAgain(t *testing.T) {
	s := newSite(t, nil)
	c := s.call("acme")
	first, middle, last := c.withhold(1), c.speak().withhold(2), c.speak().withhold(1)
	c.markEnd().hangUp()
	partial := must(s.Move(t.Context(), c.listed(), mailbox.Saved))
	s.bring(middle)
	s.bring(first, middle, last)
	whole := c.heard()
	if state := must(s.State(t.Context(), whole.Box)); whole.Folder != mailbox.New || !whole.Merged || state.New != 1 || state.Saved != 0 || must(s.Used(t.Context(), whole.Box.Tenant)) != int64(len(c.said)) {
		t.Errorf("the message is %+v in %+v", whole, state)
	}
	s.awaitDisks(1, 0)

	stale := partial
	stale.Folder = mailbox.New
	if results := must(s.Commit(t.Context(), stale.Move(mailbox.Saved), stale.Delete())); results[0].Done || results[1].Done {
		t.Error("a listener who has read the shorter message has changed it")
	}
	must(s.Move(t.Context(), whole, mailbox.Saved))
	if s.bring(first); c.heard().Folder != mailbox.Saved {
		t.Error("sound that it had already has made it new")
	}

	nettest.Must(t, s.Delete(t.Context(), partial))
	s.bring(first)
	s.awaitDisks(0, 0)
}

func TestLateSoundIsMergedIntoAMessageBeforeAnUpgradeIsFinished(t *testing.T) {
	log := ledgertest.Unopened()
	must(ledger.Do(t.Context(), log, &ledger.Open{}))
	must(ledger.Do(t.Context(), log, &ledger.Raise{To: level.Four}))
	s := siteAround(t, log, nil)
	c := s.call("acme")
	first := c.withhold(3)
	nettest.Must(t, s.client.Put(t.Context(), c.withhold(1)))
	middle := c.withhold(2)
	c.speak().markEnd().hangUp()
	partial := c.listed()
	s.bring(middle)
	s.bring(first)
	if whole := c.heard(); whole.Key() == partial.Key() || whole.File.End != 0 || len(s.notes(mailbox.TenantsMessages(whole.Box.Tenant))) != 1 {
		t.Errorf("%+v has taken the place of %+v", whole, partial)
	}
}

func TestAMessageWhoseSoundAllComesLateIsMadeAfterAll(t *testing.T) {
	s := newSite(t, nil)
	c, mute := s.call("acme"), s.call("acme")
	all := c.withhold(5)
	c.markEnd().hangUp() // As its heir does.
	mute.markEnd().hangUp()
	s.await("both drafts have ended", func() bool { return len(s.notes(sounds.DraftPrefix)) == 0 })
	s.bring(all)
	if c.heard(); len(s.notes(mailbox.EmptyPrefix)) > 0 || len(s.notes(mailbox.TenantsMessages(c.draft.Box.Tenant))) != 1 {
		t.Errorf("the ledger has %v", s.notes(""))
	}
}

func TestAServerGetsItsReceiptAmongMembersOfTheLastRelease(t *testing.T) {
	s := newSite(t, nil)
	for i := range s.members {
		s.restart(i, func(m *member) { m.lacksMerge = true })
	}
	id := s.recordCall("acme", 0, 2*time.Second)
	s.bring(media.Chunk{File: id.String(), Offset: secondBytes, Audio: bytes.Repeat([]byte{0x20}, secondBytes)})
	if gaps := must(s.catalog().Get(t.Context(), id)).Gaps; len(gaps) > 0 {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestLateSoundClosesARecordingsGapsAlsoInS3AndBackups(t *testing.T) {
	s := newBucketSite(t)
	const hour = 3600
	id := s.recordCall("acme", 0, 4*time.Second, hour*time.Second)
	s.awaitDisks(0, 0)
	before := must(s.catalog().Get(t.Context(), id))
	stale := must(s.catalog().Deletion(t.Context(), before))
	var chunks []media.Chunk
	for _, second := range []int64{0, 1, 2, 3, hour / 2} {
		chunks = slices.AppendSeq(chunks, media.Chunk{File: id.String(), Offset: second * secondBytes, Audio: bytes.Repeat([]byte{0x20}, secondBytes)}.Parts())
	}
	s.bring(chunks...)
	after := must(s.catalog().Get(t.Context(), id))
	lost := func(from, until int64) recording.Gap {
		return recording.Gap{FromMS: 1000 * from, UntilMS: 1000 * until, Reason: recording.Lost, Sides: recording.Both}
	}
	if want := []recording.Gap{lost(5, hour/2), lost(hour/2+1, hour)}; !slices.Equal(after.Gaps, want) || s.recordingBytes("acme") != 7*secondBytes {
		t.Errorf("it takes %d bytes, and has the gaps %v", s.recordingBytes("acme"), after.Gaps)
	}
	s.awaitDisks(0, 0)
	s.await("S3 has only the new files", func() bool { return len(s.notes(sounds.ObjectPrefix)) == 3 })
	items, _, err := s.Export(t.Context(), s.dir.Load(), "", 100)
	sound := 0
	for _, item := range items {
		sound += bytes.Count(item.Audio, []byte{0x20})
	}
	if err != nil || sound != 7*secondBytes {
		t.Errorf("a backup has %d bytes of sound: %v", sound, err)
	}
	if must(s.Commit(t.Context(), stale))[0].Done {
		t.Error("a deletion has left the new files behind")
	}
	nettest.Must(t, s.catalog().Delete(t.Context(), before))
	if left := s.notes(sounds.FilePrefix); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
}

func TestAMessageThatLacksALostServersSoundIsNotConfirmed(t *testing.T) {
	s := newSite(t, nil)
	for _, story := range []struct {
		seconds                             int
		atStart, silent, announced, confirm bool
	}{
		{seconds: 3, confirm: true}, {seconds: 3, announced: true}, {seconds: 7}, {seconds: 7, atStart: true},
		{seconds: 7, silent: true, confirm: true}, {seconds: 7, atStart: true, silent: true, confirm: true},
	} {
		c := s.call("acme")
		if !story.atStart {
			c.speak()
		}
		if c.withhold(story.seconds); story.silent {
			for at := 2 * media.SampleRate; at < len(c.said); at += media.SampleRate {
				nettest.Must(t, s.client.Put(t.Context(), media.Chunk{File: media.PartName(c.draft.ID.String(), media.SilencesPart), Epoch: 1, Offset: int64(at)}))
			}
		}
		nettest.Must(t, s.client.Put(t.Context(), media.Chunk{File: c.draft.ID.String(), Epoch: 2, Holder: 2, Offset: int64(len(c.said)), Audio: []byte{1}}))
		if story.announced {
			note := sounds.Waiting{At: s.now(), Calls: []ident.CallID{c.draft.ID.Call}}.Note(ident.NodeName(fmt.Sprint(story)))
			must(s.Commit(t.Context(), notes.Txn{Put: []notes.Note{note}}))
		}
		if _, err := s.client.Seal(t.Context(), c.draft.ID); story.confirm && err != nil || !story.confirm && !errors.Is(err, sounds.ErrLacking) {
			t.Errorf("%+v: %v", story, err)
		}
	}
}

func TestTheSoundOfAnUnsavedCallIsKeptWithoutItsDraft(t *testing.T) {
	s := newSite(t, nil)
	s.unsaved.Store(true)
	id := sounds.ID{Call: "0123456789abcdef01234567", Take: 1}
	nettest.Must(t, s.client.Put(t.Context(), media.Chunk{File: id.String(), Epoch: 1, Audio: bytes.Repeat([]byte{1}, media.SampleRate)}))
	time.Sleep(2500 * time.Millisecond) // The members look each second.
	s.awaitDisks(0, 1)
	cluster := late.Cluster{Client: s.client, Ledger: s.log, Unsaved: s.isUnsaved}
	if stage := must(cluster.Stage(t.Context(), id)); stage != sounds.Drafted {
		t.Errorf("a server is told that it is at stage %d", stage)
	}
	s.unsaved.Store(false)
	s.awaitDisks(0, 0)
}
