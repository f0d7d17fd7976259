package replica_test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/vishvananda/netlink"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/client"
	"stayline/internal/store/storetest"
)

// counter is the journal's length. It has no "outcome unknown": the client promises the true one.
var counter = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, appends, seen any) (bool, any) {
		length := state.(uint64)
		if appends.(bool) {
			length++
		}
		return seen == length, length
	},
}

// workload appends and reads through several clients, and keeps the history.
type workload struct {
	t       *testing.T
	root    *etcd.Client
	logs    []replica.Log
	began   time.Time
	stop    atomic.Bool
	working sync.WaitGroup

	mu      sync.Mutex
	history []porcupine.Operation
}

func work(t *testing.T, site storetest.Site) *workload {
	w := &workload{t: t, root: site.Client(t), logs: []replica.Log{site.LedgerClient(t), site.LedgerClient(t)}, began: time.Now()}
	t.Cleanup(w.working.Wait)
	for i := range 8 {
		w.working.Go(func() { w.worker(w.logs[i%2], i/2%2 == 0, i/4 == 0) })
	}
	return w
}

// worker has up to three requests in flight.
func (w *workload) worker(log replica.Log, appends, urgent bool) {
	writer, window := storetest.NewWriter(), make(chan struct{}, 3)
	for ; !w.stop.Load() && w.t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
		window <- struct{}{}
		called := time.Since(w.began)
		done := func(result []byte, err error) {
			defer func() { <-window }()
			if err != nil {
				return // The test has failed.
			}
			op := porcupine.Operation{Input: appends, Call: int64(called), Return: int64(time.Since(w.began))}
			if appends {
				op.Output = storetest.Place(result)
			} else {
				state, _ := codec.Decode[storetest.JournalState](result) // If it is not one, the history is wrong.
				op.Output = state.Length
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.history = append(w.history, op)
		}
		if appends {
			log.Propose(w.t.Context(), writer.Next(noise(700), false), urgent, done)
		} else {
			log.Read(w.t.Context(), storetest.Query(0), urgent, done)
		}
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

// progress waits until every client has had a batch committed.
func (w *workload) progress() {
	w.t.Helper()
	for _, log := range w.logs {
		called := time.Since(w.began)
		place := storetest.Append(w.t, log, nil)
		w.mu.Lock()
		w.history = append(w.history, porcupine.Operation{Input: true, Output: place, Call: int64(called), Return: int64(time.Since(w.began))})
		w.mu.Unlock()
	}
	time.Sleep(50 * time.Millisecond)
}

// settle waits until just these members vote in both logs, and returns the ledger's leader.
func (w *workload) settle(members ...int) (leader int) {
	w.t.Helper()
	w.progress()
	storetest.Eventually(w.t, fmt.Sprint(members, " vote"), func() bool {
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		states, _ := member.Operator{Client: w.root}.List(ctx) // An error leaves it empty.
		var voting []int
		leader = 0
		for _, state := range states {
			i := int(state.Endpoint.Addr().As4()[3])
			if state.Role == member.Leader || state.Role == member.Follower {
				voting = append(voting, i)
			}
			if state.LeadsLedger {
				leader = i
			}
		}
		return len(states) == len(members) && slices.Equal(voting, members) && leader != 0
	})
	return leader
}

func (w *workload) check() {
	w.t.Helper()
	w.progress()
	w.stop.Store(true)
	w.working.Wait()
	appended := uint64(0)
	for _, op := range w.history {
		if op.Input.(bool) {
			appended++
		}
	}
	expect(w.t, w.logs[0], appended, 1)
	if !porcupine.CheckOperations(counter, w.history) {
		w.t.Errorf("%d operations are not linearizable", len(w.history))
	}
	w.t.Log(len(w.history), "operations")
}

func newSite(t *testing.T) storetest.Site {
	site := storetest.NewSite(t, 3)
	site.Retain = 128 << 10
	return site
}

// isolated reports whether the test should go on in this process, which then has its own mounts and loopback.
func isolated(t *testing.T) bool {
	t.Parallel()
	inside := nettest.Rerun(t, network.Isolate)
	if inside {
		nettest.Must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	}
	return inside
}

func TestLinearizableUnderKillsAndFreezes(t *testing.T) {
	t.Parallel()
	p := newSite(t).Processes(t)
	w := work(t, p.Site)
	for round := range 10 {
		victim := w.settle(1, 2, 3)
		if round >= 5 {
			victim = victim%3 + 1
		}
		switch round % 5 {
		case 0: // It ends before an election, so that late copies commit.
			p.Signal(victim, syscall.SIGSTOP)
			time.Sleep(80 * time.Millisecond)
			p.Signal(victim, syscall.SIGCONT)
		case 1: // A leader wakes with reads that it must not answer.
			p.Signal(victim, syscall.SIGSTOP)
			w.progress()
			p.Signal(victim, syscall.SIGCONT)
		case 2, 3:
			p.Kill(victim)
			if w.progress(); round%5 == 3 {
				p.Wipe(t, victim)
			}
			p.Launch(victim)
		case 4:
			for i := range 3 {
				p.Kill(i + 1)
			}
			for i := range 3 {
				p.Launch(i + 1)
			}
		}
	}
	w.check()
}

func TestLinearizableWhileEveryMemberIsReplaced(t *testing.T) {
	t.Parallel()
	p := newSite(t).Processes(t)
	w := work(t, p.Site)
	for old := 1; old <= 3; old++ {
		w.settle(old, old+1, old+2)
		p.Launch(old + 3)
		leader := w.settle(old, old+1, old+2, old+3)
		nettest.Must(t, member.Operator{Client: w.root}.Retire(t.Context(), p.Member(old).Name))
		// The leader dies somewhere between the changes of the two logs.
		time.Sleep(time.Duration(old-1) * 100 * time.Millisecond)
		p.Kill(leader)
		p.Launch(leader)
		w.settle(old+1, old+2, old+3)
		p.Kill(old)
	}
	for i := 4; i <= 6; i++ {
		p.Kill(i)
	}
	for i := 4; i <= 6; i++ {
		p.Launch(i)
	}
	w.check()
}

func nft(t *testing.T, script string) {
	t.Helper()
	if _, err := exec.LookPath("nft"); err != nil {
		nettest.Lacks(t, "nft is not installed")
	}
	if output, err := exec.Command("nft", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestLinearizableUnderPartitionsAndLoss(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := newSite(t).Processes(t)
	w, clients := work(t, p.Site), p.Member(200).Endpoint.Addr()
	for _, rules := range [][]string{
		// The leader has lost the others, and its clients have not lost it.
		{"ip saddr %[1]s ip daddr != { %[1]s, %[2]s }", "ip daddr %[1]s ip saddr != { %[1]s, %[2]s }"},
		// It is heard, and hears no member.
		{"ip daddr %[1]s ip saddr != { %[1]s, %[2]s }"},
		// Only the clients have lost it, so they go through a follower.
		{"ip saddr %[1]s ip daddr %[2]s", "ip saddr %[2]s ip daddr %[1]s"},
		{"ip saddr { %[1]s, %[2]s } numgen random mod 100 < 5"},
	} {
		leader := p.Member(w.settle(1, 2, 3)).Endpoint.Addr()
		script := "add table ip cut; add chain ip cut in { type filter hook input priority 0; }"
		for _, rule := range rules {
			script += fmt.Sprintf("\nadd rule ip cut in "+rule+" drop", leader, clients)
		}
		nft(t, script)
		for range 5 {
			w.progress()
		}
		nft(t, "delete table ip cut")
	}
	w.check()
}

func TestADeposedLeaderAnswersNoReadOfTheClientsThatItKept(t *testing.T) {
	if !isolated(t) {
		return
	}
	c := storetest.New(t, 3)
	c.Up(1, 2, 3)
	root, err := c.Dial(t.Context(), 201, storetest.Log(t))
	nettest.Must(t, err)
	t.Cleanup(root.Close)
	kept := client.Dial(t.Context(), root)
	t.Cleanup(kept.Close)
	w := &workload{t: t, root: c.Client(t), logs: []replica.Log{c.LedgerClient(t), kept}}
	nft(t, fmt.Sprintf(`add table ip cut; add chain ip cut in { type filter hook input priority 0; }
		add rule ip cut in ip saddr { %[1]s, %[2]s } ip daddr != { %[1]s, %[2]s } drop
		add rule ip cut in ip daddr { %[1]s, %[2]s } ip saddr != { %[1]s, %[2]s } drop`,
		c.Member(w.settle(1, 2, 3)).Endpoint.Addr(), root.Self().Endpoint.Addr()))
	length, answers := storetest.Append(t, w.logs[0], nil), make(chan []byte, 1)
	kept.Read(t.Context(), storetest.Query(0), false, func(answer []byte, _ error) { answers <- answer })
	time.Sleep(100 * time.Millisecond) // The old leader takes a second to find out.
	nft(t, "delete table ip cut")
	if state, err := codec.Decode[storetest.JournalState](<-answers); err != nil || state.Length != length {
		t.Errorf("read %d batches of %d: %v", state.Length, length, err)
	}
}

// It takes longer to send than a client bears with silence.
func TestALargeBatchCrossesANarrowLink(t *testing.T) {
	if _, err := exec.LookPath("tc"); err != nil {
		nettest.Lacks(t, "tc is not installed")
	}
	if !isolated(t) {
		return
	}
	c := storetest.New(t, 1)
	c.Up(1)
	if output, err := exec.Command("sh", "-c", "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 16mbit burst 32k latency 50ms").CombinedOutput(); err != nil {
		nettest.Lacks(t, "this kernel cannot narrow a link: %v: %s", err, output)
	}
	storetest.Append(t, c.LedgerClient(t), noise(4<<20))
}

func TestLinearizableWhenPowerIsCut(t *testing.T) {
	if !isolated(t) {
		return
	}
	site, disks := newSite(t), map[int]*storetest.Volatile{}
	for i := 1; i <= 3; i++ {
		disks[i] = storetest.MountVolatile(t, site.DataDir(i))
	}
	p := site.Processes(t)
	w, lost := work(t, site), 0
	for round := range 6 {
		victims := []int{w.settle(1, 2, 3)}
		if round%3 > 0 {
			victims = []int{1, 2, 3}
		}
		for _, i := range victims {
			p.Signal(i, syscall.SIGSTOP)
		}
		for _, i := range victims {
			disks[i].CutPower()
		}
		for _, i := range victims {
			p.Kill(i)
			lost += disks[i].RestorePower(t, []float64{1, 0.5}[round/3]) // Half of the sectors is a torn write.
		}
		for _, i := range victims {
			p.Launch(i)
		}
	}
	w.check()
	t.Log(lost, "sectors were lost")
}
