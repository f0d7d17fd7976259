package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

var (
	storedMessages = flag.Int("messages", 0, "time voicemail with this many messages")
	messageSeconds = flag.Int("message-seconds", 2, "the length of each")
)

// TestVoicemailAtSize gives the figures in docs/reference/voicemail.md.
func TestVoicemailAtSize(t *testing.T) {
	count := *storedMessages
	if count == 0 {
		t.Skip("it needs -messages")
	}
	f := newOffice(newOperator(t), func(*config.Node) {})
	f.write("office.yaml", withMailboxes)
	f.run("apply office.yaml --dir c", 0, "")
	client := f.client()
	f.timed("idle", func() { time.Sleep(5 * time.Second) })
	f.timed("restoring", func() { f.fill(count) })
	one := f.messages()[count/2]
	for _, path := range []string{"/v1/messages", "/v1/messages?tenant=beta&extension=0", "/v1/tenants/beta/mailboxes/0", "/v1/messages/" + one.ID + "/audio"} {
		t.Log(path, spread(100, func() {
			nettest.Must(t, client.Do(t.Context(), api.Request{Path: strings.Split(path, "?")[0], Query: queryOf(path)}, nil))
		}))
	}
	f.timed("stayline messages --json", func() { f.run("messages --json --dir c", 0, one.ID) })
	f.timed("200 callers recording for 10 s", func() { f.recordAtOnce(200, 10) })
	f.timed("a backup", func() { f.run("backup --unencrypted saved --dir c", 0, fmt.Sprintf("saved %d messages", count+200)) })
	f.kill(2)
	nettest.Must(t, os.RemoveAll(f.cluster.Nodes[2].DataDir))
	f.timed("an empty disk catching up", func() {
		for f.command("cluster restart s3 --dir c").Run() != nil && f.files(2) == 0 {
			time.Sleep(time.Second)
		}
		for f.command("members add s3 --dir c").Run() != nil {
			time.Sleep(time.Second)
		}
	})
	if f.files(2) != count+200 {
		t.Errorf("it votes with %d files", f.files(2))
	}
	f.timed("idle", func() { time.Sleep(5 * time.Second) })
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.state().Nodes[0].PID))
	saved, _ := os.Stat(filepath.Join(f.folder, "saved"))
	t.Log(strings.Fields(string(status[strings.Index(string(status), "RssAnon"):]))[:3], "backup of", saved.Size(), "bytes")
}

func queryOf(path string) url.Values {
	_, query, _ := strings.Cut(path, "?")
	values, _ := url.ParseQuery(query)
	return values
}

func summarize(times []time.Duration) string {
	slices.Sort(times)
	at := func(share float64) time.Duration {
		return times[int(share*float64(len(times)-1))].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("median %v, p99 %v, worst %v", at(0.5), at(0.99), at(1))
}

func spread(n int, do func()) string {
	times := make([]time.Duration, n)
	for i := range times {
		began := time.Now()
		do()
		times[i] = time.Since(began)
		time.Sleep(20 * time.Millisecond)
	}
	return summarize(times)
}

// timed also says what a write to the ledger took meanwhile.
func (f *office) timed(what string, do func()) {
	var writes []time.Duration
	var writing sync.WaitGroup
	done, began := make(chan struct{}), time.Now()
	writing.Go(func() {
		for tick := time.Tick(20 * time.Millisecond); ; {
			sent := time.Now()
			_, _ = f.book.Commit(f.Context(), notes.Txn{})
			writes = append(writes, time.Since(sent))
			select {
			case <-done:
				return
			case <-tick:
			}
		}
	})
	do()
	took := time.Since(began)
	close(done)
	writing.Wait()
	f.Logf("%s took %v; a write to the ledger meanwhile: %s", what, took.Round(time.Millisecond), summarize(writes))
}

func noise(seconds int) []byte {
	audio := make([]byte, seconds*media.SampleRate)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())}).Read(audio)
	return audio
}

// fill spreads the messages unevenly over a mailbox for each hundred.
func (f *office) fill(count int) {
	client := f.client()
	var batch []api.Note
	for n := range count {
		audio := noise(*messageSeconds)
		m := mailbox.Message{
			Box:  mailbox.Box{Tenant: notes.Tenant{Name: "beta"}, Extension: fmt.Sprint(rand.N(1 + rand.N(1+count/100)))},
			File: sounds.NewFile(sounds.ID{Call: ident.CallID(fmt.Sprintf("%024x", n))}, audio), At: time.Now(), From: "+12025550100", FromName: "Ann Example",
		}
		note := m.Add().Put[0]
		if batch = append(batch, api.Note{Key: note.Key, Value: note.Value, Audio: audio}); len(batch)*len(audio) > 4<<20 || n == count-1 {
			nettest.Must(f, client.Do(f.Context(), api.Request{Method: http.MethodPost, Path: "/v1/notes", Body: batch}, nil))
			batch = nil
		}
	}
}

// recordAtOnce has calls that begin within 2 s record and then confirm their messages.
func (f *office) recordAtOnce(calls, seconds int) {
	var callers sync.WaitGroup
	puts, seals := make([]time.Duration, calls*seconds), make([]time.Duration, calls)
	for n := range calls {
		callers.Go(func() {
			time.Sleep(rand.N(2 * time.Second))
			draft := mailbox.Draft{Box: mailbox.Box{Tenant: notes.Tenant{Name: "acme"}, Extension: "102"}, At: time.Now(), Upload: true}
			draft.ID.Call = ident.CallID(fmt.Sprintf("f%023x", n))
			_, err := f.book.Commit(f.Context(), draft.Begin(0, 0))
			for second, tick := 0, time.Tick(time.Second); second < seconds && err == nil; second++ {
				<-tick
				began := time.Now()
				err = f.sounds.Put(f.Context(), media.Chunk{File: draft.ID.String(), Offset: int64(second * media.SampleRate), Audio: noise(1)})
				puts[n*seconds+second] = time.Since(began)
			}
			began := time.Now()
			file, sealErr := f.sounds.Seal(f.Context(), draft.ID)
			_, commitErr := f.book.Commit(f.Context(), draft.Deliver(file))
			if seals[n] = time.Since(began); errors.Join(err, sealErr, commitErr) != nil || file.Samples != seconds*media.SampleRate {
				f.Error(err, sealErr, commitErr, file)
			}
		})
	}
	callers.Wait()
	f.Log("a chunk:", summarize(puts), "; confirming:", summarize(seals))
}
