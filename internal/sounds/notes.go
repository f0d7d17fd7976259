package sounds

import (
	"fmt"
	"regexp"
	"strconv"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
)

// The ledger's notes about sound.
const (
	// DraftPrefix and an ID make the key of a draft. Its value says what the recording is for.
	DraftPrefix = "sound/draft/"
	// FilePrefix and a file's name make the key of a note that keeps the file. Its value is an Entry.
	FilePrefix = "sound/file/"
	// ObjectPrefix and a file's name make the key of a note that says that this ledger has put the file in S3. It outlasts the
	// file's own note until the object is deleted, and nothing else lets an object be deleted. It needs level 3.
	ObjectPrefix = "sound/object/"
	// ChangesKey counts the changes to those notes, so that a member need not read them to know that there were none.
	ChangesKey = "sound/changes"
	// UnavailableKey exists while the store is full or does not answer. No message is begun then.
	UnavailableKey = "sound/unavailable"
	// FullKey exists beside it unless the store is only slow. It needs level 3.
	FullKey = "sound/full"
)

// NoRecordingKey returns the key that exists while no call's recording is begun. A call cannot wait for a slow store, and its sound can.
func NoRecordingKey(reached level.Level) string {
	if reached < level.Three {
		return UnavailableKey
	}
	return FullKey
}

// DraftKey returns the key of a recording's draft.
func DraftKey(id ID) string { return DraftPrefix + id.String() }

// Begin adds a draft to a transaction.
func Begin(txn *notes.Txn, id ID, purpose []byte) {
	txn.If = append(txn.If, notes.Absent(UnavailableKey))
	txn.Put = append(txn.Put, notes.Note{Key: DraftKey(id), Value: purpose})
}

// Discard makes a transaction end a draft, and fail if there is none.
func Discard(txn *notes.Txn, id ID) {
	txn.If = append(txn.If, notes.Present(DraftKey(id)))
	txn.Put = append(txn.Put, notes.Note{Key: DraftKey(id)})
}

// Keep makes a transaction name a file in place of its draft, for the note with the given key.
func Keep(txn *notes.Txn, file File, user string) {
	Discard(txn, file.ID)
	Name(txn, file, user)
}

// Name is Keep for a transaction that ends the file's draft already.
func Name(txn *notes.Txn, file File, user string) {
	change(txn, file, append(Entry{onMembers}, user...))
}

// Named is true until a file is given up, as it is when late sound is merged into it.
func Named(file File) notes.Condition { return notes.Present(FilePrefix + file.Name()) }

// Forget makes a transaction give up a file.
func Forget(txn *notes.Txn, file File) { change(txn, file, nil) }

func change(txn *notes.Txn, file File, entry Entry) {
	txn.Put = append(txn.Put, notes.Note{Key: FilePrefix + file.Name(), Value: entry})
	txn.Add = append(txn.Add, notes.Addend{Key: ChangesKey, N: 1})
}

// Entry is a byte that says where a file is kept, and the key of the note that uses the file.
type Entry []byte

const (
	onMembers = 'm'
	inBucket  = 'b'
)

// InBucket reports whether the file has been moved to S3.
func (e Entry) InBucket() bool { return e[0] == inBucket }

// User returns the key of the note that uses the file.
func (e Entry) User() string { return string(e[1:]) }

// Moved says that a file is in S3, so that members give up their copies. It fails if the file has been forgotten.
func Moved(file File, was Entry) notes.Txn {
	txn := notes.Txn{If: []notes.Condition{{Key: FilePrefix + file.Name(), Value: was}}}
	change(&txn, file, append(Entry{inBucket}, was.User()...))
	return txn
}

// Name says all of a file, so that two seals of one recording never overwrite each other, and any copy can be checked.
func (f File) Name() string { return fmt.Sprintf("%s-%d-%s.ulaw", f.ID, f.Samples, f.Sum) }

const idPattern = `^([0-9a-f]{24})-(0|[1-9][0-9]{0,8})(?:\.([1-9][0-9]{0,5}))?`

var (
	idForm   = regexp.MustCompile(idPattern + `$`)
	nameForm = regexp.MustCompile(idPattern + `-(0|[1-9][0-9]{0,8})-([0-9a-f]{32})\.ulaw$`)
)

// ParseID undoes ID.String.
func ParseID(text string) (ID, bool) { return idOf(idForm.FindStringSubmatch(text)) }

// ParseName undoes File.Name.
func ParseName(name string) (File, bool) {
	parts := nameForm.FindStringSubmatch(name)
	id, ok := idOf(parts)
	if !ok {
		return File{}, false
	}
	samples, _ := strconv.Atoi(parts[4]) // The pattern has checked it.
	return File{ID: id, Samples: samples, Sum: parts[5]}, true
}

func idOf(parts []string) (ID, bool) {
	if parts == nil {
		return ID{}, false
	}
	take, _ := strconv.Atoi(parts[2]) // The pattern has checked it.
	part, _ := strconv.Atoi(parts[3]) // The first has no number.
	return ID{ident.CallID(parts[1]), uint32(take), uint32(part)}, true
}
