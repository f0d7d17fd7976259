package scenario

import (
	"time"

	"stayline/internal/base/config"
)

// Overrun is the time for which a lost server's addresses are away, if that alone is more than the 5 s in which
// calls must work again. It is then added to each limit on time. Otherwise it is zero.
func (n Network) Overrun() time.Duration {
	move := n.AddressMove.Duration()
	if away := (config.Move{Usual: move}).Patience() + move; away > 5*time.Second {
		return away
	}
	return 0
}
