package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
)

const (
	loopDiskSize = 4 << 30 // The file is sparse.
	// FIFREEZE and FITHAW of linux/fs.h.
	freezeRequest, thawRequest = 0xc0045877, 0xc0045878
)

// mountLoopDisks gives each node a file system of its own, if the scenario freezes one. It leaves node.loopDisk nil
// where that fails, and the fault then says so. The mounts go with the lab's namespace.
func (h *harness) mountLoopDisks() {
	if h.network == nil || !h.plans(func(f scenario.Fault) bool { return f.Kind == scenario.FrozenDisk }) {
		return
	}
	for _, n := range h.nodes {
		var err error
		if n.loopDisk, err = mountLoopDisk(h.cluster.DataDir(n.Name)); err != nil {
			h.record(func(o *judge.Observed) { o.Notes = append(o.Notes, "a loop device cannot be mounted: "+err.Error()) })
			return
		}
	}
}

// mountLoopDisk returns the root of the new file system, so that no other can be frozen by mistake.
func mountLoopDisk(dir string) (*os.File, error) {
	image := dir + ".img"
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, loopDiskSize)); err != nil {
		return nil, err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return nil, err
	}
	for _, words := range [][]string{{"mkfs.ext4", "-q", image}, {"mount", "-o", "loop", image, dir}} {
		if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w: %s", words[0], err, output)
		}
	}
	return os.Open(dir)
}

func freezeDisks(nodes []*node) (injection, error) {
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.loopDisk == nil }) {
		return injection{}, errors.New("a frozen disk needs a loop device, which only root can mount")
	}
	ask := func(request uint) (err error) {
		for _, n := range nodes {
			err = errors.Join(err, unix.IoctlSetInt(int(n.loopDisk.Fd()), request, 0))
		}
		return err
	}
	if err := ask(freezeRequest); err != nil {
		_ = ask(thawRequest) // It fails for those that were not frozen.
		return injection{}, err
	}
	return injection{undo: func() error { return ask(thawRequest) }}, nil
}
