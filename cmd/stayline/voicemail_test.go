package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
	"stayline/internal/sounds"
	soundsclient "stayline/internal/sounds/client"
	"stayline/internal/store/etcd"
	replicaclient "stayline/internal/store/replica/client"
	"stayline/internal/voicemail/mailbox"
	"stayline/internal/voicemail/servertest"
)

const withMailboxes = `tenants:
  - {name: acme, domain: acme.example, storage_mb: 1, phones: [{extension: "101", password: hush, voicemail: {pin: "4711", email: ann@acme.example}}]}
  - {name: beta, domain: beta.example, phones: [{extension: "101", password: hush, voicemail: {}}]}
`

// office is a running cluster, into which the test records as a server would.
type office struct {
	*operator
	cluster *localcluster.Cluster
	book    ledger.Notebook
	sounds  *soundsclient.Client

	mu   sync.Mutex
	said map[string][]byte // By message.
}

func newOffice(o *operator, adjust func(*config.Node)) *office {
	network := nettest.Loopback16(o)
	nodes, err := localcluster.Plan(localcluster.Options{Servers: 3, Members: 3, Net: network, Lease: time.Second})
	nettest.Must(o, err)
	var members []cluster.Member
	for i := range nodes {
		adjust(&nodes[i])
		members = append(members, cluster.Member{Name: nodes[i].Name, Endpoint: nodes[i].Endpoint})
	}
	f := &office{operator: o, said: map[string][]byte{}}
	f.cluster, err = localcluster.Create(filepath.Join(o.folder, "c"), nodes)
	nettest.Must(o, err)
	o.up("")
	secret, err := keys.Load(f.cluster.Nodes[0].SecretFile)
	nettest.Must(o, err)
	own := ident.Endpoint{AddrPort: netip.AddrPortFrom(network.Addr().Next(), 1)}
	root, err := etcd.Dial(o.Context(), etcd.Config{Name: "test", Endpoint: own, Secret: secret, Members: members, Log: slog.New(slog.DiscardHandler)})
	nettest.Must(o, err)
	log := replicaclient.Dial(o.Context(), root)
	o.Cleanup(func() {
		log.Close()
		root.Close()
	})
	f.book = ledger.Notebook{Log: log}
	f.sounds = soundsclient.New(o.Context(), soundsclient.Config{
		Probe: root.Probe(), Members: func() []cluster.Member { return members }, Alive: func(cluster.Member) bool { return true },
	})
	return f
}

// leave records two seconds and hangs up.
func (f *office) leave(tenant notes.Tenant) {
	id := sounds.ID{Call: ident.CallID(fmt.Sprintf("%08x%016x", 0, rand.Uint64()))}
	draft := mailbox.Draft{Box: mailbox.Box{Tenant: tenant, Extension: "101"}, ID: id, At: time.Now(), From: "+12025550100", FromName: "Zoë", Upload: true}
	commit := func(txn notes.Txn) {
		f.await("the ledger takes it", func() bool {
			results, err := f.book.Commit(f.Context(), txn)
			return err == nil && results[0].Done
		})
	}
	commit(draft.Begin(0, 0)) // Members leave an upload alone, as they do the draft of a live call.
	audio := make([]byte, 2*media.SampleRate)
	for i := range audio {
		audio[i] = byte(rand.Uint32())
	}
	for offset := 0; offset <= len(audio); offset += media.SampleRate { // The last is the end mark.
		chunk := media.Chunk{File: id.String(), Offset: int64(offset), Audio: audio[offset:min(len(audio), offset+media.SampleRate)]}
		f.await("the members take a chunk", func() bool { return f.sounds.Put(f.Context(), chunk) == nil })
	}
	draft.Upload = false
	commit(notes.Txn{Put: draft.Begin(0, 0).Put})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.said[id.String()] = sounds.WAV(audio)
}

