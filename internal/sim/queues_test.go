package sim

import "testing"

func TestQueueSeeds(t *testing.T) { playSeeds(t, DrawQueues, (*seedCount+9)/10) }

// TestEveryStepOfAQueue strikes whichever server is about to act, before each step of each caller and agent.
func TestEveryStepOfAQueue(t *testing.T) { strikeEveryStep(t, Plan{Queues: true}, QueueStories()) }
