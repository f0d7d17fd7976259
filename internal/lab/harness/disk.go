package harness

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/slowdisk"
)

// copyAttempts bounds the wait for a file that is written all the time, such as a log of the store.
const copyAttempts = 5

func (h *harness) plans(match func(scenario.Fault) bool) bool {
	return slices.ContainsFunc(h.Scenario.Faults, match)
}

// mountSlowDisks leaves node.disk nil where that fails, and a slow_disk fault then says so.
func (h *harness) mountSlowDisks() {
	if h.network == nil || !h.plans(func(f scenario.Fault) bool { return f.Kind == scenario.SlowDisk }) {
		return
	}
	for _, n := range h.nodes {
		dir := h.cluster.DataDir(n.Name)
		err := os.Mkdir(dir+".backing", 0o700)
		if err == nil {
			n.disk, err = slowdisk.Mount(dir+".backing", dir)
		}
		if err != nil {
			n.disk = nil
			h.record(func(o *judge.Observed) { o.Notes = append(o.Notes, "FUSE cannot be mounted: "+err.Error()) })
			return
		}
	}
}

func (h *harness) oldDisk(n *node) string { return h.cluster.DataDir(n.Name) + ".old" }

// copyDisks keeps each node's disk as it is at the end of the warm-up, if a restart will need it.
func (h *harness) copyDisks(ctx context.Context) {
	defer close(h.disksCopied)
	if !h.plans(func(f scenario.Fault) bool { return f.Disk == scenario.DiskOld }) || !sleepUntil(ctx, h.runStart.Add(-time.Second)) {
		return
	}
	for _, n := range h.nodes {
		if err := copyTree(h.cluster.DataDir(n.Name), h.oldDisk(n)); err != nil {
			h.notRun("the disk of %s could not be copied: %v", n.Name, err)
		}
	}
}

// swapDisk is for a node whose process has exited.
func (h *harness) swapDisk(n *node, disk scenario.Disk) error {
	if disk != scenario.DiskEmpty && disk != scenario.DiskOld {
		return nil
	}
	dir := h.cluster.DataDir(n.Name)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	if err != nil || disk == scenario.DiskEmpty {
		return err
	}
	<-h.disksCopied
	return copyTree(h.oldDisk(n), dir)
}

// copyTree copies a folder that may be in use. Freezing its node for that would be a fault of its own.
func copyTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = os.MkdirAll(filepath.Join(to, name), 0o700)
		} else if err == nil && entry.Type().IsRegular() {
			err = copyFile(filepath.Join(from, name), filepath.Join(to, name))
		}
		if name != "." && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// copyFile tries again if the file changed meanwhile, so that a database is not torn.
func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer target.Close()
	for range copyAttempts {
		before, err := source.Stat()
		if err != nil {
			return err
		}
		if _, err := io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, before.Size())); err != nil {
			return err
		}
		if after, err := source.Stat(); err != nil || after.ModTime().Equal(before.ModTime()) {
			return err
		}
	}
	return nil
}
