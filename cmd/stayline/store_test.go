package main

import (
	"fmt"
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
	"stayline/internal/records"
)

func upAnywhere(o *operator) (stop func()) {
	return o.up("--lease 1s --net " + nettest.Loopback16(o).String())
}

func TestBackupAndRestore(t *testing.T) {
	old := newOperator(t)
	stop := upAnywhere(old)
	old.write("phones.csv", "tenant,domain,extension,password\nacme,acme.example,100,hush\n")
	old.run("import phones phones.csv --dir c", 0, "")
	var calls []records.Record
	for n := range 6000 {
		at := time.Date(2026, time.March, 1, 0, 0, n, 1000, time.UTC)
		calls = append(calls, records.Record{
			ID: ident.CallID(fmt.Sprintf("%024x", n)), Tenant: "acme", FromName: "Zoë \"<b>\"", StartedAt: at, AnsweredAt: &at, EndedAt: at,
			Legs: []records.Leg{{Trunk: "carrier", BillableMS: int64(n)}},
		})
	}
	cluster, err := localcluster.Open(filepath.Join(old.folder, "c"))
	if err == nil {
		err = cluster.Client().Do(t.Context(), api.Request{Method: http.MethodPost, Path: "/v1/records", Body: calls}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	provisioning, listed := old.run("export --with-secrets --dir c", 0, "ha1"), old.run("records --json --dir c", 0, "")
	old.run("backup --unencrypted saved --dir c", 0, "saved 1 tenants and 6000 records")
	old.run("restore saved --dir c", 1, "has the secret of the one that was backed up")
	stop()
	if info, err := os.Stat(filepath.Join(old.folder, "saved")); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatal(info, err)
	}
	saved, err := os.ReadFile(filepath.Join(old.folder, "saved"))
	if err != nil {
		t.Fatal(err)
	}

	fresh := newOperator(t)
	defer upAnywhere(fresh)()
	fresh.write("saved", string(saved))
	fresh.write("cut", string(saved[:len(saved)-4]))
	fresh.write("text", provisioning)
	fresh.run("restore cut --dir c", 2, "cut short")
	fresh.run("restore text --dir c", 2, "is not a file as")
	if left := fresh.run("records --json --dir c", 0, "") + fresh.run("list phones --json --dir c", 0, ""); left != "" {
		t.Fatalf("a refused file changed something: %s", left)
	}
	for range 2 { // As after an interruption.
		fresh.run("restore saved --dir c", 0, "restored 1 tenants and 6000 records")
		if fresh.run("export --with-secrets --dir c", 0, "") != provisioning || fresh.run("records --json --dir c", 0, "") != listed {
			t.Fatal("the restored cluster differs")
		}
	}
	fresh.write("more.csv", "tenant,domain,extension,password\nacme,acme.example,101,hush\n")
	fresh.run("import phones more.csv --dir c", 0, "")
	fresh.run("restore saved --dir c", 1, "the cluster is not empty")
	fresh.run("restore saved --records-only --dir c", 0, "6000 records")
}

func TestMembersCommands(t *testing.T) {
	o := newOperator(t)
	defer upAnywhere(o)()
	o.run("members remove nobody --dir c", 1, "nobody is not a member")
	o.await("s3 may go", func() bool { return o.command("members remove s3 --dir c").Run() == nil })
	if listed := o.run("members list --dir c", 0, "s2"); strings.Contains(listed, "s3") {
		t.Fatal(listed)
	}
	o.run("members add s3 --dir c", 0, "s3 is ")

	o.write("phones.csv", "tenant,domain,extension,password\nacme,acme.example,100,hush\n")
	o.run("import phones phones.csv --dir c", 0, "")
	for _, node := range o.state().Nodes {
		_ = syscall.Kill(node.PID, syscall.SIGKILL)
	}
	o.run("members force --config c/s1/node.yaml", 2, "--accept-loss")
	o.run("members force --config c/s1/node.yaml --accept-loss", 0, "s1 becomes the only member")
	for _, name := range []string{"s1", "s2", "s3"} {
		o.run("cluster restart "+name+" --dir c", 0, "")
		o.await(name+" votes", func() bool { return o.command("members add "+name+" --dir c").Run() == nil })
	}
	o.run("list phones --dir c", 0, "acme")
	o.await("every server holds addresses again", func() bool {
		return !slices.ContainsFunc(o.status().Nodes, func(node api.Node) bool { return len(node.Addresses) == 0 })
	})
}
