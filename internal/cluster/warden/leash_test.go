package warden

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

const leashVariable = "STAYLINE_TEST_LEASH"

// runLeashed runs a script whose grandchild leaves the process group, writes its id to the file, and stays.
func runLeashed(ctx context.Context, file string, lease time.Duration) error {
	page, err := NewPage()
	if err != nil {
		return err
	}
	page.Until.Store(int64(clock.BootNow().Add(time.Hour)))
	go func() {
		awaitPid(ctx, file)
		page.Until.Store(int64(clock.BootNow().Add(lease)))
	}()
	command := exec.CommandContext(ctx, "sh", "-c", `(setsid sh -c 'echo $$ >"$0"; exec sleep 100' "$0" & wait); touch "$0.late"`, file)
	page.Leash(command)
	return command.Run()
}

func awaitPid(ctx context.Context, file string) (pid int) {
	for pid == 0 && clock.Pause(ctx, 5*time.Millisecond) {
		text, _ := os.ReadFile(file)
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
	}
	return pid
}

func TestALeashedCommandEndsWithTheLeaseOrItsServer(t *testing.T) {
	inServer := func(signal syscall.Signal) func(*testing.T, string) func() {
		return func(t *testing.T, file string) func() {
			server := exec.CommandContext(t.Context(), os.Args[0])
			server.Env = append(os.Environ(), leashVariable+"="+file)
			nettest.Must(t, server.Start())
			t.Cleanup(func() { _ = server.Wait() })
			return func() { nettest.Must(t, server.Process.Signal(signal)) }
		}
	}
	for name, start := range map[string]func(*testing.T, string) (strike func()){
		"killed":  inServer(syscall.SIGKILL),
		"stopped": inServer(syscall.SIGSTOP),
		"lapsed": func(t *testing.T, file string) func() {
			go func() { _ = runLeashed(t.Context(), file, 0) }()
			return func() {}
		},
		"cancelled": func(t *testing.T, file string) func() {
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _ = runLeashed(ctx, file, time.Hour) }()
			return cancel
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			file := filepath.Join(t.TempDir(), "pid")
			strike := start(t, file)
			pid := awaitPid(ctx, file)
			if pid == 0 {
				t.Fatal("the command never ran")
			}
			for strike(); syscall.Kill(pid, 0) == nil; {
				if !clock.Pause(ctx, 5*time.Millisecond) {
					t.Fatal("the command's grandchild runs on")
				}
			}
			if _, err := os.Stat(file + ".late"); err == nil {
				t.Error("the script went on to its next step")
			}
		})
	}
}

func TestALeashedCommandRestsThroughABriefLapseAndGoesOn(t *testing.T) {
	t.Parallel()
	page, err := NewPage()
	nettest.Must(t, err)
	extend := func(by time.Duration) { page.Until.Store(int64(clock.BootNow().Add(by))) }
	extend(time.Hour)
	file := filepath.Join(t.TempDir(), "pid")
	command := exec.CommandContext(t.Context(), "sh", "-c", `setsid -w sh -c 'echo $$ >"$0"; until [ -e "$0.go" ]; do sleep 0.01; done; touch "$0.done"' "$0"`, file)
	page.Leash(command)
	nettest.Must(t, command.Start())
	pid := awaitPid(t.Context(), file)
	extend(0)
	rests := func(pid int) bool {
		stat, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat") // A child may have ended.
		state, _ := parseStat(stat)
		return state == 'T'
	}
	for !rests(pid) && !slices.ContainsFunc(childrenOf(strconv.Itoa(pid)), rests) { // It may be in the middle of starting that child.
		time.Sleep(time.Millisecond)
	}
	nettest.Must(t, os.WriteFile(file+".go", nil, 0o600))
	time.Sleep(200 * time.Millisecond)
	if _, err := os.Stat(file + ".done"); err == nil {
		t.Error("it acted without the lease")
	}
	extend(time.Hour)
	nettest.Must(t, command.Wait())
	_, err = os.Stat(file + ".done")
	nettest.Must(t, err)
}

func TestALeashedCommandGivesItsOutputAndOutcome(t *testing.T) {
	page, err := NewPage()
	nettest.Must(t, err)
	page.Until.Store(int64(clock.BootNow().Add(time.Hour)))
	for status := range 2 {
		command := exec.CommandContext(t.Context(), "sh", "-c", `echo "$0"; exit $1`, "two words", strconv.Itoa(status))
		page.Leash(command)
		if output, err := command.Output(); string(output) != "two words\n" || (err != nil) != (status != 0) {
			t.Errorf("status %d: %q, %v", status, output, err)
		}
	}
}
