package client

import (
	"context"
	"time"

	"stayline/internal/store/replica/wire"
)

const (
	// nearbyReaders take a connection each. Up to maxNearby queries wait for them.
	nearbyReaders, maxNearby = 4, 256
	nearbyLimit              = time.Second
)

type nearbyRead struct {
	query []byte
	done  func([]byte)
	until time.Time
}

// ReadNearby implements replica.Log.
func (c *Client) ReadNearby(query []byte, done func([]byte)) {
	select {
	case c.nearby <- nearbyRead{query, done, time.Now().Add(nearbyLimit)}:
	default:
	}
}

func (c *Client) readNearby(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-c.nearby:
			asking, cancel := context.WithDeadline(ctx, r.until)
			if answer, err := wire.Poll.Call(asking, c.root.Probe(), c.root.Nearest().Endpoint, r.query); err == nil {
				r.done(answer)
			}
			cancel()
		}
	}
}
