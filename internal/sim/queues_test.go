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
	replaySeeds(t, Draw, map[string][]uint64{"a drained server stopped with addresses that nobody could take": {31041749}})
	replaySeeds(t, DrawQueueRaces, map[string][]uint64{"a site was lost before a caller's ACK could be saved": {744}})
}
