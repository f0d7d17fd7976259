package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
)

func TestTheSecretChangesWhileTheClusterRuns(t *testing.T) {
	o := newOperator(t)
	stop := o.up("--lease 1s --net " + nettest.Loopback16(t).String())
	o.write("phones.csv", "tenant,domain,extension,password\nacme,acme.example,100,hush\n")
	o.run("import phones phones.csv --dir c", 0, "2 added")
	o.write("old.token", o.run("token create old --dir c", 0, "stayline_"))
	restartAll := func() {
		for _, node := range o.state().Nodes {
			_ = syscall.Kill(node.PID, syscall.SIGINT)
			o.await("the node restarts", func() bool { return o.command("cluster restart --dir c "+string(node.Name)).Run() == nil })
		}
		o.await("every node answers", func() bool { return !strings.Contains(o.run("status --json --dir c", 0, ""), `"alive":false`) })
	}
	const config = " --config c/s1/node.yaml" // The nodes of a local cluster share one file for the secret.
	o.run("secret use"+config, 2, "no new secret")
	accept := o.command("secret accept" + config)
	next := o.run("secret new", 0, "")
	accept.Stdin = strings.NewReader(next)
	nettest.Must(t, accept.Run())
	o.run("secret use"+config, 1, "has not been restarted")
	restartAll()
	o.run("secret use"+config, 0, "wrote")
	o.run("secret retire"+config, 1, "has not been restarted")
	restartAll()
	o.run("list phones --dir c --token-file old.token", 0, "acme")
	o.write("new.token", o.run("token create new --dir c", 0, "stayline_"))
	o.run("secret retire"+config, 0, "wrote")
	restartAll()
	o.run("list phones --dir c --token-file new.token", 0, "acme")
	o.run("list phones --dir c --token-file old.token", 1, "another cluster")
	o.run("backup --unencrypted saved --dir c", 0, "saved 1 tenants")
	stop()

	for _, node := range o.state().Nodes {
		nettest.Must(t, os.RemoveAll(filepath.Join(o.folder, "c", string(node.Name), "data")))
	}
	nettest.Must(t, os.Remove(filepath.Join(o.folder, "c", "secret")))
	o.write("c/secret", next)
	defer o.up("")()
	o.run("restore saved --dir c", 1, "has the secret of the one that was backed up")
}

func TestAStepWithAnotherNewSecretIsRefusedOrMended(t *testing.T) {
	running := func(secrets ...keys.Secret) (nodes []api.Node) {
		for _, secret := range secrets {
			self := &api.Self{}
			for _, accepted := range secret.Accepted() {
				self.Secrets = append(self.Secrets, accepted.Fingerprint())
			}
			nodes = append(nodes, api.Node{Name: "s1", Self: self})
		}
		return nodes
	}
	old, next := keys.NewSecret(), keys.NewSecret()
	right, _ := old.Accept(next)
	odd, _ := old.Accept(keys.NewSecret())
	if checkUnderstood(running(right, right, old), old, odd) == nil {
		t.Error("a second new secret is accepted")
	}
	nettest.Must(t, checkUnderstood(running(right, odd, old), old, right))
	mended, err := odd.Accept(next)
	if err != nil || mended != right {
		t.Fatal("the right secret does not replace the odd one:", err)
	}
	nettest.Must(t, checkUnderstood(running(right, odd, odd), odd, mended))
	using, _ := right.Use()
	if checkUnderstood(running(using, right), right, odd) == nil {
		t.Error("a secret that another node uses is replaced")
	}
	nettest.Must(t, checkUnderstood(running(right, right), right, using))
}

func TestNoStepOfTheSecretIsTakenOnANodeThatHasNotReadTheStore(t *testing.T) {
	o := newOperator(t)
	defer o.up("--lease 1s --net " + nettest.Loopback16(t).String())()
	for _, node := range o.state().Nodes {
		_ = syscall.Kill(node.PID, syscall.SIGKILL)
	}
	o.await("s1 restarts", func() bool { return o.command("cluster restart --dir c s1").Run() == nil })
	o.await("the step is refused", func() bool {
		accept := o.command("secret accept --config c/s1/node.yaml")
		accept.Stdin = strings.NewReader(o.run("secret new", 0, ""))
		said, _ := accept.CombinedOutput()
		return strings.Contains(string(said), "has not read the store")
	})
}
