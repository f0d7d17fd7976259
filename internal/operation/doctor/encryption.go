package doctor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// blockDevices has a link to each block device, by its numbers.
const blockDevices = "/sys/dev/block"

// encryption only warns, since a disk or a cloud may encrypt where the kernel cannot see it.
func (e *exam) encryption(devices string) {
	const check = "encryption"
	if !e.node.Member {
		return
	}
	var plain []string
	for _, folder := range []string{e.node.DataDir, e.node.SoundsDir()} {
		var file unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, existingAbove(folder), 0, 0, &file)
		if err != nil {
			e.note(Warning, check, "not checked: %s: %v", folder, err)
			return
		}
		if file.Attributes&unix.STATX_ATTR_ENCRYPTED == 0 && !encrypted(fmt.Sprintf("%s/%d:%d", devices, file.Dev_major, file.Dev_minor)) {
			plain = append(plain, folder)
		}
	}
	if len(plain) == 0 {
		e.note(OK, check, "call records, messages and recordings are on an encrypted volume")
		return
	}
	e.note(Warning, check, "neither dm-crypt nor fscrypt is seen under %s, so a stolen disk would show call records, messages and recordings; "+
		"use an encrypted volume, such as LUKS, unless the storage encrypts by itself", strings.Join(plain, " or "))
}

// encrypted reports whether all that is written to a block device, given by its folder in sysfs, passes through dm-crypt.
func encrypted(device string) bool {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return false
	}
	// cryptsetup also names volumes that only check their contents, as CRYPT-INTEGRITY and CRYPT-VERITY.
	if id, _ := os.ReadFile(filepath.Join(device, "dm/uuid")); strings.HasPrefix(string(id), "CRYPT-LUKS") || strings.HasPrefix(string(id), "CRYPT-PLAIN") {
		return true
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		return encrypted(filepath.Dir(device))
	}
	below, _ := os.ReadDir(filepath.Join(device, "slaves")) // A disk has none.
	return len(below) > 0 && !slices.ContainsFunc(below, func(entry os.DirEntry) bool { return !encrypted(filepath.Join(device, "slaves", entry.Name())) })
}

// existingAbove returns a folder or, since the node makes its folders when it starts, the nearest that holds it.
func existingAbove(folder string) string {
	for errors.Is(unix.Access(folder, unix.F_OK), unix.ENOENT) && folder != filepath.Dir(folder) {
		folder = filepath.Dir(folder)
	}
	return folder
}
