package voicemail_test

import (
	"bytes"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/media"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
)

// scatter begins a recording of 2 s, of which the last member lacks the second.
func (s *site) scatter() (client.Making, []sounds.Chunk) {
	c := s.call("acme")
	draft := recording.Draft{Heading: recording.Heading{ID: c.draft.ID, At: media.InstantOf(s.now())}}
	var chunks []sounds.Chunk
	for second := range 2 {
		chunk := sounds.Chunk{Offset: int64(second * secondBytes), Audio: bytes.Repeat([]byte{byte(second)}, secondBytes)}
		for _, m := range s.members[:len(s.members)-second] {
			must(client.AskAppend.Call(s.Context(), s.client.Probe, m.Endpoint, client.Appending{ID: draft.ID, Chunk: chunk}))
		}
		chunks = append(chunks, chunk)
	}
	return client.Making{Draft: draft, At: draft.At + 2000}, chunks
}

func TestOnlyAMemberThatLacksChunksIsSentARecordingsFile(t *testing.T) {
	s := newSite(t, nil)
	making, chunks := s.scatter()
	audio := making.Assembly().Join(making.Draft.ID, chunks)
	making.File = sounds.NewFile(making.Draft.ID, audio)
	nettest.Must(t, s.client.Make(t.Context(), making, audio))
	s.awaitDisks(1, 1)
	for i, m := range s.members {
		if sent := m.putBytes.Load(); (sent > 0) != (i == len(s.members)-1) {
			t.Errorf("member %d was sent %d bytes", i, sent)
		}
	}
}

func TestAMemberFetchesOnlyTheChunksThatItLacks(t *testing.T) {
	s := newSite(t, nil)
	making, _ := s.scatter()
	config := s.client.Config
	config.Self = s.members[len(s.members)-1].Member
	own := client.New(t.Context(), config)
	s.await("it has the first chunk only from itself, and the second from others", func() bool {
		copies := map[int64]int{}
		for _, chunk := range must(own.Chunks(t.Context(), making.Draft.ID)) {
			copies[chunk.Offset]++
		}
		if copies[secondBytes] == 0 {
			t.Fatal("a chunk that a majority have is missing")
		}
		return copies[0] == 1
	})
}
