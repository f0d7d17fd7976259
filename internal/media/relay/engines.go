package relay

import (
	"fmt"

	"stayline/internal/media/engine"
	"stayline/internal/media/engine/sockets"
)

// The names of the engines, for config.Media.
const (
	Sockets = "sockets"
	Ring    = "ring"
)

func openEngine(c Config, lanes int) (engine.Engine, string, error) {
	if c.Media.Engine != "" && c.Media.Engine != Sockets {
		return nil, "", fmt.Errorf("unknown audio engine %q", c.Media.Engine)
	}
	e, err := sockets.New(lanes, c.Gate.Mark)
	return e, Sockets, err
}
