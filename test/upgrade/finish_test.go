package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
)

const finish = "upgrade finish --dir ."

func (c *cluster) expectShutOut(name ident.NodeName) {
	c.Helper()
	c.expectEnded(name, "install the newer Stayline")
}

func (c *cluster) expectEnded(name ident.NodeName, advice string) {
	c.Helper()
	c.await(string(name)+" has ended", c.nodes[name].ended)
	if log := c.log(name); c.nodes[name].ProcessState.Success() || !strings.Contains(log, advice) {
		c.Fatalf("%s ended with %v, and does not say what to do:\n%s", name, c.nodes[name].ProcessState, log)
	}
}

func TestFinishingWaitsForEveryNodeAndThenShutsOldServersOut(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	fresh := found(t, current, "--net", "127.79.0.0/16")
	fresh.run(current, "backup --unencrypted saved --dir .", 0, "")
	fresh.kill(fresh.all()...)
	restore := "restore --dir . " + filepath.Join(fresh.files.Dir, "saved")

	c := found(t, sixth, "--servers", "4")
	c.run(current, finish, 1, "upgrade every node")
	c.run(sixth, restore, 2, "but this build reads")
	c.write("newer.yaml", "tenants: [{name: acme, domain: acme.test, max_calls: 0}]\n")
	c.run(current, "apply newer.yaml --dir .", 2, "stayline upgrade finish") // An old node would store the default.
	c.restart(current, "s1")
	c.restart(current, "s2")
	c.run(current, finish, 1, "upgrade")
	c.restart(current, "s3")
	c.run(current, finish, 1, "s4 runs a release")
	c.run(current, restore, 1, "stayline upgrade finish")
	c.run(current, "apply newer.yaml --dir .", 2, "stayline upgrade finish")

	nettest.Must(t, c.nodes["s4"].Process.Signal(syscall.SIGSTOP))
	c.run(current, finish, 1, "s4 does not answer")
	c.await("s4 is fenced", func() bool { return strings.Contains(c.log("s3"), `"server":"s4"`) })
	c.run(current, "members remove s4 --dir .", 0, "")
	c.run(current, "status --dir .", 0, oldest)
	for range 2 {
		c.run(current, finish, 0, highest)
	}
	c.run(current, restore, 0, "")
	c.run(current, "apply newer.yaml --dir .", 0, "")

	nettest.Must(t, c.nodes["s4"].Process.Signal(syscall.SIGCONT))
	c.expectShutOut("s4")
	c.launch(sixth, "s4")
	c.expectShutOut("s4")
	c.restart(current, "s4")
}

func TestOldMembersAreShutOutAndHarmNothing(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := found(t, previous)
	disk, image := c.files.DataDir("s3"), filepath.Join(c.files.Dir, "image")
	c.kill("s3")
	nettest.Must(t, os.CopyFS(image, os.DirFS(disk)))
	c.restart(current, c.all()...)
	c.run(current, finish, 0, highest)
	c.use(current)
	held := c.holdings(current, "records", "registrations")

	for _, change := range []func(){
		func() {},
		func() { nettest.Must(t, os.RemoveAll(disk)); nettest.Must(t, os.Rename(image, disk)) },
		func() { nettest.Must(t, os.RemoveAll(disk)) },
	} {
		c.kill("s3")
		change()
		c.launch(previous, "s3")
		c.expectShutOut("s3")
		c.restart(current, "s3")
	}

	// Once one has ended, the others may wait for a majority.
	c.launch(previous, c.all()...)
	ended := func(name ident.NodeName) bool { return c.nodes[name].ended() }
	c.await("a node has ended", func() bool { return slices.ContainsFunc(c.all(), ended) })
	c.expectShutOut(c.all()[slices.IndexFunc(c.all(), ended)])
	c.restart(current, c.all()...)
	c.expect("after a roll-back of every node", held, "records", "registrations")
}

func TestAnOlderClusterIsToldTheStepToTakeAndCanTakeIt(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := found(t, fifth, "--servers", "4")
	c.use(fifth)
	held := c.holdings(fifth, "records", "registrations")
	refused := func(name ident.NodeName) {
		c.launch(current, name)
		c.expectEnded(name, "install b9838188 on every node")
	}
	for _, name := range []ident.NodeName{"s1", "s4"} { // A member, and a server that is none.
		refused(name)
		c.restart(fifth, name)
	}
	for _, name := range c.all() {
		c.restart(sixth, name)
	}
	refused("s2")
	c.restart(sixth, "s2")
	c.run(sixth, finish, 0, oldest)
	for _, name := range c.all() {
		c.restart(current, name)
	}
	c.expect("after both rolls", held, "records", "registrations")
}
