package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"

	bolt "go.etcd.io/bbolt"
)

// bbolt trusts its file. On a damaged one it panics or faults, partly in goroutines of its own, and so does its own
// check. So the tree is first walked here, with plain reads. A page is
//
//	| ID (8) | flags (2) | elements (2) | further pages (4) | elements, of 16 bytes each | keys and values |
//	branch element: | offset (4) | key size (4) | child (8) |
//	leaf element:   | flags (4) | offset (4) | key size (4) | value size (4) |
//
// and a bucket's value is | root page (8) | sequence (8) |, followed by its only page if the root is 0.
const (
	pageHeader, pageElement, bucketHeader = 16, 16, 16
	branchPage, leafPage, bucketElement   = 1, 2, 1
	firstDataPage                         = 2
)

var native = binary.NativeEndian

// treeWalk checks the structure of one bbolt file.
type treeWalk struct {
	file     io.ReaderAt
	pageSize uint64
	used     []bool // By page.
}

// checkTree returns an error unless bbolt can safely follow every page of a file that it has opened for reading.
func checkTree(tx *bolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < tx.Size() {
		return fmt.Errorf("it has %d bytes, but had %d", info.Size(), tx.Size())
	}
	pageSize := uint64(tx.DB().Info().PageSize)
	w := treeWalk{file, pageSize, make([]bool, uint64(tx.Size())/pageSize)}
	return w.tree(uint64(tx.Cursor().Bucket().Root()), nil, nil)
}

// tree checks a page and all below it, whose keys must be from least up to a limit, or up to any if that is nil.
func (w treeWalk) tree(id uint64, least, limit []byte) error {
	page, err := w.read(id)
	if err == nil {
		err = w.elements(page, least, limit)
	}
	return err
}

func (w treeWalk) read(id uint64) ([]byte, error) {
	header := make([]byte, pageHeader)
	if id < firstDataPage || id >= uint64(len(w.used)) {
		return nil, fmt.Errorf("page %d is out of bounds", id)
	}
	if _, err := w.file.ReadAt(header, int64(id*w.pageSize)); err != nil {
		return nil, err
	}
	end := id + 1 + uint64(native.Uint32(header[12:]))
	if native.Uint64(header) != id || end > uint64(len(w.used)) {
		return nil, fmt.Errorf("page %d has a wrong header", id)
	}
	for i := id; i < end; i++ {
		if w.used[i] {
			return nil, fmt.Errorf("page %d is used twice", i)
		}
		w.used[i] = true
	}
	page := make([]byte, (end-id)*w.pageSize)
	_, err := w.file.ReadAt(page, int64(id*w.pageSize))
	return page, err
}

// element is a key with a child page, or with a value that may be a bucket.
type element struct {
	key, value []byte
	child      uint64
	bucket     bool
}

func parsePage(page []byte) (elements []element, branch, sound bool) {
	if len(page) < pageHeader {
		return nil, false, false
	}
	flags, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if branch = flags == branchPage; !branch && flags != leafPage || branch && count == 0 || pageHeader+count*pageElement > len(page) {
		return nil, false, false
	}
	for i := range count {
		rest := page[pageHeader+i*pageElement:]
		field := func(n int) uint64 { return uint64(native.Uint32(rest[4*n:])) }
		e, offset, keySize, valueSize := element{bucket: field(0)&bucketElement != 0}, field(1), field(2), field(3)
		if branch {
			e, offset, keySize, valueSize = element{child: native.Uint64(rest[8:])}, field(0), field(1), 0
		}
		if keySize == 0 || offset+keySize+valueSize > uint64(len(rest)) {
			return nil, false, false
		}
		e.key, e.value = rest[offset:][:keySize], rest[offset+keySize:][:valueSize]
		elements = append(elements, e)
	}
	return elements, branch, true
}

func (w treeWalk) elements(page, least, limit []byte) error {
	elements, branch, sound := parsePage(page)
	if !sound {
		return fmt.Errorf("the page that begins %x is malformed", page[:min(len(page), pageHeader)])
	}
	for i, e := range elements {
		next := limit
		if i+1 < len(elements) {
			next = elements[i+1].key
		}
		var err error
		switch {
		case bytes.Compare(e.key, least) < 0 || next != nil && bytes.Compare(e.key, next) >= 0:
			err = fmt.Errorf("the keys of page %d are out of order", native.Uint64(page))
		case branch:
			err = w.tree(e.child, e.key, next)
		case !e.bucket:
		case len(e.value) < bucketHeader:
			err = fmt.Errorf("page %d has a malformed bucket", native.Uint64(page))
		case native.Uint64(e.value) == 0:
			err = w.elements(e.value[bucketHeader:], nil, nil)
		default:
			err = w.tree(native.Uint64(e.value), nil, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
