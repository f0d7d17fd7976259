package peer

import "time"

// PingEvery is how often an idle connection gets an empty message, so that it breaks soon after its way does.
// A server sends no more of them in a large cluster than in one of twelve.
func PingEvery(servers int) time.Duration {
	return time.Duration(max(12, servers)) * 400 * time.Millisecond / 12
}
