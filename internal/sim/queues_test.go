package sim

import (
	"flag"
	"fmt"
	"testing"
)

var allQueues = flag.Bool("queues", false, "strike every step of all the stories of queues, which takes some minutes of processor time")

func TestQueueSeeds(t *testing.T)     { playQueues(t, DrawQueues) }
func TestQueueRaceSeeds(t *testing.T) { playQueues(t, DrawQueueRaces) }

func playQueues(t *testing.T, draw func(uint64) Plan) {
	for n := range (*seedCount + 19) / 20 {
		t.Run(fmt.Sprint(*firstSeed+n), func(t *testing.T) {
			t.Parallel()
			plan := draw(*firstSeed + n)
			if err := play(plan).Broken; err != nil {
				t.Errorf("%v\n%+v", err, plan)
			}
		})
	}
}

func TestACalleeThatRangThroughAFaultHasNoDoubt(t *testing.T) {
	replaySeeds(t, DrawQueues, map[string][]uint64{"it answered some seconds after the fault": {27, 154, 329}})
}

// TestEveryStepOfAQueue strikes whichever server is about to act, before each step of each caller and agent.
func TestEveryStepOfAQueue(t *testing.T) {
	stories := []string{"queue-ring-all", "queue-transfer"}
	if *allQueues {
		stories = QueueStories()
	}
	strikeEveryStep(t, Plan{Queues: true}, stories)
}

func TestSeedsThatOnceGaveANeedlessDoubt(t *testing.T) {
	replaySeeds(t, DrawQueues, map[string][]uint64{"a server's only target ignored OPTIONS": {272}})
	replaySeeds(t, DrawRooms, map[string][]uint64{"a BYE waited out four saves": {890}})
}

func TestSeedsThatWereOnceMisjudged(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{
		"a drained server stopped with addresses that nobody could take":     {31041749},
		"a server was lost while the store held its heartbeat up":            {61037342},
		"an election began between a caller's ACK and its save":              {61049858},
		"a frozen member held up the save of a BYE until its owner was lost": {61102169},
		"a standby announced an address as it thawed, and was then fenced":   {61022101},
	})
	replaySeeds(t, DrawHarsh, map[string][]uint64{
		"a caller had its early media's 183 on a connection":            {61040473},
		"a cancelled callee hung up while a blackout held our BYE back": {70029858},
	})
	replaySeeds(t, DrawSilent, map[string][]uint64{"a copy of a hold's re-INVITE was taken for proof": {70000553}})
	replaySeeds(t, DrawAnswered, map[string][]uint64{"the network and a move each lost a copy of a muted end's BYE": {61010285}})
	replaySeeds(t, DrawQueues, map[string][]uint64{"an agent's answer was being saved as the store was lost": {61010248}})
	replaySeeds(t, DrawQueueRaces, map[string][]uint64{"a site was lost before a caller's ACK could be saved": {744}})
}
