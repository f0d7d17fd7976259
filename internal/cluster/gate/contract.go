// Package gate is the one way out for an incarnation's signalling and audio. It is open while the lease holds.
package gate

// Gate is what a sender needs.
type Gate interface {
	// Open reports whether the lease holds now. A sender asks just before each send, and drops what it may not send.
	Open() bool
	// Mark ties a socket to the incarnation before its first use, so that the kernel drops what it sends
	// past the deadline. It does nothing where the kernel's gate is not available.
	Mark(fd uintptr) error
}
