//go:build open

package lease

import "testing"

// journal/bugs/shared-fault-replaces-nobody.md
func TestASecondServerThatHangsIsReplacedToo(t *testing.T) {
	b := newBench(t, 5, 3, Cautious)
	b.machines[3].holder.AskReplacement(b.now)
	b.expectQuiet(2*Cautious, 0, 3)
	for range 10 {
		b.machines[4].holder.AskReplacement(b.now)
		b.run(AskFor / 2)
	}
	if b.view.Live(5) {
		t.Error("BUG: the second server has asked in vain")
	}
}
