package trouble

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestATroubleLastsWhileItIsRaised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		began := time.Now()
		b.Raise("slow", "first")
		b.Raise("brief", "once")
		time.Sleep(Lasts)
		b.Raise("slow", "second")
		again := time.Now()
		time.Sleep(time.Second)
		if got, want := b.Current(), []Trouble{{"slow", "second", began, again}}; !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		time.Sleep(Lasts)
		if b.Raise("slow", "third"); !b.Current()[0].Since.Equal(time.Now()) {
			t.Error("a trouble that came back kept its old start")
		}
	})
}
