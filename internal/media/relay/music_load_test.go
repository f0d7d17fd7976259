package relay

import (
	"sync"
	"testing"
	"time"

	"stayline/internal/media"
)

func TestMusicIsFirstLoadedWithoutTheRelaysLock(t *testing.T) {
	var load func()
	s := newSite(t)
	x := s.server(func(c *Config) { c.Music = func(string) []int16 { load(); return []int16{0} } })
	load = sync.OnceFunc(func() {
		for began := time.Now(); !x.Relay.mu.TryLock(); time.Sleep(time.Millisecond) {
			if time.Since(began) > patience {
				t.Error("the lock is held")
				return
			}
		}
		x.Relay.mu.Unlock()
	})
	_, b := s.call(x, x)
	b.spec.Music = media.Music{On: true, Name: "long", PayloadType: media.TypePCMA}
	b.install()
}
