package main

import (
	"bytes"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
)

const asProgram = "STAYLINE_TEST_AS_PROGRAM"

// TestMain lets the test binary stand in for the program, in the commands and in the nodes that they start.
func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

// operator runs commands in a folder of its own.
type operator struct {
	*testing.T
	folder string
	env    []string
	before []string // The words before each command, such as those that confine it to some cores.
}

func newOperator(t *testing.T) *operator {
	return &operator{T: t, folder: nettest.MemoryDir(t), env: append(os.Environ(), asProgram+"=1", "STAYLINE_ADMIN=", "STAYLINE_TOKEN=")}
}

func (o *operator) command(line string) *exec.Cmd {
	program, _ := os.Executable()
	words := slices.Concat(o.before, []string{program}, strings.Fields(line))
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = o.folder, o.env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// run checks the exit status and that the output, on either stream, has some text. It returns standard output.
func (o *operator) run(line string, status int, has string) string {
	o.Helper()
	var out, progress bytes.Buffer
	cmd := o.command(line)
	cmd.Stdout, cmd.Stderr = &out, &progress
	_ = cmd.Run()
	if all := out.String() + progress.String(); cmd.ProcessState.ExitCode() != status || !strings.Contains(all, has) {
		o.Fatalf("%s: want status %d and %q, got %v:\n%s", line, status, has, cmd.ProcessState, all)
	}
	return out.String()
}

func (o *operator) write(name, text string) {
	if err := os.WriteFile(filepath.Join(o.folder, name), []byte(text), 0o600); err != nil {
		o.Fatal(err)
	}
}

func (o *operator) await(what string, holds func() bool) {
	o.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatalf("never true: %s", what)
		}
	}
}

func (o *operator) state() (state localcluster.State) {
	text, _ := os.ReadFile(filepath.Join(o.folder, "c", "cluster.json"))
	_ = json.Unmarshal(text, &state) // No nodes until the file exists.
	return state
}

func (o *operator) status() (status api.Status) {
	if err := json.Unmarshal([]byte(o.run("status --json --dir c", 0, "")), &status); err != nil {
		o.Fatal(err)
	}
	return status
}

// up returns a function that stops the cluster, and checks that no node is left.
func (o *operator) up(flags string) (stop func()) {
	cmd := o.command("cluster up --dir c " + flags)
	cmd.Stderr = o.Output()
	if err := cmd.Start(); err != nil {
		o.Fatal(err)
	}
	o.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		nettest.Must(o, localcluster.Panics(filepath.Join(o.folder, "c")))
	})
	o.await("cluster.json is written", func() bool { return len(o.state().Nodes) > 0 })
	return func() {
		nodes := o.state().Nodes
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); err != nil {
			o.Error(err)
		}
		for _, node := range nodes {
			if syscall.Kill(node.PID, 0) == nil {
				o.Errorf("%s outlived the cluster", node.Name)
			}
		}
	}
}

