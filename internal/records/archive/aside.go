package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"stayline/internal/base/durable"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
)

const archiveSetAside trouble.Kind = "archive_set_aside"

// label is what a file says of itself.
type label struct {
	held holding
	// cluster is nil in a file that no member has yet found to be its own cluster's, as one of an earlier release.
	cluster *string
}

// ours reports whether a file's records are this cluster's. They are even if the ledger does not know their history,
// which it may have lost, as long as the file bears the cluster's name.
func (a *Archive) ours(file label, now local) bool {
	switch {
	case file.held.Fork == "", slices.ContainsFunc(now.Forks, func(fork ledger.Fork) bool { return fork.Name == file.held.Fork }):
		return true
	case file.cluster != nil:
		return *file.cluster == a.config.Cluster
	}
	return a.bare // A wrong disk would have brought its store along.
}

// replaceDamaged begins a new file, if another member can fill it. Until then this may be the only copy of most records.
func (a *Archive) replaceDamaged(ctx context.Context, db *database, now local, damage error) error {
	source, most, err := a.fullest(ctx, now.Fork())
	switch {
	case err != nil:
		return err
	case (source.Name == "" || most.Serial < now.Trimmed) && !a.consent.given():
		return fmt.Errorf("%w, and no member that answers has a sound copy; %s", damage, startOrGiveUp)
	}
	return a.setAside(db, damage.Error())
}

// setAside moves the file into a folder of its own, and opens an empty one.
func (a *Archive) setAside(db *database, why string) error {
	a.standing.lost(why)
	_ = db.close() // A damaged file may fail to take in its journal, which goes with it.
	folder := filepath.Join(a.config.DataDir, "records-aside-"+time.Now().UTC().Format("20060102-150405.000"))
	moved := moveInto(folder, db.path+"-wal", db.path)
	if moved == nil {
		a.config.Log.Error("the archive of call records is set aside", "because", why, "folder", folder)
		trouble.Node.Raise(archiveSetAside, fmt.Sprintf("%s; it is now in %s", why, folder))
	}
	next, err := openDatabase(db.path)
	if err == nil {
		if moved != nil {
			next.damage.Store(db.damage.Load())
		}
		a.db.Store(next)
	}
	return errors.Join(moved, err)
}

func moveInto(folder string, paths ...string) error {
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	for _, path := range paths {
		if err := durable.Rename(path, filepath.Join(folder, filepath.Base(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

const startOrGiveUp = "start a member that has them, or see `stayline members give-up-records`"

// consent is the path of the file with which an operator lets a member go on without records that it cannot get.
type consent string

func consentIn(dataDir string) consent { return consent(filepath.Join(dataDir, "give-up-records")) }

// AcceptLoss lets the member with this data directory, running or not, give up the records that no member which
// answers holds. It is good until the member's archive is next whole. Records on a disk that returns are merged back.
func AcceptLoss(dataDir string) error {
	return durable.WriteFile(string(consentIn(dataDir)), nil, 0o600)
}

func (c consent) given() bool {
	_, err := os.Stat(string(c))
	return err == nil
}
