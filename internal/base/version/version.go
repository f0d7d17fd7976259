// Package version names this build.
package version

import "runtime/debug"

var packaged string // Set by the linker.

// String returns the package's version or, in any other build, the module's.
func String() string {
	if build, ok := debug.ReadBuildInfo(); ok && packaged == "" {
		return build.Main.Version
	}
	return packaged
}
