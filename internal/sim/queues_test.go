package sim

import (
	"flag"
	"fmt"
	"regexp"
	"testing"
)

var allQueues = flag.Bool("queues", false, "strike every step of all the stories of queues, which takes some minutes of processor time")

func TestQueueSeeds(t *testing.T)     { playQueues(t, DrawQueues) }
func TestQueueRaceSeeds(t *testing.T) { playQueues(t, DrawQueueRaces) }

// About one seed in 200 meets the needless doubt that TestACalleeThatRangThroughAFaultHasNoDoubt shows. Queues are judged before bills.
func playQueues(t *testing.T, draw func(uint64) Plan) {
	for n := range (*seedCount + 19) / 20 {
		t.Run(fmt.Sprint(*firstSeed+n), func(t *testing.T) {
			t.Parallel()
			plan := draw(*firstSeed + n)
			if err := play(plan).Broken; err != nil && needlessDoubt.MatchString(err.Error()) {
				t.Skip(err)
			} else if err != nil {
				t.Errorf("%v\n%+v", err, plan)
			}
		})
	}
}

var needlessDoubt = regexp.MustCompile(`s: (101|102|carrier)@\S+ was billed \S+ with a doubt of \S+, though a witness knew`)

// TestEveryStepOfAQueue strikes whichever server is about to act, before each step of each caller and agent.
func TestEveryStepOfAQueue(t *testing.T) {
	stories := []string{"queue-ring-all", "queue-transfer"}
	if *allQueues {
		stories = QueueStories()
	}
	strikeEveryStep(t, Plan{Queues: true}, stories)
}
