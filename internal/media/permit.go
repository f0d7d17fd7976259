package media

import "time"

// YieldTime bounds the part that an address's last holder has in a planned move, since it takes no more orders and its anchors grow stale.
const YieldTime = time.Second

// PermitTime is how long an address's last holder may go on relaying for an anchor after the heir has had an order that
// changes it. Where servers are near each other it is 0, since the last holder then asks about each packet.
func PermitTime(roundTrip time.Duration) time.Duration {
	const near, threeTries = 10 * time.Millisecond, 70 * time.Millisecond
	if roundTrip < near {
		return 0
	}
	return roundTrip + threeTries
}
