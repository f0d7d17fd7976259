// Package backup saves a cluster's provisioning and call records to one file, and restores them into a new cluster.
package backup

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"stayline/internal/base/durable"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

const format = 1

// header is the first line of a file, which is JSON lines under gzip. Each further line is a record.
// The gzip trailer is what tells a whole file from one that was cut short.
type header struct {
	Format        int            `json:"stayline_backup"`
	Cluster       string         `json:"cluster"`
	CompleteUntil time.Time      `json:"complete_until"`
	Provisioning  directory.File `json:"provisioning"`
}

// FileError says that a file is not a sound backup.
type FileError struct{ error }

// BadInput marks the error as the user's to mend.
func (FileError) BadInput() bool { return true }

// write replaces the file only once all of it is on disk. Only its owner can read it.
func write(path string, head header, all iter.Seq2[records.Record, error]) error {
	opened := false
	err := durable.Write(path, 0o600, func(file *os.File) error {
		opened = true
		return pack(file, head, all)
	})
	if err != nil && !opened {
		return FileError{err}
	}
	return err
}

func pack(file io.Writer, head header, all iter.Seq2[records.Record, error]) error {
	packed, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	if err != nil {
		return err
	}
	lines := json.NewEncoder(packed)
	if err := lines.Encode(head); err != nil {
		return err
	}
	for record, err := range all {
		if err == nil {
			err = lines.Encode(record)
		}
		if err != nil {
			return err
		}
	}
	return packed.Close()
}

// read passes a file's records to each, and returns its header.
func read(path string, each func(records.Record) error) (head header, err error) {
	file, err := os.Open(path)
	if err != nil {
		return head, FileError{err}
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return head, FileError{fmt.Errorf("%s is not a file as `stayline backup` writes it: %w", path, err)}
	}
	damaged := func(line int, err error) error {
		return FileError{fmt.Errorf("%s is damaged or cut short, at line %d: %w", path, line, err)}
	}
	lines := json.NewDecoder(unpacked)
	if err := lines.Decode(&head); err != nil {
		return head, damaged(1, err)
	}
	if head.Format != format {
		return head, FileError{fmt.Errorf("%s has backup format %d, but this build reads %d", path, head.Format, format)}
	}
	for line := 2; ; line++ {
		var record records.Record
		err := lines.Decode(&record)
		if errors.Is(err, io.EOF) {
			return head, nil
		}
		if err == nil {
			err = record.Check()
		}
		if err != nil {
			return head, damaged(line, err)
		}
		if err := each(record); err != nil {
			return head, err
		}
	}
}
