package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", 2000, "the number of seeds of TestSeeds")
	traced    = flag.Bool("story", false, "print everything that happens; for one seed or one step")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(2000) // Little stays alive, so by default a third of the time goes to the collector.
	m.Run()
}

func play(plan Plan) Outcome {
	var trace io.Writer
	if *traced {
		trace = os.Stdout
	}
	return Run(plan, trace)
}

func TestSeeds(t *testing.T) { playSeeds(t, Draw, *seedCount) }

// A harsh seed takes about five times as long as another.
func TestHarshSeeds(t *testing.T) { playSeeds(t, DrawHarsh, (*seedCount+4)/5) }

// So does a seed of drains.
func TestDrainSeeds(t *testing.T) { playSeeds(t, DrawDrains, (*seedCount+9)/10) }

func TestSilentSeeds(t *testing.T) { playSeeds(t, DrawSilent, (*seedCount+9)/10) }

// The other seeds have longer leases. Faults that are drawn around a lease's length shrink with it.
func TestSeedsAtTheDefaultLease(t *testing.T) {
	playSeeds(t, func(seed uint64) Plan {
		plan := Draw(seed)
		for i, fault := range plan.Faults {
			if fault.For <= 2*plan.Lease {
				plan.Faults[i].For = fault.For * lease.Default / plan.Lease
			}
		}
		plan.Lease = lease.Default
		return plan
	}, (*seedCount+3)/4)
}

