package doctor

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

func TestAMembersFolderMustBeOnAnEncryptedVolume(t *testing.T) {
	text := func(s string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(s)} }
	link := func(to string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("../../" + to), Mode: fs.ModeSymlink}
	}
	sysfs := t.TempDir()
	nettest.Must(t, os.CopyFS(sysfs, fstest.MapFS{
		"disk/first/partition": text("1"),
		"luks/dm/uuid":         text("CRYPT-LUKS2-1234-data"), "luks/slaves/first": link("disk/first"),
		"integrity/dm/uuid": text("CRYPT-INTEGRITY-data"), "integrity/slaves/first": link("disk/first"),
		"lvm/dm/uuid": text("LVM-1234"), "lvm/slaves/luks": link("luks"),
		"raid/slaves/luks": link("luks"), "raid/first/partition": text("1"),
		"half/slaves/luks": link("luks"), "half/slaves/disk": link("disk"),
	}))
	var folder unix.Stat_t
	nettest.Must(t, unix.Stat(sysfs, &folder))
	for device, want := range map[string]Level{
		"luks": OK, "lvm": OK, "raid/first": OK, "disk": Warning, "disk/first": Warning, "integrity": Warning, "half": Warning, "none": Warning,
	} {
		devices := t.TempDir()
		nettest.Must(t, os.Symlink(filepath.Join(sysfs, device), fmt.Sprintf("%s/%d:%d", devices, unix.Major(folder.Dev), unix.Minor(folder.Dev))))
		e := &exam{node: config.Node{Member: true, DataDir: filepath.Join(sysfs, "not/made/yet")}}
		if e.encryption(devices); len(e.findings) != 1 || e.findings[0].Level != want {
			t.Errorf("on %s: %+v", device, e.findings)
		}
	}
}
