package address

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

func TestAnAddressThatComesBackDoesNotWaitForItsRelease(t *testing.T) {
	mover, runs := startHook(t, openGate(), time.Hour, `if [ "$1" = release ] && [ $(grep -c release "$0") = 1 ]; then sleep 60; fi`)
	lastRunWas := func(verb string) func() bool {
		return func() bool {
			all := runs()
			return len(all) > 0 && strings.HasPrefix(all[len(all)-1], verb)
		}
	}
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "the first hold", lastRunWas("hold"))
	mover.Release(service)
	eventually(t, "the release", lastRunWas("release"))
	nettest.Must(t, mover.Hold(service, 3))
	eventually(t, "the second hold", lastRunWas("hold"))
}

func TestAnAddressWithoutASessionCountsAsMissing(t *testing.T) {
	routers := &sessions{}
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeBGP}, Gate: openGate(), Routers: routers, Log: slog.Default()})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "an absence that lasts", func() bool {
		for _, down := range []bool{false, true} {
			routers.down.Store(down)
			time.Sleep(2 * watchEvery)
		}
		from, to := mover.Missing(service)
		return !from.IsZero() && to.IsZero()
	})
	routers.down.Store(false)
	eventually(t, "its end", func() bool { from, to := mover.Missing(service); return to.After(from) })
}
