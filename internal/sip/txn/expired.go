package txn

import "time"

// Expired reports whether a deadline is set and has come, and if so clears it.
func Expired(deadline *time.Time, now time.Time) bool {
	due := Due(*deadline, now)
	if due {
		*deadline = time.Time{}
	}
	return due
}
