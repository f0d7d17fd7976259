package relay

import (
	"errors"
	"fmt"

	"stayline/internal/base/config"
	"stayline/internal/media/engine"
	"stayline/internal/media/engine/ring"
	"stayline/internal/media/engine/sockets"
)

// openEngine returns the configured engine and its name, or else the fastest that the process may use.
func openEngine(c Config, lanes int) (engine.Engine, string, error) {
	switch c.Media.Engine {
	case "", config.EngineRing:
		e, err := ring.New(ring.Config{
			Interface: c.Interface, FirstPort: c.Media.FirstPort, LastPort: c.Media.LastPort, Lanes: lanes, Mark: c.Gate.Mark, Log: c.Log,
		})
		if err == nil || c.Media.Engine != "" {
			return e, config.EngineRing, err
		}
		if !errors.Is(err, ring.ErrUnsuitable) {
			c.Log.Warn("audio uses a socket for each port, which costs more CPU and open files", "because", err)
		}
	case config.EngineSockets:
	default:
		return nil, "", fmt.Errorf("unknown audio engine %q: use %s or %s", c.Media.Engine, config.EngineRing, config.EngineSockets)
	}
	e, err := sockets.New(lanes, c.Gate.Mark)
	return e, config.EngineSockets, err
}
