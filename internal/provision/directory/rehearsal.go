package directory

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
)

// rehearsalBytes is how much of a file is held in another form than the stored one.
const rehearsalBytes = 4 << 20

// silence stands for each piece of music in a rehearsal.
var silence = base64.StdEncoding.EncodeToString([]byte{0, 0})

// Rehearsal is a Receiver that restores a backup's File in memory, to learn whether a cluster would refuse any of it.
type Rehearsal struct {
	parts    cutter
	snapshot *Snapshot
	badAudio error
}

// NewRehearsal starts from no provisioning.
func NewRehearsal() *Rehearsal {
	r := &Rehearsal{snapshot: Open(nil)}
	r.parts = cutter{limit: rehearsalBytes, take: r.apply}
	return r
}

// Audio implements Receiver. Finish reports what is wrong.
func (r *Rehearsal) Audio(name, encoded string) error {
	if _, err := decodeMusic(name, encoded); err != nil {
		r.badAudio = err
	}
	return nil
}

// Tenant implements Receiver. Finish reports what is wrong.
func (r *Rehearsal) Tenant(t Tenant) error {
	r.parts.add(File{Tenants: []Tenant{t}})
	return nil
}

// Finish takes the rest of the file, and returns what the whole provisions, with silence for its music.
func (r *Rehearsal) Finish(rest File) (*Snapshot, error) {
	r.parts.add(rest)
	if err := errors.Join(r.badAudio, r.parts.finish()); err != nil {
		return nil, err
	}
	// What a part refers to can be checked only now that all are there.
	return r.snapshot, r.snapshot.Parts(rehearsalBytes, func(part File, _ bool) error {
		_, _, err := r.snapshot.With(Change{File: part, Restored: true})
		return part.naming(err)
	})
}

func (r *Rehearsal) apply(part File, _ bool) error {
	part.Audio = map[string]string{}
	for _, tenant := range part.Tenants {
		for _, name := range tenant.Sounds() {
			part.Audio[name] = silence
		}
	}
	next, diff, err := r.snapshot.With(Change{File: part, Restored: true, Unfinished: true, rehearsed: true})
	if err != nil {
		return part.naming(err)
	}
	if diff.Updated > 0 {
		part.each(func(t item) {
			if key := t.ref.key(); r.snapshot.holds(t.ref) && !bytes.Equal(r.snapshot.table.Get(key), next.table.Get(key)) {
				err = fmt.Errorf(givenTwice, t.ref)
			}
		})
	}
	r.snapshot = next
	return err
}

// naming puts the names of things in place of the paths of a part's Problems, which mean nothing in the whole file.
func (f File) naming(err error) error {
	problems, _ := errors.AsType[Problems](err)
	for i, problem := range problems {
		f.each(func(t item) {
			if strings.HasPrefix(problem.Path+".", t.at.path("")+".") {
				problems[i].Path = t.ref.String()
			}
		})
	}
	return err
}
