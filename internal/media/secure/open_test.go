//go:build open

package secure

import (
	"testing"

	"stayline/internal/media"
)

// See journal/bug-srtp-replay-of-a-talking-end.md.
func TestNothingOfATalkingEndCanBeReplayedAtAnHeir(t *testing.T) {
	end, r := phone(usual), heirOf(media.Position{})
	var last []byte
	for n := range 1000 {
		last = must(end.EncryptRTP(nil, timed(n), nil))
		r.RTP(nil, last)
	}
	if plain, _ := heirOf(r.Position()).RTP(nil, last); plain != nil {
		t.Error("accepted a replay")
	}
}
