package call_test

import (
	"testing"

	"stayline/internal/media"
)

func TestAnEndWithG711UnderADynamicTypeHearsMusic(t *testing.T) {
	scripted(t, func(w *world) {
		caller, callee := w.phone("100"), w.phone("101")
		caller.Codecs, callee.Codecs = []string{"96 PCMA/8000"}, []string{"96 PCMA/8000"}
		a, b := w.connect(caller, "101", callee)
		b.Hold(true)
		w.isPlayed(a, media.Music{On: true, PayloadType: 96, Dynamic: media.PCMA})
	})
}
