package codec

import (
	"reflect"
	"slices"
	"time"
	"unsafe"
)

const wordSize = unsafe.Sizeof(uintptr(0))

// sliceHeader is any slice in memory. A string begins in the same way.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

// span is a number or a pointer within a struct.
type span struct {
	offset, size uintptr
	signBits     uint8 // Those of a float, whose -0 is zero too.
}

func (s span) zero(base unsafe.Pointer) bool {
	return load(unsafe.Add(base, s.offset), s.size)<<s.signBits == 0
}

// load reads an integer of any size.
func load(p unsafe.Pointer, size uintptr) uint64 {
	switch size {
	case 8:
		return *(*uint64)(p)
	case 1:
		return uint64(*(*uint8)(p))
	case 4:
		return uint64(*(*uint32)(p))
	}
	return uint64(*(*uint16)(p))
}

// omission says when a field is left out: if it has spans and all are zero, or if it is the zero time.
type omission struct {
	spans []span
	time  bool
}

func (f *field) omitted(base unsafe.Pointer) bool {
	for _, s := range f.omit.spans {
		if !s.zero(base) {
			return false
		}
	}
	return len(f.omit.spans) > 0 || f.omit.time && (*time.Time)(unsafe.Add(base, f.offset)).IsZero()
}

type zeroer interface{ IsZero() bool }

// omissionOf reports false for a field of which only the library knows when it is left out.
func omissionOf(f field, options []string) (omission, bool) {
	switch empty, zero := slices.Contains(options, "omitempty"), slices.Contains(options, "omitzero"); {
	case empty == zero:
		return omission{}, !empty
	case empty:
		return whenEmpty(f)
	case f.kind == instant:
		return omission{time: true}, true
	case has[zeroer](f.typ) || f.typ.Implements(reflect.TypeFor[zeroer]()):
		return omission{}, false
	}
	spans, known := zeroSpans(f.typ, f.offset)
	return omission{spans: spans}, known && len(spans) > 0
}

func whenEmpty(f field) (omission, bool) {
	switch f.kind {
	case boolean, unsigned, signed, pointer:
		return omission{spans: []span{{offset: f.offset, size: f.size}}}, true
	case float:
		return omission{spans: []span{{f.offset, f.size, 1}}}, true
	case text, octets, list:
		return omission{spans: []span{{offset: f.offset + wordSize, size: wordSize}}}, true
	default:
		return omission{}, false
	}
}

// zeroSpans lists the memory that is all zero in just the zero value of a type.
func zeroSpans(t reflect.Type, offset uintptr) (spans []span, known bool) {
	known = true
	add := func(t reflect.Type, at uintptr) {
		more, alsoKnown := zeroSpans(t, offset+at)
		spans, known = append(spans, more...), known && alsoKnown
	}
	switch t.Kind() {
	case reflect.Float64:
		spans = []span{{offset, t.Size(), 1}}
	case reflect.Float32, reflect.Complex64, reflect.Complex128:
		known = false
	case reflect.String:
		spans = []span{{offset: offset + wordSize, size: wordSize}}
	case reflect.Slice, reflect.Interface:
		spans = []span{{offset: offset, size: wordSize}}
	case reflect.Struct:
		for f := range t.Fields() {
			add(f.Type, f.Offset)
		}
	case reflect.Array:
		for i := range uintptr(t.Len()) {
			add(t.Elem(), i*t.Elem().Size())
		}
	default:
		spans = []span{{offset: offset, size: t.Size()}}
	}
	return spans, known
}
