package priority

import _ "unsafe" // For linkname.

// Yield keeps the runtime from preempting a goroutine that calls it every few milliseconds. A preempted one goes to the
// end of the process's whole queue, where it may wait for a thread that the kernel does not run. One that yields waits
// only for what its own processor has, and stays on its thread. journal/starved-clusters.md has the gain.
func Yield() { goyield() }

// The runtime keeps this for programs such as this (https://go.dev/issue/67401).
//
//go:linkname goyield runtime.goyield
func goyield()