func playSeeds(t *testing.T, draw func(uint64) Plan, count uint64) {
	t.Helper()
	var next, stories, told, takeovers, bills, long, short, doubted atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count; n = next.Add(1) {
				plan := draw(*firstSeed + n - 1)
				outcome := play(plan)
				stories.Add(uint64(len(plan.Calls)))
				told.Add(uint64(outcome.Told))
				takeovers.Add(uint64(outcome.Takeovers))
				bills.Add(uint64(outcome.Bills.All))
				long.Add(uint64(outcome.Bills.Long))
				short.Add(uint64(outcome.Bills.Short))
				doubted.Add(uint64(outcome.Bills.Doubted))
				if outcome.Broken != nil {
					t.Errorf("seed %d: %v\n%+v", plan.Seed, outcome.Broken, plan)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d stories, %d told to their end, %d calls taken over", count, stories.Load(), told.Load(), takeovers.Load())
	t.Logf("%d bills, %d over a second too long, %d too short, %d with a doubt", bills.Load(), long.Load(), short.Load(), doubted.Load())
	if takeovers.Load() < count/10 || count > 100 && told.Load() < stories.Load()/2 {
		t.Error("too few faults hit a call, or too few calls were made")
	}
}

// TestEveryStep strikes whichever server is about to act, owner or holder, before each step of each story.
func TestEveryStep(t *testing.T) { strikeEveryStep(t, Plan{}, Stories()) }

func strikeEveryStep(t *testing.T, setting Plan, stories []string) {
	for _, story := range stories {
		for _, fault := range []Fault{{Kind: Crash}, {Kind: Freeze, For: 2 * time.Second}, {Kind: LateWords, For: time.Second}, {Kind: Drain, For: time.Second}} {
			t.Run(story+"/"+string(fault.Kind), func(t *testing.T) {
				t.Parallel()
				plan := setting
				plan.Servers, plan.Lease, plan.Calls = 3, lease.Cautious, []string{story}
				calm := Run(plan, nil)
				if calm.Broken != nil || calm.Steps == 0 || calm.Told != 1 {
					t.Fatalf("without a fault, in %d steps: %v", calm.Steps, play(plan).Broken)
				}
				for fault.Step = 1; fault.Step <= calm.Steps; fault.Step++ {
					t.Run(fmt.Sprint(fault.Step), func(t *testing.T) {
						plan.Faults = []Fault{fault}
						if err := play(plan).Broken; err != nil {
							t.Error(err)
						}
					})
				}
			})
		}
	}
}

func TestRunsRepeatExactly(t *testing.T) {
	for seed := range uint64(40) {
		if first, second := Run(Draw(seed), nil), Run(Draw(seed), nil); first.Digest != second.Digest {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{
		"a drained holder stopped with the 200 that it kept for a lost owner":        {61052318},
		"a probe trailed the stray BYE for a leg that had changed calls":             {8130003424},
		"an offer met a stale claim, at its heir and at its last owner":              {70010071},
		"an outage after a callee's late 200 hid the fault before it":                {70187182},
		"a move lost a copy of a callee's 200 while its owner was deaf":              {62022758},
		"a drained owner stopped before it had saved a NOTIFY's 200":                 {19002214},
		"a 491 from before a hold's ACK made the phone call back, and so resume":     {611000453},
		"a callee's first 200 was dropped between owners":                            {24000808, 24010296, 30054375},
		"an heir dated a loss from an outage that the call had saved":                {24028276, 24161533},
		"a report that waited for a stalled heir dated a loss too late":              {30122420},
		"a move and the network each lost a copy of a BYE":                           {30007388},
		"an owner was lost with the unsaved stop of an end that was out of touch":    {30232385},
		"a leg changed calls while a request of its own waited in its lane":          {30342613},
		"hurried work overtook the rest of a frozen handler":                         {24104999, 24141077},
		"an heir did not know of the first of several faults":                        {2209270, 20025426, 20212408},
		"a heartbeat or a BYE was dated from a server's waking":                      {2210362, 9718318},
		"an end left a lost fixed address before that was dated":                     {21020673},
		"a BYE waited in a stalled loop that then released its address":              {31002693},
		"a BYE was dated from when a stalled loop got to it":                         {3685},
		"a repeated response was taken for a sign of life":                           {19277, 70229},
		"a late copy of a BYE was taken for the first after a short fault":           {3880, 13289, 64740, 138236, 145539, 199991},
		"a leg was billed until our BYE, though its own was next in line":            {184096, 516615},
		"an end whose audio stopped just before a short outage was not probed":       {523225},
		"a BYE that came when a fixed address returned was taken for the first":      {6650, 35023, 188318},
		"a call was billed 7 s too much around a freeze of every node":               {37431},
		"a call was billed too little after its fixed address was lost":              {92386},
		"a NOTIFY was repeated after a newer re-INVITE":                              {12591},
		"an ACK with a late answer was lost when the callee had backed off":          {170814},
		"an heir failed a transfer whose target had been cancelled, to be rung anew": {111922},
		"a CANCEL overtook its INVITE, and the phone rang for ever":                  {605, 788, 844, 1153, 1494, 1507, 3212, 4572, 4639, 7380},
		"the same, with the INVITE's responses going to a lost fixed address":        {4299, 81300, 87839, 119198},
		"the same, with the callee's only provisional response lost with its holder": {60574},
		"an heir left bridged the anchors to which a drain had moved both ends":      {38182},
		"a callee's late answer and its next 200 were both lost":                     {16747},
		"two legs were given one anchor, by an address's old and new holder":         {1597},
		"a second heir forgot the ACK that carried a late answer":                    {1174},
		"that ACK was sent behind a shut gate, and not repeated":                     {63452},
		"after a freeze, a suspension was dated from the thaw":                       {165982},
		"a repeated INVITE made a phone ring, and nothing cleared it":                {133444, 154243, 168395, 169807},
		"an heir did not go on clearing such a phone":                                {37648, 84285, 109852, 140988, 159459, 170368},
		"a message kept for a lost fixed address followed newer ones":                {98929},
		"a re-INVITE overtook the caller's 200, and its 481 ended the call":          {776, 2621, 5892, 8107, 10387, 17682},
		"a re-INVITE overtook a transfer's last NOTIFY":                              {3273},
		"an earlier owner's unsaved re-INVITE was never acknowledged":                {114991},
		"a refused admission dropped the claimed call of the same id":                {2848},
		"an end was moved to no address while none was reachable":                    {438},
		"restarted grantors held a takeover up for three seconds":                    {7031},
	})
}

func TestHarshSeedsThatOnceFailed(t *testing.T) {
	replaySeeds(t, DrawHarsh, map[string][]uint64{
		"a late BYE was dated by audio whose reports had ended long before":            {21012982},
		"a crash just after a BYE took its date away":                                  {61010912},
		"an address went home just as a re-INVITE's last copy but one came":            {61060049},
		"after a stall, a restarted grantor waited for a lost server as for a new one": {61110354},
		"the stop for a hold was taken for a pause":                                    {31001276},
		"a BYE overtook the 200 of a caller, who then stayed in the call":              {19042652},
		"a 202 was lost with the phone's server, and the transfer made 42 s later":     {778000267},
		"a callee's first 200 was dropped between owners":                              {22031421},
		"an heir died before it had saved whom it heard after a long outage":           {22012722, 22019936},
		"a move began the count of a caller's 481s anew":                               {31011270},
		"an heir did not ask a target whose answer was late":                           {31302216},
		"a drain stranded a phone's unseen re-INVITE":                                  {31209197},
		"an old holder's last report kept an end flowing":                              {31512635},
		"a grantor's fast clock dated a loss too early":                                {22007074},
		"audio that had stopped for a hold was taken for a hang-up":                    {9703789},
		"a report that came as its anchor moved hid the move":                          {22032882},
		"a callee's first 200 was lost in a freeze":                                    {840, 20200155},
		"an heir billed from a 200 that an outage had held back":                       {113, 294, 5486},
		"what an anchor had heard was lost with the owner that asked":                  {8792},
		"an end that was heard as an outage ended got no credit for its audio":         {501115, 609830},
		"an end that stopped as its address moved was never probed":                    {100205},
		"such an end was credited with audio when its address moved again":             {41412},
		"what was read or handed over in an outage was dated from its end":             {830, 1860, 1964, 2785, 2954, 18392, 21734, 28216, 51997, 64587},
		"a BYE's late copy at a restarted holder was taken for the first":              {4163, 76579},
		"a call heard of a short outage before the long one that preceded it":          {61882},
		"an abandoned replacing INVITE was repeated with another body":                 {39170},
		"an end whose re-INVITE was backing off could not be given its new anchor":     {14297},
		"an end was billed until our BYE, though only its audio had come back":         {18770},
		"a BYE that TCP had held back was dated from its arrival":                      {10248, 17747},
		"a caller that had gone was billed, and kept its callee":                       {14148, 16410, 18531},
		"an end that was taken to be there until the outage had gone":                  {15266, 37448},
		"a call was billed too little after a fixed address was lost":                  {12663},
		"a repeated INVITE rang a phone, and nothing cleared it":                       {1077, 1347, 2090, 2553, 7463, 11365, 34384},
		"a transfer was made to a target that had given up in an outage":               {23808},
		"a re-INVITE's last copy waited for a 491 that was lost":                       {1314},
		"a re-INVITE overtook the 200 of a callback, and its 481 ended the call":       {296},
		"an end that its anchor's new holder never heard was never asked":              {10236},
		"a move made a call doubt the answer that showed an end was there":             {3114, 3470, 5746, 6617, 9103, 14598, 17737, 20081, 21191, 26614, 31116, 31361, 33115, 36613},
		"a phone reconnected too late for its BYE or CANCEL":                           {1749, 9054},
		"a caller's new connection was never found":                                    {2264, 32482},
		"the ACK with a late answer was lost around an outage":                         {11901, 25448},
	})
}

func replaySeeds(t *testing.T, draw func(uint64) Plan, faults map[string][]uint64) {
	t.Helper()
	for fault, seeds := range faults {
		for _, seed := range seeds {
			if err := play(draw(seed)).Broken; err != nil {
				t.Errorf("BUG: seed %d, in which %s: %v", seed, fault, err)
			}
		}
	}
}
