package sim

import "testing"

func TestAnsweredSeeds(t *testing.T) { playSeeds(t, DrawAnswered, (*seedCount+4)/5) }

// TestEveryStepOfAScript strikes whichever server is about to act, before each step of each verb.
func TestEveryStepOfAScript(t *testing.T) { strikeEveryStep(t, Plan{Office: true}, AnsweredStories()) }
