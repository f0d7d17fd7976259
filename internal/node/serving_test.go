package node

import (
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/loop"
)

func TestAHangUpIsConfirmedOnlyOnceItIsStored(t *testing.T) {
	for _, stays := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			in, written := &incarnation{ctx: t.Context(), loop: loop.New()}, time.Now().Add(time.Second)
			go in.loop.Run(t.Context())
			confirmed := in.awaitHangUp(t.Context(), func() (runs, unsaved bool) {
				unsaved = time.Now().Before(written)
				return unsaved || stays, unsaved
			})
			if early := time.Until(written); confirmed != stays || early > 0 {
				t.Errorf("with the call still here %t, it answers %t, %v before the write ends", stays, confirmed, early)
			}
		})
	}
}
