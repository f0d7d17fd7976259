//go:build open

package member_test

import "testing"

// See journal/bug-store-copied-flaw-outvotes-sound-disk.md.
func TestTwoCopiesOfAFlawOutsideTheProvisioningDoNotOutvoteASoundDisk(t *testing.T) {
	twoCopiesOfOneFlaw(t, "other/key", "the value of a key that nothing checks")
}
