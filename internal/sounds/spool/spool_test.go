package spool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/packet"
	"stayline/internal/media/tape"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const patience = 5 * time.Second

// members take chunks unless they hang or refuse. Like the real ones, they drop those of a recording that they have made.
type members struct {
	media.Files
	hung, refusing atomic.Bool
	rate, senders  atomic.Int64 // In bytes a second; 0 is no limit.
	dir            string
	keepFree       int64
	troubles       trouble.Board

	mu      sync.Mutex
	puts    int
	history disk.History
	chunks  map[sounds.ID][]sounds.Chunk
	made    map[sounds.ID]*made // Nil once it is deleted.
	awaited []ident.CallID
}

type made struct {
	recording.Recording
	audio []byte
}

func (m *members) reach(ctx context.Context, bytes int) error {
	if m.hung.Load() {
		clock.Pause(ctx, patience)
		return context.DeadlineExceeded
	}
	for ; bytes > 0 && m.rate.Load() > 0 && ctx.Err() == nil; bytes -= 1000 { // Those who send share the link.
		clock.Pause(ctx, time.Duration(m.senders.Add(1))*1000*time.Second/time.Duration(max(1, m.rate.Load())))
		m.senders.Add(-1)
	}
	return ctx.Err()
}

func (m *members) Put(ctx context.Context, chunk media.Chunk) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if m.refusing.Load() {
		return errors.New("refused")
	} else if err := m.reach(ctx, 3*len(chunk.Audio)); err != nil {
		return err
	}
	id, _ := sounds.ParseID(chunk.File)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.puts, m.chunks[id] = m.puts+1, append(m.chunks[id], sounds.ChunkOf(chunk))
	return nil
}

func (m *members) Takes() bool { return !m.hung.Load() }

func (m *members) Announce(_ context.Context, calls []ident.CallID) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.awaited = calls
	return nil
}

func (m *members) Stage(_ context.Context, id sounds.ID) (sounds.Stage, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if file, ended := m.made[id]; !ended {
		return sounds.Drafted, nil
	} else if file == nil {
		return sounds.Gone, nil
	}
	return sounds.Made, nil
}

func (m *members) Merge(ctx context.Context, id sounds.ID, chunks []sounds.Chunk) error {
	if err := m.reach(ctx, len(chunks)*len(chunks[0].Audio)); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.made[id]
	if merged := file.Merge(level.Highest, id, &file.File, file.audio, chunks); merged != nil {
		file.Recording, _ = recording.Read(merged.Txn(notes.Note{}, time.Now()).Put[0])
		file.audio = merged.Audio
	}
	return nil
}

func (m *members) History(context.Context) (disk.History, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.history, nil
}

func (m *members) awaits() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.awaited)
}

// finish makes a call's recording of what the members have, whatever waits elsewhere.
func (m *members) finish(call int, length time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	id := idOf(call)
	if _, ended := m.made[id]; !ended {
		draft := recording.Draft{Heading: recording.Heading{ID: id}, Marks: []recording.Mark{{MS: length.Milliseconds(), Reason: recording.Stopped}}}
		draft.Tenant.Name = "acme"
		assembly := draft.Assemble(time.Now())
		m.made[id] = &made{audio: assembly.Join(id, m.chunks[id])}
		m.made[id].Recording, _ = recording.Read(assembly.Close(time.Now(), false).Put[1])
	}
}

// server starts a spool and a recorder, which the function stops.
func (m *members) server(t *testing.T) (*tape.Recorder, func()) {
	log := slog.New(slog.DiscardHandler)
	s := Start(Config{Dir: m.dir, KeepFree: m.keepFree, Cluster: m, Troubles: &m.troubles, Log: log})
	ctx, cancel := context.WithCancel(t.Context())
	recorder := tape.NewRecorder(ctx, m, log)
	recorder.Spool = s
	return recorder, func() {
		cancel()
		recorder.Wait()
		s.Close()
	}
}

func idOf(call int) sounds.ID { return sounds.ID{Call: ident.CallID(fmt.Sprintf("%024x", call))} }

const speech = 0x20

// talk records so many calls, in each of which both parties speak.
func talk(r *tape.Recorder, calls int, length time.Duration) {
	const step = 100 * time.Millisecond
	var all []*tape.Conversation
	for call := range calls {
		all = append(all, r.Converse(&media.Spec{Track: media.Track{File: idOf(call).String(), From: media.InstantOf(clock.Now())}}, 1))
	}
	for i := range int(length / step) {
		time.Sleep(step)
		for _, c := range all {
			p := append(packet.NewRTP(nil, media.TypePCMU, false, uint16(i), uint32(i*800), 1), bytes.Repeat([]byte{speech}, 800)...)
			c.Said(p)
			c.Heard(p)
		}
	}
	for _, c := range all {
		c.Stop()
	}
}

func (m *members) on(folder string) int {
	files, _ := filepath.Glob(filepath.Join(m.dir, folder, "*"))
	return len(files)
}

// expectWhole finishes the recordings that are not made yet.
func (m *members) expectWhole(t *testing.T, calls int, length time.Duration) {
	t.Helper()
	for call := range calls {
		m.finish(call, length)
	}
	time.Sleep(5 * time.Minute)
	m.mu.Lock()
	defer m.mu.Unlock()
	for call := range calls {
		file := m.made[idOf(call)]
		if got := time.Duration(bytes.Count(file.audio, []byte{speech})/media.Channels) * time.Second / media.SampleRate; got != length || len(file.Gaps) > 0 {
			t.Fatalf("call %d has %v of %v, and the gaps %v", call, got, length, file.Gaps)
		}
	}
	if m.on("chunks")+len(m.awaited) > 0 {
		t.Errorf("%d files are left, and %d calls are awaited", m.on("chunks"), len(m.awaited))
	}
}

