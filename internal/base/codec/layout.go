package codec

import (
	"cmp"
	"encoding"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// kind says how a value is written.
type kind uint8

const (
	// other is left to the library: maps, interfaces, and structs whose keys are names.
	other kind = iota
	boolean
	unsigned
	signed
	float
	text
	octets
	octetArray
	instant
	address
	addressPort
	pointer
	list
	array
	keyed      // A struct as a map with numbers for keys.
	positional // A struct as an array.
	marshaler  // A type with a MarshalCBOR.
)

// layout is all that reflection has to say about a type, worked out once. Values are then read and written by offset.
type layout struct {
	kind   kind
	size   uintptr
	typ    reflect.Type
	elem   *layout
	fields []field // In the order in which they are written.
}

type field struct {
	*layout
	key    uint64
	offset uintptr
	omit   omission
}

var layouts sync.Map // By type.

func layoutOf(t reflect.Type) *layout {
	l, known := layouts.Load(t)
	if !known {
		l, _ = layouts.LoadOrStore(t, compiler{}.compile(t))
	}
	return l.(*layout)
}

// compiler has the layouts that it has begun, since a type may contain itself.
type compiler map[reflect.Type]*layout

func (c compiler) compile(t reflect.Type) *layout {
	if l := c[t]; l != nil {
		return l
	}
	l := &layout{kind: kindOf(t), size: t.Size(), typ: t}
	c[t] = l
	switch l.kind {
	case pointer, list, array:
		l.elem = c.compile(t.Elem())
	case keyed, positional:
		if !c.addFields(l, t, 0) || !l.sortFields() {
			l.kind, l.fields = other, nil
		}
	default:
	}
	return l
}

var standardKinds = map[reflect.Type]kind{
	reflect.TypeFor[time.Time](): instant, reflect.TypeFor[netip.Addr](): address, reflect.TypeFor[netip.AddrPort](): addressPort,
}

func has[Methods any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Methods]())
}

func kindOf(t reflect.Type) kind {
	switch standard, is := standardKinds[t]; {
	case is:
		return standard
	case has[cbor.Marshaler](t):
		return marshaler
	case has[cbor.Unmarshaler](t) || has[encoding.BinaryMarshaler](t) || has[encoding.BinaryUnmarshaler](t):
		return other
	}
	return plainKindOf(t)
}

func plainKindOf(t reflect.Type) kind {
	switch t.Kind() {
	case reflect.Bool:
		return boolean
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return unsigned
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return signed
	case reflect.Float64:
		return float
	case reflect.Array:
		if t.Elem().Kind() == reflect.Uint8 {
			return octetArray
		}
		return array
	case reflect.String:
		return text
	case reflect.Pointer:
		return pointer
	case reflect.Slice:
		if t.Elem().Kind() == reflect.Uint8 {
			return octets
		}
		return list
	case reflect.Struct:
		if options, _ := t.FieldByName("_"); options.Tag.Get("cbor") == ",toarray" {
			return positional
		}
		return keyed
	default:
		return other
	}
}

// addFields adds those of a struct that lies at base. It reports false if one of them needs the library.
func (c compiler) addFields(l *layout, t reflect.Type, base uintptr) bool {
	for f := range t.Fields() {
		tag := cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json"))
		options, added := strings.Split(tag, ","), true
		embedded := f.Anonymous && f.Type.Kind() == reflect.Struct
		switch {
		case tag == "-":
		case f.Anonymous && f.Type.Kind() == reflect.Pointer:
			added = false
		case embedded && options[0] == "":
			added = c.addFields(l, f.Type, base+f.Offset)
		case embedded || f.IsExported():
			added = l.addField(field{layout: c.compile(f.Type), offset: base + f.Offset}, options)
		}
		if !added {
			return false
		}
	}
	return true
}

func (l *layout) addField(f field, options []string) bool {
	f.key = uint64(len(l.fields))
	if l.kind == keyed {
		key, err := strconv.ParseUint(options[0], 10, 31)
		omit, known := omissionOf(f, options[1:])
		if err != nil || !known || !slices.Contains(options, "keyasint") {
			return false
		}
		f.key, f.omit = key, omit
	}
	l.fields = append(l.fields, f)
	return true
}

// sortFields reports false if there are none, or if two have one key. The library has rules for which of those counts.
func (l *layout) sortFields() bool {
	slices.SortFunc(l.fields, func(a, b field) int { return cmp.Compare(a.key, b.key) })
	return len(l.fields) > 0 && len(slices.CompactFunc(l.fields, func(a, b field) bool { return a.key == b.key })) == len(l.fields)
}
