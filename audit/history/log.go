package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
)

// Log appends to a file, for any goroutine.
type Log struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

// Create starts a log.
func Create(path string) (*Log, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Log{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, nil
}

// Add writes one line. Close reports any error.
func (l *Log) Add(entry History) {
	line, err := json.Marshal(entry)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		_, err = l.buffer.Write(append(line, '\n'))
	}
	l.err = cmp.Or(l.err, err)
}

// Close finishes the file.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(l.err, l.buffer.Flush(), l.file.Close())
}

// Read joins logs into one history.
func Read(paths ...string) (*History, error) {
	var h History
	for _, path := range paths {
		if err := h.read(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return &h, nil
}

func (h *History) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for decoder.More() {
		var line History
		if err := decoder.Decode(&line); err != nil {
			return err
		}
		h.Setup = cmp.Or(h.Setup, line.Setup)
		h.Finished = max(h.Finished, line.Finished)
		h.Faults = append(h.Faults, line.Faults...)
		h.Stalls = append(h.Stalls, line.Stalls...)
		h.Packets = append(h.Packets, line.Packets...)
		h.Audio = append(h.Audio, line.Audio...)
		h.Bursts = append(h.Bursts, line.Bursts...)
		h.Connections = append(h.Connections, line.Connections...)
		h.Legs = append(h.Legs, line.Legs...)
		h.Calls = append(h.Calls, line.Calls...)
		h.Registrations = append(h.Registrations, line.Registrations...)
		h.Surges = append(h.Surges, line.Surges...)
		h.Attempts = append(h.Attempts, line.Attempts...)
		h.Lamps = append(h.Lamps, line.Lamps...)
		h.Sounds = append(h.Sounds, line.Sounds...)
		h.Commands = append(h.Commands, line.Commands...)
	}
	return nil
}