func withHungMembers(t *testing.T, test func(*testing.T, *members)) {
	m := &members{dir: filepath.Join(t.TempDir(), "unsent"), keepFree: 1, chunks: map[sounds.ID][]sounds.Chunk{}, made: map[sounds.ID]*made{}, history: disk.History{Fork: "first"}}
	m.hung.Store(true)
	synctest.Test(t, func(t *testing.T) { test(t, m) })
}

// leave has a server stop with the sound of some calls.
func (m *members) leave(t *testing.T, calls int, length time.Duration) {
	recorder, stop := m.server(t)
	talk(recorder, calls, length)
	stop()
}

func TestSoundThatWaitsOutlastsItsServersStop(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		if m.leave(t, 3, 4*time.Second); m.awaits() != 3 {
			t.Errorf("the members wait for %d calls", m.awaits())
		}
		_, stop := m.server(t)
		defer stop()
		time.Sleep(time.Hour)
		m.hung.Store(false)
		if time.Sleep(time.Minute); m.awaits() != 0 || m.on("chunks") != 3 {
			t.Errorf("the members wait for %d calls, and the server keeps %d until their files are made", m.awaits(), m.on("chunks"))
		}
		m.expectWhole(t, 3, 4*time.Second)
	})
}

func TestSoundThatTheRecorderDeliversItselfIsNotOfferedAgain(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		recorder, stop := m.server(t)
		defer stop()
		talk(recorder, 1, 4*time.Second)
		m.hung.Store(false)
		time.Sleep(time.Minute)
		if m.expectWhole(t, 1, 4*time.Second); m.puts != len(sounds.InOrder(m.chunks[idOf(0)]))+1 {
			t.Errorf("%d puts for fewer chunks and an end mark", m.puts)
		}
	})
}

func TestAFileThatWorkingMembersRefuseIsMergedOnceTheyHaveMadeIt(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		m.leave(t, 1, 2*time.Second)
		m.refusing.Store(true)
		m.hung.Store(false)
		_, stop := m.server(t)
		defer stop()
		if time.Sleep(sounds.WaitingLasts); m.awaits() != 0 {
			t.Error("the members still wait for it")
		}
		m.expectWhole(t, 1, 2*time.Second)
	})
}

func TestASlowLinkCarriesAllOfTheSound(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		m.leave(t, 1, 40*time.Second)
		m.rate.Store(64_000)
		m.hung.Store(false)
		_, stop := m.server(t)
		defer stop()
		if time.Sleep(45 * time.Second); m.awaits() != 0 || len(m.chunks[idOf(0)]) < 80 { // It needs 30 s.
			t.Errorf("the members have %d chunks", m.puts)
		}
		m.expectWhole(t, 1, 40*time.Second)
	})
}

func TestSoundThatAFullDiskRefusesIsMergedFromMemory(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		m.keepFree = math.MaxInt64 / 2
		recorder, stop := m.server(t)
		defer stop()
		talk(recorder, 1, 4*time.Second)
		if time.Sleep(time.Minute); m.on("chunks") > 0 {
			t.Error("it has taken room that is kept free")
		}
		m.finish(0, 4*time.Second)
		m.hung.Store(false)
		m.expectWhole(t, 1, 4*time.Second)
	})
}

func TestSoundThatTheLedgerDoesNotKnowIsDeletedUnlessThatHasGoneBack(t *testing.T) {
	for fork, aside := range map[string]int{"first": 0, "second": 1} {
		withHungMembers(t, func(t *testing.T, m *members) {
			m.leave(t, 1, 4*time.Second)
			m.made[idOf(0)], m.history.Fork = nil, fork
			_, stop := m.server(t)
			defer stop()
			if m.expectWhole(t, 0, 0); m.on("aside") != aside || len(m.troubles.Current()) != aside {
				t.Errorf("in the %s history, %d files are set aside with the troubles %v", fork, m.on("aside"), m.troubles.Current())
			}
		})
	}
}

// The members make each file at a random time after its call, however the link, their disks and the server stand.
func TestNoSoundThatADiskHasIsMissingInTheEnd(t *testing.T) {
	const calls, length = 3, 6 * time.Second
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withHungMembers(t, func(t *testing.T, m *members) {
				dice := rand.New(rand.NewPCG(seed, 0))
				m.hung.Store(dice.IntN(4) > 0)
				recorder, stop := m.server(t)
				defer func() { stop() }()
				defer time.AfterFunc(time.Duration(dice.Int64N(int64(length))), func() { m.hung.Store(seed%3 > 0) }).Stop()
				talk(recorder, calls, length)
				time.Sleep(time.Millisecond)
				for range 10 {
					pause := []time.Duration{0, time.Second, 20 * time.Second, 11 * time.Minute}[dice.IntN(4)]
					switch dice.IntN(5) {
					case 0:
						m.hung.Store(!m.hung.Load())
					case 1:
						m.refusing.Store(!m.refusing.Load())
					case 2:
						m.rate.Store([]int64{4_000, 64_000, 0}[dice.IntN(3)])
					case 3:
						m.finish(dice.IntN(calls), length)
					default:
						stop()
						time.Sleep(pause)
						_, stop = m.server(t)
					}
					time.Sleep(pause / 10)
				}
				m.hung.Store(false)
				m.refusing.Store(false)
				m.rate.Store(0)
				m.expectWhole(t, calls, length)
			})
		})
	}
}
