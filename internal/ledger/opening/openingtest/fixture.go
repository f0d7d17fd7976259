// Package openingtest unpacks the disks of a cluster of format 1 that was killed in the middle of calls.
// The script cmd/stayline/testdata/format1/make has the release of that format write them.
package openingtest

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"stayline/internal/base/nettest"
)

// Unpack writes the folder cluster and the file backup into dir. The nodes' addresses are fixed, so a test that starts
// them needs a network of its own.
func Unpack(t testing.TB, archive, dir string) {
	t.Helper()
	file, err := os.Open(archive)
	nettest.Must(t, err)
	defer file.Close()
	unpacked, err := zstd.NewReader(file)
	nettest.Must(t, err)
	defer unpacked.Close()
	for entries := tar.NewReader(unpacked); ; {
		entry, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		nettest.Must(t, err)
		if path := filepath.Join(dir, entry.Name); entry.FileInfo().IsDir() {
			nettest.Must(t, os.MkdirAll(path, 0o700))
		} else {
			data, err := io.ReadAll(entries)
			nettest.Must(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
		}
	}
}
