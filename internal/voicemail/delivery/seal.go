package delivery

import (
	"cmp"
	"context"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/media"
	"stayline/internal/sounds"
)

// settleTime is how long a recording must stay the same after its call has ended. Its last chunk may be on the way.
const settleTime = time.Second

// material is how one file is made of its chunks.
type material struct {
	id   sounds.ID
	join func([]sounds.Chunk) []byte
	// ended reports whether no more chunks are on the way. It is nil if that is known already.
	ended func([]sounds.Chunk) bool
	// save, if set, takes the place of the store's Save.
	save func(context.Context, sounds.File, []byte) error
	// length is 0 if it is not known.
	length time.Duration
	// earlier are the parts whose chunks its server sends first.
	earlier []sounds.ID
	// awaits, if set, returns an error while a server says that it has more of the sound.
	awaits func(context.Context, sounds.ID) error
}

// seal stores the file, once its chunks have ended and it has stayed the same for settleTime. A server offers chunks for as
// long as the store fails. So one that leaves no end mark counts as dead only StoreTime after the store was seen to work.
func (d *deliverer) seal(ctx context.Context, m material) (sounds.File, error) {
	var worked time.Time
	var earlier int // The chunks of the earlier parts at that time.
	join, offsets := m.join, map[int64]bool{}
	m.join = func(chunks []sounds.Chunk) []byte {
		for _, chunk := range chunks {
			offsets[chunk.Offset] = true
		}
		return join(chunks)
	}
	for seen := (sounds.File{}); ; {
		had, offered := len(offsets), worked.IsZero() || time.Since(worked) < media.StoreTime
		if !offered {
			now, err := d.countChunks(ctx, m.earlier)
			if err != nil {
				return seen, err
			}
			if offered = now > earlier; offered {
				worked = time.Time{}
			}
		}
		file, sealed, err := d.sealIfFinal(ctx, m, seen, offered)
		switch {
		case sealed || err != nil:
			return file, err
		case file != seen, !worked.IsZero() && len(offsets) > had: // A chunk of silence may leave the file as it was.
			worked = time.Time{}
		case worked.IsZero():
			trial := []byte{media.Quiet} // Nothing names it, so it goes with the draft.
			if err := d.Mailboxes.Files.Save(ctx, sounds.NewFile(m.id, trial), trial); err != nil {
				return file, err
			}
			if earlier, err = d.countChunks(ctx, m.earlier); err != nil {
				return file, err
			}
			worked = time.Now()
		}
		if seen = file; !clock.Pause(ctx, settleTime) {
			return file, ctx.Err()
		}
	}
}

func (d *deliverer) countChunks(ctx context.Context, parts []sounds.ID) (count int, _ error) {
	for _, id := range parts {
		d.longSeals <- struct{}{}
		chunks, err := d.Recordings.Chunks(ctx, id)
		if <-d.longSeals; err != nil {
			return 0, err
		}
		offsets := map[int64]bool{} // Each member that has answered gives a copy.
		for _, chunk := range chunks {
			offsets[chunk.Offset] = true
		}
		count += len(offsets)
	}
	return count, nil
}

func (d *deliverer) sealIfFinal(ctx context.Context, m material, seen sounds.File, offered bool) (file sounds.File, sealed bool, _ error) {
	if m.length > longTime {
		d.longSeals <- struct{}{}
		defer func() { <-d.longSeals }()
	}
	weight := int64(min(max(cmp.Or(m.length, heaviestSeal), lightestSeal), heaviestSeal))
	if err := d.seals.Acquire(ctx, weight); err != nil {
		return file, false, err
	}
	defer d.seals.Release(weight)
	if m.awaits != nil {
		if err := m.awaits(ctx, m.id); err != nil {
			return file, false, err
		}
	}
	chunks, err := d.Recordings.Chunks(ctx, m.id)
	if err != nil {
		return file, false, err
	}
	audio := m.join(chunks)
	if file = sounds.NewFile(m.id, audio); m.ended != nil && (file != seen || offered && !m.ended(chunks)) {
		return file, false, nil
	}
	switch {
	case len(audio) == 0:
	case m.save != nil:
		err = m.save(ctx, file, audio)
	default:
		err = d.Mailboxes.Files.Save(ctx, file, audio)
	}
	return file, true, err
}
