package sim

import (
	"flag"
	"testing"
)

var allQueues = flag.Bool("queues", false, "strike every step of all the stories of queues, which takes some minutes of processor time")

// TestEveryStepOfAQueue strikes whichever server is about to act, before each step of each caller and agent.
func TestEveryStepOfAQueue(t *testing.T) {
	stories := []string{"queue-ring-all", "queue-overflow", "queue-transfer"}
	if *allQueues {
		stories = QueueStories()
	}
	strikeEveryStep(t, Plan{Queues: true}, stories)
}
