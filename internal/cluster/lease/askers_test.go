package lease

import (
	"testing"
)

func TestASecondServerThatHangsIsReplacedTooButNotAThird(t *testing.T) {
	b := newBench(t, 6, 3, Cautious)
	b.run(AskFor)
	for machine := 3; machine < 6; machine++ {
		for range 4 {
			b.machines[machine].holder.Hung(b.now)
			b.run(AskFor / 2)
		}
	}
	if b.view.Live(4) || b.view.Live(5) || !b.view.Live(6) {
		t.Errorf("live: %t, %t and %t", b.view.Live(4), b.view.Live(5), b.view.Live(6))
	}
}

func TestAServerThatHangsIsReplacedWhileTheStoreIsCongested(t *testing.T) {
	b := newBench(t, 6, 3, Cautious)
	for range 4 {
		b.machines[3].holder.AskReplacement(b.now)
		b.machines[4].holder.AskReplacement(b.now)
		b.machines[5].holder.Hung(b.now)
		b.run(AskFor / 2)
	}
	if !b.view.Live(4) || !b.view.Live(5) || b.view.Live(6) {
		t.Errorf("live: %t, %t and %t", b.view.Live(4), b.view.Live(5), b.view.Live(6))
	}
}
