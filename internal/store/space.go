package store

import (
	"golang.org/x/sys/unix"
)

// FreeSpace returns the bytes that may still be written under dir, or 0 if it is out of reach.
func FreeSpace(dir string) uint64 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil {
		return 0
	}
	return stat.Bavail * uint64(stat.Bsize)
}
