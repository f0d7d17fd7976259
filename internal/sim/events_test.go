package sim

import "testing"

func TestEveryStepOfAnOrder(t *testing.T) { strikeEveryStep(t, Plan{Followed: true}, OrderedStories()) }
