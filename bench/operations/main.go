// Command operations times each command and API operation on a real cluster, in a network of its own.
//
//	go build -o stayline ./cmd/stayline && go run ./bench/operations -binary ./stayline -scale 10
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"stayline/bench/sandbox"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
)

var (
	binary   = flag.String("binary", "./stayline", "the program to time")
	scale    = flag.Int("scale", 1, "multiples of 400 tenants, 60,000 phones, 6,000 numbers, 8,000 calls and 40 trunks")
	servers  = flag.Int("servers", 12, "how many servers, beside the members")
	members  = flag.Int("members", 3, "how many members; each keeps 600 bytes for every record")
	restored = flag.Int("records", 100_000, "how many call records are restored from a backup")
	archived = flag.Int("archived", 0, "how many more the members have already")
)

const repeats = 5

func main() {
	flag.Parse()
	sandbox.Main(run)
}

func run(ctx context.Context) (err error) {
	if err := sandbox.IP("link set lo up"); err != nil {
		return err
	}
	if *binary, err = filepath.Abs(*binary); err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "stayline-operations-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	if err := os.Chdir(folder); err != nil {
		return err
	}
	nodes, err := localcluster.Plan(localcluster.Options{Servers: *servers, Members: *members, Separate: true})
	if err != nil {
		return err
	}
	cluster, err := localcluster.Create("cluster", nodes)
	if err != nil {
		return err
	}
	if *archived > 0 {
		// Any answer shows that the members have made their files.
		if err := whileUp(ctx, cluster, func(ctx context.Context) error { _, err := cluster.Client().Records(ctx); return err }); err != nil {
			return err
		}
		if err := fillArchives(ctx, cluster); err != nil {
			return err
		}
	}
	return whileUp(ctx, cluster, func(ctx context.Context) error { return measure(ctx, cluster) })
}

func whileUp(ctx context.Context, cluster *localcluster.Cluster, work func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var outcome error
	err := cluster.Up(ctx, *binary, os.Stderr, func() {
		outcome = work(ctx)
		stop()
	})
	return errors.Join(err, outcome)
}

func measure(ctx context.Context, cluster *localcluster.Cluster) error {
	client := cluster.Client()
	if err := writeInputs(); err != nil {
		return err
	}
	before, err := client.Status(ctx)
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(before.Nodes, func(n api.Node) bool { return len(n.Addresses) == 0 })
	fmt.Println("| Operation | Median | Worst |\n|---|---|---|")
	if err := timeCommands(1,
		"import phones phones.csv --dry-run", "import phones phones.csv", "import phones passwords.csv", "import numbers numbers.csv", "apply trunks.yaml",
		"apply one.yaml", "export > all.yaml", "apply all.yaml --prune", "token create bench", "token list", "token revoke bench",
		"restore records.backup --records-only",
	); err != nil {
		return err
	}
	if err := seed(ctx, cluster, nodes); err != nil {
		return err
	}
	live, ended := string(callID(1)), string(callID(calls**scale))
	if err := errors.Join(
		timeCommands(repeats, "status --json", "trace "+live, "records --id "+ended, "registrations --tenant t7", "calls --tenant t7",
			"members list", "list tenants", "list numbers --tenant t7", "list trunks", "list routes", "list groups"),
		timeCommands(1, "calls --json", "registrations --json", "list phones --json", "records --csv --tenant t7", "records --csv --tenant t7 --search 1001",
			"records --json | wc -l > lines", "records --csv", "backup --unencrypted backup.file"),
		timeRequests(ctx, client,
			"GET /readyz", "GET /metrics", "GET /v1/status", "GET /v1/tenants", "GET /v1/phones", "GET /v1/phones?tenant=t0&limit=5000", "GET /v1/phones?q=none",
			"GET /v1/numbers?tenant=t7", "GET /v1/trunks", "GET /v1/tenants/t0/phones/1000", `PUT /v1/tenants/t0/phones/x# {"password":"p"}`, "DELETE /v1/tenants/t0/phones/x#",
			`PUT /v1/trunks/x# {"host":"127.9.9.9"}`, "DELETE /v1/trunks/x#", "DELETE /v1/tenants/t10#", "GET /v1/registrations", "GET /v1/registrations?tenant=t0&extension=1000",
			"GET /v1/calls", "GET /v1/calls?q=none", "GET /v1/calls/"+live, "GET /v1/records?newest_first=true", "GET /v1/records?tenant=t7", "GET /v1/records?q=none",
			"GET /v1/records/complete", "GET /v1/takeovers", "GET /v1/members", "GET /v1/tokens"),
	); err != nil {
		return err
	}
	if lines, err := os.ReadFile("lines"); err != nil || strings.TrimSpace(string(lines)) != fmt.Sprint(*archived+*restored) {
		return errors.Join(err, fmt.Errorf("the export had %s records", lines))
	}
	if err := timeOwner(ctx, client, nodes[len(nodes)-1]); err != nil {
		return err
	}
	return aftermath(ctx, client)
}

