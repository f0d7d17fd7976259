package delivery

import (
	"context"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/media"
	"stayline/internal/sounds"
)

const (
	// settleTime is how long a recording must stay the same after its call has ended. Its last chunk may be on the way.
	settleTime = time.Second
	// offerTime is how long after a call's end its server may still offer chunks.
	offerTime = media.StoreTime + time.Second
)

// material is how one file is made of its chunks.
type material struct {
	id   sounds.ID
	join func([]sounds.Chunk) []byte
	// ended reports whether no more chunks are on the way. It is nil if that is known already.
	ended func([]sounds.Chunk) bool
	// since is when the call was seen to have ended.
	since time.Time
}

// seal stores the file, once its chunks have ended and it has stayed the same for settleTime.
func (d *deliverer) seal(ctx context.Context, m material) (sounds.File, error) {
	for seen := (sounds.File{}); ; {
		file, sealed, err := d.sealIfFinal(ctx, m, seen)
		if sealed || err != nil {
			return file, err
		}
		if seen = file; !clock.Pause(ctx, settleTime) {
			return file, ctx.Err()
		}
	}
}

func (d *deliverer) sealIfFinal(ctx context.Context, m material, seen sounds.File) (file sounds.File, sealed bool, _ error) {
	d.seals <- struct{}{}
	defer func() { <-d.seals }()
	offered := time.Since(m.since) < offerTime
	chunks, err := d.Recordings.Chunks(ctx, m.id)
	if err != nil {
		return file, false, err
	}
	audio := m.join(chunks)
	if file = sounds.NewFile(m.id, audio); m.ended != nil && (file != seen || offered && !m.ended(chunks)) {
		return file, false, nil
	}
	if len(audio) > 0 {
		err = d.Mailboxes.Files.Save(ctx, file, audio)
	}
	return file, true, err
}
