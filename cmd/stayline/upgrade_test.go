package main

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/ledger/opening/openingtest"
)

type line = map[string]any

func linesOf(t *testing.T, from io.Reader) (all []line) {
	for lines := json.NewDecoder(from); lines.More(); {
		var next line
		nettest.Must(t, lines.Decode(&next))
		all = append(all, next)
	}
	return all
}

func fixtureLines(t *testing.T, path string) []line {
	file, err := os.Open(path)
	nettest.Must(t, err)
	defer file.Close()
	if filepath.Ext(path) == ".json" {
		return linesOf(t, file)
	}
	unpacked, err := gzip.NewReader(file)
	nettest.Must(t, err)
	return linesOf(t, unpacked)
}

func (o *operator) lines(command string) []line {
	return linesOf(o.T, strings.NewReader(o.run(command+" --json --dir c", 0, "")))
}

func (o *operator) wantAll(what string, now, old []line) {
	o.Helper()
	if len(now) != len(old) || len(old) == 0 {
		o.Errorf("%d %s, but format 1 had %d", len(now), what, len(old))
	}
	for _, want := range old {
		if !slices.ContainsFunc(now, func(got line) bool { return openingtest.Covers(got, want) }) {
			o.Errorf("one of the %s is missing or has changed: %v", what, want)
		}
	}
}

// What is expected is what the release of format 1 itself found on the same disks.
func TestDisksOfFormat1OpenWholeAfterACrash(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	o := newOperator(t)
	openingtest.Unpack(t, "testdata/format1/crashed.tar.zst", o.folder)
	nettest.Must(t, os.Rename(filepath.Join(o.folder, "cluster"), filepath.Join(o.folder, "c")))
	nettest.Must(t, os.RemoveAll(filepath.Join(o.folder, "c", "cluster.json")))
	bindings, records := fixtureLines(t, "testdata/format1/registrations.json"), fixtureLines(t, "testdata/format1/records.json.gz")
	live := fixtureLines(t, "testdata/format1/calls.json")
	for _, binding := range bindings {
		delete(binding, "node")
	}
	for _, record := range records {
		// A call that the crash interrupted is ended by its heir, at another time in each run.
		if record["takeovers"] != 0.0 {
			for name := range record {
				if !slices.Contains([]string{"id", "sip_call_id", "tenant", "from", "to", "started_at", "direction"}, name) {
					delete(record, name)
				}
			}
		}
	}
	if len(live) == 0 {
		t.Fatal("the fixture has no live call")
	}
	for range 2 { // The second start finds format 2.
		stop := o.up("")
		o.await("every call has its record", func() bool {
			for _, call := range o.lines("calls") {
				_ = o.command("hangup --dir c " + call["id"].(string)).Run() // It may have ended by itself.
			}
			return len(o.lines("records")) >= len(records)
		})
		o.wantAll("records", o.lines("records"), records)
		o.wantAll("bindings", o.lines("registrations"), bindings)
		stop()
	}
}

func TestABackupOfFormat1IsRestored(t *testing.T) {
	o := newOperator(t)
	openingtest.Unpack(t, "testdata/format1/crashed.tar.zst", o.folder)
	defer upAnywhere(o)()
	o.run("restore backup --dir c", 0, "restored 3 tenants")
	o.wantAll("records", o.lines("records"), fixtureLines(t, filepath.Join(o.folder, "backup"))[1:])
	if phones := o.lines("list phones"); len(phones) != 60 {
		t.Errorf("%d of 60 phones", len(phones))
	}
}