func TestALocalClusterFromStartToRestart(t *testing.T) {
	o := newOperator(t)
	stop := o.up("--lease 1s --net " + nettest.Loopback16(t).String())
	o.run("cluster up --dir c", 1, "is up already")
	o.run("cluster up --dir c --servers 5", 2, "another --servers")

	o.write("phones.csv", "tenant,domain,extension,password\nacme,acme.example,100,hush\nacme,acme.example,101,hush\n")
	o.write("numbers.csv", "tenant,number,destination\nacme,+12025550100,100\nacme,+12025550101,999\n")
	o.run("import phones phones.csv --dir c", 0, "3 added")
	o.run("import numbers numbers.csv --dir c", 2, "numbers.csv:3: there is no phone 999 of acme")
	if listed := o.run("list numbers --json --dir c", 0, ""); listed != "" {
		t.Errorf("a refused file changed something: %s", listed)
	}
	o.write("one.yaml", "tenants:\n  - name: acme\n    phones: [{extension: 100, name: Ann}]\n")
	o.run("apply one.yaml --prune --dry-run --dir c", 0, "update phone 100 of acme: name\ndelete phone 101 of acme")
	o.run("apply one.yaml --dir c", 0, "0 added, 1 updated, 0 deleted")
	exported := o.run("export --dir c", 0, "name: Ann")
	o.write("all.yaml", exported)
	o.run("apply all.yaml --prune --dir c", 0, "0 added, 0 updated, 0 deleted")
	o.run("records --csv --dir c", 0, "id,sip_call_id,tenant")
	o.run("records --csv --tenant acne --dir c", 2, "there is no tenant acne")
	o.run("calls --tenant acne --dir c", 2, "there is no tenant acne")
	o.run("trace 0123 --dir c", 2, "no call or record")
	carrier, err := net.ListenPacket("udp4", "127.0.0.1:0") // It takes the trunk's probes.
	nettest.Must(t, err)
	defer carrier.Close()
	const noCallback = "would show only its extension"
	o.write("911.yaml", "trunks: [{name: main, host: \""+carrier.LocalAddr().String()+"\"}]\nemergency: [{number: \"911\", trunks: [main]}]\n")
	o.run("apply 911.yaml --dir c", 0, noCallback)
	exported = o.run("export --dir c", 0, `number: "911"`)
	// Its verdict depends on this machine's disk and load.
	findings, _ := o.command("doctor --config c/s1/node.yaml").Output()
	if !bytes.Contains(findings, []byte("round trip to s2")) || !bytes.Contains(findings, []byte(noCallback)) {
		t.Errorf("doctor says:\n%s", findings)
	}

	first := o.state().Nodes[0]
	o.run("cluster restart s1 --dir c", 1, "still running")
	_ = syscall.Kill(first.PID, syscall.SIGSTOP)
	o.await("s1 is down", func() bool { node := o.status().Nodes[0]; return !node.Alive && len(node.Addresses) == 0 })
	_ = syscall.Kill(first.PID, syscall.SIGKILL)
	if o.run("cluster restart s1 --dir c", 0, ""); o.state().Nodes[0].PID == first.PID {
		t.Error("cluster.json has the old process")
	}
	o.run("drain s2 --dir c", 0, "s2 holds nothing")

	viewer := *o
	viewer.env = append(viewer.env, "STAYLINE_ADMIN="+o.status().Nodes[2].Admin, "STAYLINE_TOKEN="+o.run("token create viewer --read-only --dir c", 0, "stayline_"))
	o.await("the token works", func() bool { return viewer.command("list phones").Run() == nil })
	viewer.run("apply one.yaml", 1, "read-only")
	o.write("viewer.token", strings.TrimPrefix(viewer.env[len(viewer.env)-1], "STAYLINE_TOKEN="))
	o.run("apply one.yaml --dir c --token-file viewer.token", 1, "read-only")
	o.run("apply one.yaml --config c/s3/node.yaml --token-file viewer.token", 1, "read-only")
	o.run("refused resend --dir c", 0, "0 records were taken")

	stop()
	o.run("status --dir c", 1, "no node answers")
	stop = o.up("")
	if again := o.run("export --dir c", 0, ""); again != exported {
		t.Errorf("the cluster came back with:\n%s", again)
	}
	stop()
	for _, name := range []string{"s1", "s2", "s3"} {
		if log, _ := os.ReadFile(filepath.Join(o.folder, "c", name, "log")); len(log) == 0 || bytes.Contains(log, []byte("hush")) || bytes.Contains(log, []byte("stayline_")) {
			t.Errorf("the log of %s is empty or holds a secret", name)
		}
	}
}

func TestDoctorFindsWhatIsWrongBeforeTheStart(t *testing.T) {
	o := newOperator(t)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	if err := os.MkdirAll(filepath.Join(o.folder, "used", "data", "store"), 0o700); err != nil {
		t.Fatal(err)
	}
	o.run("init --members-only --config used/node.yaml 127.0.0.1", 2, "holds an earlier node's data")
	o.run("init --members-only --config node.yaml "+taken.Addr().String(), 0, "this machine is m1")
	o.run("init --members-only --config node.yaml 127.0.0.1", 2, "part of a cluster already")
	if findings := o.run("doctor --json --config node.yaml", 1, `{"level":"failure","check":"ports"`); !strings.Contains(findings, "syncs in") {
		t.Errorf("the disk was not timed:\n%s", findings)
	}
}

func TestBadInputExitsWithTwo(t *testing.T) {
	o := newOperator(t)
	o.write("node.yaml", "name: s1\nleese: 1s\n")
	for line, has := range map[string]string{
		"frobnicate": "unknown command", "import": "subcommand", "import pets x": "unknown", "status --frob": "unknown flag",
		"drain --dir c": "1 arg", "status --dir c": "no cluster lives there", "cluster up": "required", "join --config x.yaml": "not an invitation",
		"cluster up --dir c --store both": "shared or separate", "cluster up --dir c --net 10.0.0.0/16": "127.0.0.0/8",
		"serve --config node.yaml": "node.yaml:2: unknown field", "status --admin 127.0.0.1": "STAYLINE_TOKEN", "records --json --csv": "none of the others",
	} {
		o.run(line, 2, has)
	}
}
