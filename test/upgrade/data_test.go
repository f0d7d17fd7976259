package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger/opening/openingtest"
)

// use provisions the cluster, and has phones register and make calls.
func (c *cluster) use(b build) {
	layout := "shares: [127.78.0.0/16]\nservers:\n"
	for _, node := range c.files.Nodes[:3] {
		layout += fmt.Sprintf("  - {name: %s, addresses: [%s]}\n", node.Name, node.Addresses.Own[0])
	}
	c.write("layout.yaml", layout)
	scenario, err := os.ReadFile("testdata/use.yaml")
	nettest.Must(c, err)
	c.write("use.yaml", string(scenario))
	c.write("directory.yaml", c.run(current, "lab provision use.yaml --layout layout.yaml", 0, ""))
	c.run(b, "apply directory.yaml --dir .", 0, "")
	c.run(current, "lab share use.yaml --layout layout.yaml --share 0 --log share.log --start "+time.Now().Add(3*time.Second).Format(time.RFC3339Nano), 0, "")
	c.await("every call has ended", func() bool { return c.run(b, "calls --json --dir .", 0, "") == "" })
}

var provisioning = []string{"list tenants", "list phones", "list groups", "list numbers", "list trunks", "list routes"}

// holdings has what each of some commands lists.
type holdings map[string][]any

func (c *cluster) holdings(b build, commands ...string) holdings {
	all := holdings{}
	for _, command := range commands {
		for lines := json.NewDecoder(strings.NewReader(c.run(b, command+" --json --dir .", 0, "{"))); lines.More(); {
			var line map[string]any
			nettest.Must(c, lines.Decode(&line))
			delete(line, "node") // A registration's address may have moved.
			all[command] = append(all[command], line)
		}
	}
	return all
}

func (c *cluster) expect(when string, old holdings, commands ...string) {
	c.Helper()
	for command, now := range c.holdings(current, commands...) {
		if len(now) != len(old[command]) {
			c.Errorf("%s, `%s` has %d lines and not %d", when, command, len(now), len(old[command]))
		}
		for _, want := range old[command] {
			if !slices.ContainsFunc(now, func(got any) bool { return openingtest.Covers(got, want) }) {
				c.Errorf("%s, `%s` lacks %v", when, command, want)
			}
		}
	}
}

func opensWhole(t *testing.T, release build) {
	if !nettest.Isolate(t) {
		return
	}
	backedUp := append(slices.Clone(provisioning), "records")
	stored := append(slices.Clone(backedUp), "registrations")
	c := found(t, release)
	c.use(release)
	held := c.holdings(release, stored...)
	backup, stays := "backup saved --dir .", oldest
	if release == previous {
		backup, stays = backup+" --unencrypted", fmt.Sprint("level ", level.Four)
	}
	c.run(release, backup, 0, "")
	c.kill(c.all()...)

	salvaged := found(t, current, "--net", "127.79.0.0/16")
	salvaged.run(current, "status --dir .", 0, highest)
	for _, name := range c.all() {
		salvaged.run(current, "restore --records-only --dir . "+filepath.Join(c.files.DataDir(name), "records.db"), 0, "")
	}
	salvaged.expect("from the archives", held, "records")
	salvaged.kill(salvaged.all()...)

	restored := found(t, current, "--net", "127.80.0.0/16")
	restored.run(current, "restore --dir . "+filepath.Join(c.files.Dir, "saved"), 0, "")
	restored.expect("from the backup", held, backedUp...)
	restored.kill(restored.all()...)

	c.restart(current, c.all()...)
	c.expect("after the upgrade", held, stored...)
	c.run(current, "status --dir .", 0, stays)
	if slices.Contains([]build{third, fourth, fifth}, release) { // These ran beside later releases, and the raised level shuts them out.
		c.launch(release, "s3")
		c.expectShutOut("s3")
		c.restart(current, "s3")
	}
	c.run(current, "upgrade finish --dir .", 0, highest)
	c.restart(current, c.all()...)
	c.expect("at the new level", held, stored...)
}

func TestWhatTheFirstReleaseStoredOpensWhole(t *testing.T)    { opensWhole(t, first) }
func TestWhatTheSecondReleaseStoredOpensWhole(t *testing.T)   { opensWhole(t, second) }
func TestWhatTheThirdReleaseStoredOpensWhole(t *testing.T)    { opensWhole(t, third) }
func TestWhatTheFourthReleaseStoredOpensWhole(t *testing.T)   { opensWhole(t, fourth) }
func TestWhatTheFifthReleaseStoredOpensWhole(t *testing.T)    { opensWhole(t, fifth) }
func TestWhatTheSixthReleaseStoredOpensWhole(t *testing.T)    { opensWhole(t, sixth) }
func TestWhatThePreviousReleaseStoredOpensWhole(t *testing.T) { opensWhole(t, previous) }