// timeOwner times the commands that act on a server's live calls.
func timeOwner(ctx context.Context, client *api.Client, owner api.Node) error {
	ids, err := placeCalls(ctx, client, owner)
	if err != nil {
		return err
	}
	return timeCommands(1, "trace "+string(ids[0]), "hangup "+string(ids[0]), "hangup "+string(ids[1]), "drain "+string(owner.Name))
}

func report(name string, times []time.Duration) {
	slices.Sort(times)
	name = regexp.MustCompile(`[0-9a-f]{24}`).ReplaceAllString(name, "ID")
	fmt.Printf("| `%s` | %v | %v |\n", name, times[len(times)/2].Round(time.Millisecond), times[len(times)-1].Round(time.Millisecond))
}

func timeCommands(runs int, lines ...string) error {
	for _, line := range lines {
		var times []time.Duration
		for range runs {
			if !strings.Contains(line, ">") {
				line += " > /dev/null"
			}
			cmd := exec.Command("bash", "-o", "pipefail", "-c", `stayline() { "$0" "$@" --dir cluster; }; stayline `+line, *binary)
			began := time.Now()
			if output, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w: %s", line, err, output)
			}
			times = append(times, time.Since(began))
		}
		report(strings.TrimSuffix(line, " > /dev/null"), times)
	}
	return nil
}

// timeRequests takes lines of method, target and body, in which # stands for the number of the run.
func timeRequests(ctx context.Context, client *api.Client, lines ...string) error {
	for _, line := range lines {
		var times []time.Duration
		for run := range repeats {
			parts := strings.Fields(strings.ReplaceAll(line, "#", fmt.Sprint(run)))
			target, err := url.Parse(parts[1])
			if err != nil {
				return err
			}
			request := api.Request{Method: parts[0], Path: target.Path, Query: target.Query()}
			if len(parts) > 2 {
				request.Body = json.RawMessage(parts[2])
			}
			began := time.Now()
			if err := client.Stream(ctx, request, func(body io.Reader) error { _, err := io.Copy(io.Discard, body); return err }); err != nil {
				return fmt.Errorf("%s: %w", line, err)
			}
			times = append(times, time.Since(began))
		}
		report(strings.Join(strings.Fields(line)[:2], " "), times)
	}
	return nil
}

// aftermath shows what the operations cost the nodes.
func aftermath(ctx context.Context, client *api.Client) error {
	takeovers, err := client.Takeovers(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("\n%d accounts of takeovers\n", len(takeovers))
	var state localcluster.State
	text, err := os.ReadFile("cluster/cluster.json")
	if err := errors.Join(err, json.Unmarshal(text, &state)); err != nil {
		return err
	}
	for _, node := range state.Nodes[:min(5, len(state.Nodes))] {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		if err != nil {
			return err
		}
		fmt.Printf("%s %s\n", node.Name, regexp.MustCompile(`(VmHWM|RssAnon).*`).FindAll(status, -1))
	}
	return nil
}
