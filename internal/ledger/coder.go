package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"time"
)

var errMalformed = errors.New("malformed data")

// coder writes a value or reads it. Each type lists its fields once, in a method that serves both ways.
// Numbers are varints, and texts and lists begin with their length. What is read never points into the input.
type coder struct {
	data     []byte // What has been written, or what is left to read.
	reading  bool
	glancing bool // What is read is not kept, so blobs are not copied.
	failed   bool // After that, every read gives the zero value.
}

// coded is a pointer to a value that a coder takes.
type coded interface{ code(*coder) }

// pointerTo says that *T is coded.
type pointerTo[T any] interface {
	*T
	coded
}

func reader(data []byte) *coder { return &coder{data: data, reading: true} }

func (c *coder) fail() { c.data, c.failed = nil, true }

// finish reports whether all of the input was read, and nothing more.
func (c *coder) finish() error {
	if c.failed || len(c.data) > 0 {
		return errMalformed
	}
	return nil
}

func (c *coder) take(n int) []byte {
	if n > len(c.data) {
		c.fail()
		return nil
	}
	taken := c.data[:n]
	c.data = c.data[n:]
	return taken
}

func number[N ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *coder, n *N) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*n))
		return
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.fail()
		return
	}
	*n, c.data = N(value), c.data[size:]
}

// length codes the size of something of which each element takes a byte or more, so bad input cannot ask for much memory.
func (c *coder) length(n int) int {
	if number(c, &n); c.reading && (n < 0 || n > len(c.data)) {
		c.fail()
		return 0
	}
	return n
}

func (c *coder) flag(b *bool) { c.flags(b) }

// flags share a byte, so one that is added at the end changes nothing until it is set.
func (c *coder) flags(all ...*bool) {
	var n uint8
	for i, b := range all {
		if *b {
			n |= 1 << i
		}
	}
	if number(c, &n); c.reading {
		for i, b := range all {
			*b = n&(1<<i) != 0
		}
	}
}

func text[S ~string](c *coder, s *S) {
	if n := c.length(len(*s)); c.reading {
		*s = S(c.take(n))
	} else {
		c.data = append(c.data, *s...)
	}
}

func blob(c *coder, b *[]byte) {
	if n := c.length(len(*b)); !c.reading {
		c.data = append(c.data, *b...)
	} else if c.glancing {
		*b = c.take(n)
	} else if n > 0 {
		*b = bytes.Clone(c.take(n))
	}
}

// blobs codes several that are kept and dropped together, and reads them into one piece of memory.
func (c *coder) blobs(all ...*[]byte) {
	keeps, size := c.reading && !c.glancing, 0
	for _, b := range all {
		if keeps {
			*b = c.take(c.length(0))
			size += len(*b)
		} else {
			blob(c, b)
		}
	}
	for room := make([]byte, 0, size); keeps && len(all) > 0; all = all[1:] {
		b, start := all[0], len(room)
		if room, *b = append(room, *b...), nil; len(room) > start {
			*b = room[start:len(room):len(room)]
		}
	}
}

// instant keeps microseconds, and the zero time.
func (c *coder) instant(t *time.Time) {
	var micros int64
	if !t.IsZero() {
		micros = t.UnixMicro()
	}
	if number(c, &micros); c.reading && micros != 0 {
		*t = time.UnixMicro(micros).UTC()
	}
}

func addr(c *coder, ip *netip.Addr) {
	if n := c.length(ip.BitLen() / 8); c.reading {
		*ip, _ = netip.AddrFromSlice(c.take(n))
	} else {
		c.data = append(c.data, ip.AsSlice()...)
	}
}

func list[T any](c *coder, all *[]T, each func(*coder, *T)) {
	if n := c.length(len(*all)); c.reading && n > 0 {
		*all = make([]T, n)
	}
	for i := range *all {
		each(c, &(*all)[i])
	}
}

// structs codes a list of values that code themselves.
func structs[T any, P pointerTo[T]](c *coder, all *[]T) {
	list(c, all, func(c *coder, value *T) { P(value).code(c) })
}
