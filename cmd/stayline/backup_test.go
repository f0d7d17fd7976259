package main

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

func (o *operator) client() *api.Client {
	cluster, err := localcluster.Open(filepath.Join(o.folder, "c"))
	nettest.Must(o, err)
	return cluster.Client()
}

func upAlone(o *operator) (stop func()) {
	return o.up("--servers 1 --members 1 --lease 1s --net " + nettest.Loopback16(o).String())
}

// Each of the two is more than one request may carry.
func TestABackupOfMuchMusicAndLargeRecordsIsRestored(t *testing.T) {
	const tenants, calls = 22, 70
	old := newOperator(t)
	stop := upAlone(old)
	for n := range tenants {
		name := fmt.Sprint("t", n)
		_, err := old.client().Change(t.Context(), directory.Change{File: directory.File{
			Tenants: []directory.Tenant{{Name: name, Domain: name + ".example", Music: name, Phones: []directory.Phone{{Extension: "100", Password: "hush"}}}},
			Audio:   map[string]string{name: base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{byte(n), 1}, directory.MaxMusicSamples))},
		}})
		nettest.Must(t, err)
	}
	for n := range calls {
		at := time.Date(2026, time.March, 1, 0, 0, n, 0, time.UTC)
		call := records.Record{ID: ident.CallID(fmt.Sprintf("%024x", n)), StartedAt: at, EndedAt: at, Legs: slices.Repeat([]records.Leg{{SIPCallID: strings.Repeat("x", 31_000)}}, 33)}
		nettest.Must(t, old.client().Do(t.Context(), api.Request{Method: http.MethodPost, Path: "/v1/records", Body: []records.Record{call}}, nil))
	}
	contents := func(o *operator) [sha256.Size]byte {
		var file directory.File
		err := o.client().Stream(t.Context(), api.Request{Path: "/v1/export/complete"}, func(body io.Reader) (err error) {
			file, err = directory.ReadWhole(body)
			return err
		})
		music := file.Audio
		if err != nil || len(music) != tenants {
			t.Fatalf("%d pieces of music: %v", len(music), err)
		}
		sum := sha256.New()
		for _, tenant := range file.Tenants {
			fmt.Fprint(sum, tenant.Name, tenant.Music, tenant.Phones[0].HA1, sha256.Sum256([]byte(music[tenant.Music])))
		}
		fmt.Fprint(sum, o.run("records --json --dir c", 0, ""))
		return [sha256.Size]byte(sum.Sum(nil))
	}
	before, saved := contents(old), filepath.Join(old.folder, "saved")
	old.run("backup --unencrypted "+saved+" --dir c", 0, fmt.Sprintf("saved %d tenants and %d records", tenants, calls))
	stop()

	fresh := newOperator(t)
	defer upAlone(fresh)()
	for range 2 { // As after an interruption.
		fresh.run("restore "+saved+" --dir c", 0, "restored")
	}
	if contents(fresh) != before {
		t.Error("the restored cluster differs")
	}
}

func TestAMemberWithoutItsRecordsSaysSoUntilTheyAreGivenUp(t *testing.T) {
	o := newOperator(t)
	stop := upAlone(o)
	at := time.Now()
	call := records.Record{ID: ident.CallID(strings.Repeat("a", 24)), StartedAt: at, EndedAt: at}
	nettest.Must(t, o.client().Do(t.Context(), api.Request{Method: http.MethodPost, Path: "/v1/records", Body: []records.Record{call}}, nil))
	archive := filepath.Join(o.folder, "c/s1/data/records.db")
	o.await("the record has left the ledger", func() bool {
		content, _ := os.ReadFile(archive)
		return bytes.Contains(content, []byte(call.ID))
	})
	defer stop()
	nettest.Must(t, syscall.Kill(o.state().Nodes[0].PID, syscall.SIGKILL))
	nettest.Must(t, os.Rename(archive, filepath.Join(o.folder, "kept.db")))
	nettest.Must(t, os.Remove(archive+"-wal"))
	o.run("cluster restart s1 --dir c", 0, "")
	o.await("status warns", func() bool {
		said, _ := o.command("status --dir c").CombinedOutput()
		return bytes.Contains(said, []byte("s1 does not hold every call record: no member"))
	})
	if err := o.client().Ready(t.Context()); err == nil {
		t.Error("it is ready")
	}
	o.run("members add s1 --timeout 1s --dir c", 1, "lacks call records")
	o.run("records --dir c", 1, "give-up-records")
	o.run("members give-up-records --config c/s1/node.yaml", 2, "--accept-loss")
	o.run("members give-up-records --config c/s1/node.yaml --accept-loss", 0, "goes on without")
	o.run("members add s1 --dir c", 0, "s1 is leader")
	o.run("restore kept.db --dir c", 2, "--records-only")
	o.run("restore kept.db --records-only --dir c", 0, "restored 1 records")
	o.run("records --dir c", 0, string(call.ID))
}

func TestAnEncryptedBackupIsRestoredByItsPassphraseAlone(t *testing.T) {
	old, folder := newOperator(t), t.TempDir()
	stop, saved := upAlone(old), filepath.Join(folder, "saved")
	with := func(passphrase string) string {
		nettest.Must(t, os.WriteFile(filepath.Join(folder, "passphrase"), []byte(passphrase), 0o600))
		return " --dir c --passphrase-file " + filepath.Join(folder, "passphrase")
	}
	const right = "seven horses staple a battery"
	_, err := old.client().Change(t.Context(), directory.Change{File: directory.File{Tenants: []directory.Tenant{{Name: "hush", Domain: "hush.example"}}}})
	nettest.Must(t, err)
	old.run("backup "+saved+with("\n"), 2, "16 characters")
	old.run("backup "+saved+with(right+"\n"), 0, "saved")
	old.run("backup "+filepath.Join(folder, "passphrase")+" --dir c --passphrase-file "+saved, 2, "is a backup")
	old.run("backup "+filepath.Join(folder, "passphrase")+with(right), 2, "is the backup's own file")
	stop()
	content, err := os.ReadFile(saved)
	nettest.Must(t, err)
	if _, err := gzip.NewReader(bytes.NewReader(content)); err == nil || bytes.Contains(content, []byte("hush.example")) {
		t.Fatal("the backup can be read without its passphrase")
	}
	nettest.Must(t, os.WriteFile(saved+".cut", content[:len(content)-1], 0o600))

	fresh := newOperator(t)
	defer upAlone(fresh)()
	fresh.run("restore "+saved+" --dir c", 2, "give --passphrase-file")
	fresh.run("restore "+saved+with(right+"!"), 2, "another passphrase")
	fresh.run("restore "+saved+".cut"+with(right), 2, saved+".cut is")
	fresh.run("restore "+saved+with(right), 0, "restored")
	fresh.run("export --dir c", 0, "hush.example")
}

func TestABackupIsEncryptedUnlessTheOperatorSaysOtherwise(t *testing.T) {
	o := newOperator(t)
	for _, flags := range []string{"", " --unencrypted=false", " --unencrypted --passphrase-file passphrase"} {
		o.run("backup saved --dir c"+flags, 2, "either --passphrase-file to encrypt it, or --unencrypted")
	}
}