func (o *operator) messages() (all []api.VoiceMessage) {
	for line := range strings.Lines(o.run("messages --json --dir c", 0, "")) {
		all = append(all, api.VoiceMessage{})
		nettest.Must(o, json.Unmarshal([]byte(line), &all[len(all)-1]))
	}
	return all
}

// request returns the status and the body.
func request(t *testing.T, client *api.Client, method, path string, body []byte) (int, []byte) {
	request, err := http.NewRequestWithContext(t.Context(), method, path, bytes.NewReader(body))
	nettest.Must(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.RoundTrip(request)
	nettest.Must(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	nettest.Must(t, err)
	return response.StatusCode, answer
}

// expectMessages waits until each is listed, and checks that it is there once and with its sound.
func (o *operator) expectMessages(said map[string][]byte) {
	o.Helper()
	o.await("every message is listed", func() bool { return len(o.messages()) >= len(said) })
	client, listed := o.client(), o.messages()
	defer client.Close()
	for _, m := range listed {
		if status, wav := request(o.T, client, "GET", "/v1/messages/"+m.ID+"/audio", nil); len(listed) != len(said) || !bytes.Equal(wav, said[m.ID]) {
			o.Fatalf("of %d messages, %+v has status %d and %d bytes", len(listed), m, status, len(wav))
		}
	}
}

func (f *office) kill(i int) {
	pid := f.state().Nodes[i].PID
	nettest.Must(f, syscall.Kill(pid, syscall.SIGKILL))
	f.await("the node is gone", func() bool { return syscall.Kill(pid, 0) != nil })
}

func (f *office) restart(i int) {
	name := string(f.cluster.Nodes[i].Name)
	f.await(name+" starts", func() bool { return f.command("cluster restart "+name+" --dir c").Run() == nil })
	f.run("members add "+name+" --dir c", 0, "")
}

func (f *office) files(i int) int {
	found, _ := filepath.Glob(filepath.Join(f.cluster.Nodes[i].SoundsDir(), "*/files/*/*.ulaw"))
	return len(found)
}

// watchLamp subscribes at the first node's address, and returns what the lamp last showed.
func (f *office) watchLamp() func() string {
	server := f.state().Nodes[0].SIP[0]
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, net.UDPAddrFromAddrPort(server))
	nettest.Must(f, err)
	local := conn.LocalAddr().(*net.UDPAddr).AddrPort()
	phone := siptest.Phone{Extension: "101", Domain: "acme.example", Password: "hush", CallID: "lamp", Flow: sip.Flow{Local: server, Remote: local}}
	subscribe := func() {
		_, _ = conn.Write(phone.Request("SUBSCRIBE", "101", "Event: message-summary", "Expires: 600", fmt.Sprintf("Contact: <sip:101@%v>", local)))
	}
	var shown string
	var reading sync.WaitGroup
	subscribe()
	reading.Go(func() {
		for buffer := make([]byte, 4096); ; {
			n, err := conn.Read(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			message, _ := sip.Parse(buffer[:n])
			if notify, is := message.(*sipgo.Request); is {
				f.mu.Lock()
				shown = string(notify.Body())
				f.mu.Unlock()
				_, _ = conn.Write([]byte(sipgo.NewResponseFromRequest(notify, sipgo.StatusOK, "OK", nil).String()))
			} else if err == nil && phone.Learn(message) {
				subscribe()
			}
		}
	})
	f.Cleanup(func() {
		_ = conn.Close()
		reading.Wait()
	})
	return func() string {
		f.mu.Lock()
		defer f.mu.Unlock()
		return shown
	}
}

func TestMessagesTheirMailsAndLampsOutliveKillsAndEveryDisk(t *testing.T) {
	t.Parallel()
	mail := servertest.NewMailServer(t, config.MailStartTLS)
	f := newOffice(newOperator(t), func(n *config.Node) { n.Mail = mail.Config })
	f.write("office.yaml", withMailboxes)
	f.run("apply office.yaml --dir c", 0, "")
	lamp := f.watchLamp()
	f.await("the lamp is dark", func() bool { return lamp() == "Messages-Waiting: no\r\nVoice-Message: 0/0\r\n" })
	f.leave(notes.Tenant{Name: "acme"})
	f.await("the status says that mail waits", func() bool {
		return slices.ContainsFunc(f.status().Troubles, func(t api.Trouble) bool { return t.Kind == "mail_failing" })
	})

	for i, node := range f.cluster.Nodes {
		var callers sync.WaitGroup
		for n := range 8 {
			callers.Go(func() {
				time.Sleep(time.Duration(n) * 200 * time.Millisecond)
				f.leave(notes.Tenant{Name: "acme"})
			})
		}
		time.Sleep(1300 * time.Millisecond) // Some are delivered, some being sealed and some still recorded.
		f.kill(i)
		nettest.Must(t, os.RemoveAll(node.DataDir))
		callers.Wait()
		named := len(f.messages())
		if f.restart(i); f.files(i) < named {
			t.Fatalf("%s votes with %d of %d files", node.Name, f.files(i), named)
		}
	}
	f.expectMessages(f.said)
	f.await("the lamp is right", func() bool { return lamp() == "Messages-Waiting: yes\r\nVoice-Message: 25/0\r\n" })
	mail.Start()
	f.await("every mail is sent", func() bool {
		page, err := f.book.Find(t.Context(), notes.Query{Prefix: mailbox.MailPrefix, Limit: 1})
		return err == nil && len(page.Notes) == 0
	})
	mails := mail.Mails()
	for _, m := range mails {
		if id, _, _ := strings.Cut(m.MessageID, "@"); len(mails) != len(f.said) || !bytes.Equal(m.Sound, f.said[id]) || m.To[0].Address != "ann@acme.example" {
			t.Fatalf("of %d mails, %s has %d bytes of sound", len(mails), id, len(m.Sound))
		}
	}
	f.run("members remove s1 --dir c", 0, "")
	f.kill(0)
	f.expectMessages(f.said)
}

func TestSoundGoesToS3AndIntoBackupsAndLeavesWithItsTenant(t *testing.T) {
	t.Parallel()
	s3 := servertest.NewS3Server(t)
	s3.Start()
	f := newOffice(newOperator(t), func(n *config.Node) { n.Sounds.S3 = s3.Config })
	f.write("office.yaml", withMailboxes)
	f.run("apply office.yaml --dir c", 0, "")
	acme, beta := notes.Tenant{Name: "acme"}, notes.Tenant{Name: "beta"}
	moved := func(n int) func() bool {
		return func() bool { return s3.Objects() == n && f.files(0)+f.files(1)+f.files(2) == 0 }
	}
	f.leave(acme)
	f.leave(beta)
	f.await("the files are in S3 alone", moved(2))
	f.expectMessages(f.said)

	s3.Signal(syscall.SIGSTOP)
	f.leave(acme)
	f.await("a message is delivered while S3 hangs", func() bool { return len(f.messages()) == 3 })
	leader := slices.IndexFunc(f.status().Nodes, func(n api.Node) bool { return n.StoreLeader })
	f.kill(leader)
	s3.Kill()
	s3.Start()
	f.await("another member moves it", func() bool { return s3.Objects() == 3 })
	f.restart(leader)
	f.await("the files are in S3 alone", moved(3))
	f.expectMessages(f.said)

	greeting := f.useAPI()
	f.await("a deleted message leaves S3, and a greeting comes", moved(3))
	listed := f.run("messages --json --dir c", 0, "")
	f.run("backup --unencrypted saved --dir c", 0, "saved 2 messages")

	fresh := newOperator(t)
	defer upAlone(fresh)()
	for range 2 { // As after an interruption.
		fresh.run("restore "+filepath.Join(f.folder, "saved")+" --dir c", 0, "restored 2 messages")
	}
	fresh.expectMessages(f.said)
	_, box := request(t, fresh.client(), "GET", "/v1/tenants/acme/mailboxes/101", nil)
	_, restored := request(t, fresh.client(), "GET", "/v1/tenants/acme/mailboxes/101/greeting", nil)
	if fresh.run("messages --json --dir c", 0, "") != listed || !bytes.Equal(restored, greeting) ||
		!strings.Contains(string(box), `"new":0,"saved":1,"greeting_ms":1000,"tenant_used_bytes":24000`) {
		t.Errorf("the restored mailbox differs: %s", box)
	}

	nettest.Must(t, f.client().Do(t.Context(), api.Request{Method: http.MethodDelete, Path: "/v1/tenants/acme"}, nil))
	f.run("apply office.yaml --dir c", 0, "")
	if left := f.messages(); len(left) != 1 || left[0].Tenant != "beta" {
		t.Errorf("a later tenant of the name has %v", left)
	}
	f.await("the tenant's sound leaves S3", moved(1))
}

// useAPI leaves acme with one saved message and a greeting, which it returns.
func (f *office) useAPI() []byte {
	token := api.Token(strings.TrimSpace(f.run("token create acme --tenant acme --dir c", 0, "stayline_")))
	client, err := api.NewClient(f.cluster.Addresses(), token)
	nettest.Must(f, err)
	defer client.Close()
	all, greeting := f.messages(), sounds.WAV(bytes.Repeat([]byte{0x20}, media.SampleRate))
	kept, deleted, others, box := "/v1/messages/"+all[0].ID, "/v1/messages/"+all[1].ID, "/v1/messages/"+all[2].ID, "/v1/tenants/acme/mailboxes/101"
	delete(f.said, all[1].ID)
	for _, step := range []struct {
		request, body string
		status        int
		has           string
	}{
		{"GET /v1/messages?limit=1", "", 200, `"from_name":"Zoë"`}, {"GET /v1/messages?tenant=beta", "", 403, ""},
		{"GET /v1/messages?cursor=dGVuYW50L2JldGEv", "", 200, `"items":[]`}, {"GET /v1/notes", "", 403, ""},
		{"GET " + others, "", 404, ""}, {"GET " + others + "/audio", "", 404, ""}, {"DELETE " + others, "", 404, ""}, {"PATCH " + others, `{"heard":true}`, 404, ""},
		{"DELETE /v1/tenants/beta/mailboxes/101", "", 403, ""}, {"GET /v1/tenants/acme/mailboxes/102", "", 404, ""}, {"GET /v1/messages/..%2F", "", 404, ""},
		{"PATCH " + kept, `{}`, 422, "heard"}, {"PATCH " + kept, `{"heard":true}`, 200, `"heard":true`},
		{"GET /v1/messages?extension=101&folder=new", "", 200, `"items":[{"id":"` + all[1].ID}, {"GET " + box, "", 200, `"new":1,"saved":1`},
		{"DELETE " + deleted, "", 200, ""}, {"GET " + deleted, "", 404, ""}, {"GET " + box + "/greeting", "", 404, ""},
		{"PUT " + box + "/greeting", "ID3 not a WAV", 422, "WAV"}, {"PUT " + box + "/greeting", string(sounds.WAV(make([]byte, 1e6))), 507, "storage_mb"},
		{"PUT " + box + "/greeting", string(sounds.WAV(make([]byte, 9000))), 204, ""}, {"DELETE " + box + "/greeting", "", 204, ""},
		{"PUT " + box + "/greeting", string(greeting), 204, ""}, {"GET " + box + "/greeting", "", 200, string(greeting)}, {"DELETE " + box + "/pin", "", 204, ""},
	} {
		method, path, _ := strings.Cut(step.request, " ")
		if status, answer := request(f.T, client, method, path, []byte(step.body)); status != step.status || !strings.Contains(string(answer), step.has) {
			f.Errorf("%s gets %d %.200q", step.request, status, answer)
		}
	}
	return greeting
}
