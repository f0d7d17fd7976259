package notes

import (
	"fmt"
	"strconv"
	"strings"
)

// Log is a list of notes, which the ledger numbers as they are added. Its name ends in a slash.
type Log string

const (
	// HeadPrefix and a log's name make the key of a count: the number of its last entry. A log without one takes no entries.
	HeadPrefix = "log-head/"
	// LogLength bounds a log. Each further entry displaces the oldest.
	LogLength = 100_000

	entryPrefix  = "log/"
	numberLength = 16
)

// Head returns the key of the log's count.
func (l Log) Head() string { return HeadPrefix + string(l) }

// Open has the log take entries. It fails if it does already.
func (l Log) Open() Txn {
	return Txn{If: []Condition{Absent(l.Head())}, Add: []Addend{{l.Head(), 1}}}
}

// Append returns the note that adds an entry, for Txn.Put.
func (l Log) Append(value []byte) Note { return Note{l.Entries() + Turn, value} }

// Appends reports whether a note is from Append.
func (n Note) Appends() (Log, bool) {
	name, turn := strings.CutSuffix(n.Key, Turn)
	name, entry := strings.CutPrefix(name, entryPrefix)
	return Log(name), turn && entry
}

// Entries begins the keys of the log's entries.
func (l Log) Entries() string { return entryPrefix + string(l) }

// Entry returns the key of one.
func (l Log) Entry(number int64) string {
	return fmt.Sprintf("%s%0*d", l.Entries(), numberLength, number)
}

// Number undoes Entry.
func (l Log) Number(key string) int64 {
	number, _ := strconv.ParseInt(strings.TrimPrefix(key, l.Entries()), 10, 64) // Only the ledger makes these keys.
	return number
}
