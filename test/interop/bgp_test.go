package interop

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/router"
	"stayline/internal/lab/scenario"
)

// routedCluster is three nodes that were set up as docs/reference/bgp.md says: s1 and s2 in rack 1, and s3 in rack 2.
type routedCluster struct {
	t        *testing.T
	dir      string
	machines []*machine
	nodes    []*exec.Cmd
}

func (c *routedCluster) command(line string, args ...any) *exec.Cmd {
	cmd := exec.Command(os.Getenv(binaryVariable), strings.Fields(fmt.Sprintf(line, args...))...)
	cmd.Dir, cmd.SysProcAttr = c.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// begin starts a command that ends with the test at the latest. wait returns its standard output.
func (c *routedCluster) begin(start func(*exec.Cmd) error, cmd *exec.Cmd) (wait func() string) {
	output, complaints := &strings.Builder{}, &strings.Builder{}
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = output, complaints, time.Second
	nettest.Must(c.t, start(cmd))
	c.t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if text := complaints.String(); c.t.Failed() && text != "" {
			c.t.Logf("%s:\n%s", cmd.Args[1:], text[max(0, len(text)-2500):])
		}
	})
	return func() string {
		_ = cmd.Wait() // The callers judge the output.
		return output.String()
	}
}

func (c *routedCluster) write(name, text string) {
	nettest.Must(c.t, os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o600))
}

func newRoutedCluster(t *testing.T, r *racks, password string) *routedCluster {
	c := &routedCluster{t: t, dir: nettest.MemoryDir(t)}
	c.write("password", password+"\n")
	var invitation string
	for i, host := range []string{"198.18.1.11", "198.18.1.12", "198.18.2.11"} {
		m := r.plug("rack"+host[7:8], host)
		runIP(t, m.Start, "route add default via %s2", host[:9])
		setUp := c.command("join --no-start --config s%d/node.yaml", i+1)
		if setUp.Stdin = strings.NewReader(invitation); i == 0 {
			setUp = c.command("init 198.18.1.11 198.18.1.12 198.18.2.11 --addresses 198.19.0.1-198.19.0.6 --no-start --config s1/node.yaml "+
				"--bgp-as 65001 --bgp-peer-as 65000 --bgp-peers 198.18.1.2,198.18.1.3,198.18.2.2,198.18.2.3 --bgp-password-file %s/password", c.dir)
		}
		invitation += c.begin(m.Start, setUp)()
		file := fmt.Sprintf("s%d/node.yaml", i+1)
		written, err := os.ReadFile(filepath.Join(c.dir, file))
		nettest.Must(t, err)
		c.write(file, regexp.MustCompile(`(?m)^lease: .*\n`).ReplaceAllString(string(written), "")+fmt.Sprintln("lease:", lease()))
		c.machines, c.nodes = append(c.machines, m), append(c.nodes, c.command("serve --config s%d/node.yaml", i+1))
		c.begin(m.Start, c.nodes[i])
	}
	return c
}

func TestCallsOutliveAHolderAndARouterWithBIRD(t *testing.T) { testRoutedCalls(t, router.BIRD, "bird") }

func TestCallsOutliveAHolderAndARouterWithFRR(t *testing.T) {
	if os.Geteuid() != 0 {
		nettest.Lacks(t, "FRR needs root")
	}
	testRoutedCalls(t, router.FRR, "/usr/lib/frr/bgpd")
}

// testRoutedCalls freezes s3 for less than its sessions' hold time, and later takes a router from the other rack.
func testRoutedCalls(t *testing.T, kind router.Kind, program string) {
	if !isolated(t, "ip", program) {
		return
	}
	r, gateway := newRacks(t, kind)
	c, here := newRoutedCluster(t, r, bgpPassword), (*exec.Cmd).Start
	within(t, 3*patience, "the edge has a route to every address", func() bool {
		return rackOf("198.19.0.1") == 1 && rackOf("198.19.0.3") == 1 && rackOf("198.19.0.5") == 2 && rackOf("198.19.0.6") == 2
	})
	text, err := os.ReadFile("testdata/racks.yaml")
	nettest.Must(t, err)
	c.write("s.yaml", string(text))
	c.write("layout.yaml", "shares: ["+phonesNet+"]\nservers:\n"+
		"- {name: s3, addresses: [198.19.0.5, 198.19.0.6]}\n- {name: s1, addresses: [198.19.0.1, 198.19.0.2]}\n- {name: s2, addresses: [198.19.0.3, 198.19.0.4]}\n")
	c.write("directory.yaml", c.begin(here, c.command("lab provision s.yaml --layout layout.yaml"))())
	eventually(t, "the cluster is provisioned", func() bool { return c.command("apply directory.yaml --config s1/node.yaml").Run() == nil })

	start := time.Now().Add(3 * time.Second)
	at := func(seconds int) { time.Sleep(time.Until(start.Add(time.Duration(6+seconds) * time.Second))) }
	run := "s.yaml --start " + start.Format(time.RFC3339Nano)
	observed := c.begin(here, c.command("lab observe %s --config s1/node.yaml", run))
	share := c.begin(here, c.command("lab share %s --layout layout.yaml --fault f1=s3 --log 0.log", run))
	at(2)
	nettest.Must(t, c.nodes[2].Process.Signal(syscall.SIGSTOP))
	at(6)
	if rackOf("198.19.0.5") != 1 || rackOf("198.19.0.6") != 1 {
		t.Error("the frozen holder has kept a route")
	}
	nettest.Must(t, c.nodes[2].Process.Signal(syscall.SIGCONT))
	at(12)
	r.unplug(gateway)
	for _, m := range c.machines[:2] {
		runIP(t, m.Start, "route replace default via 198.18.1.3") // As VRRP between the two would.
	}
	share()
	c.write("observed.json", observed())
	t.Log(c.begin(here, c.command("lab judge s.yaml 0.log --layout layout.yaml --observed observed.json --fault f1=s3 --report r.json"))())
	var report judge.Report
	text, err = os.ReadFile(filepath.Join(c.dir, "r.json"))
	nettest.Must(t, err)
	nettest.Must(t, json.Unmarshal(text, &report))
	for _, figure := range []scenario.Figure{scenario.MinCallsHit, scenario.LostSavedCalls, scenario.DoubleOwners, scenario.MissingRecords, scenario.DuplicateRecords} {
		if !report.Pass[figure].OK {
			t.Errorf("%s is %v", figure, report.Pass[figure].Measured)
		}
	}
}

func TestDoctorNamesAWrongBGPPassword(t *testing.T) {
	if !isolated(t, "ip", "bird") {
		return
	}
	r, _ := newRacks(t, router.BIRD)
	c := newRoutedCluster(t, r, "another")
	within(t, 3*patience, "doctor names the routers", func() bool {
		findings := c.begin(c.machines[0].Start, c.command("doctor --config s1/node.yaml"))()
		return strings.Contains(findings, "no BGP session with 198.18.1.2 and 198.18.1.3") && strings.Contains(findings, "the password in")
	})
	if rackOf("198.19.0.1") != 0 {
		t.Error("the router took a route without the password")
	}
}
