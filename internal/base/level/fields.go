package level

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
)

// OfField returns the level with which a field came. Its tag says so, as in `level:"1"`.
func OfField(field reflect.StructField) Level {
	n, err := strconv.ParseUint(cmp.Or(field.Tag.Get("level"), "0"), 10, 8)
	if err != nil {
		panic(err)
	}
	return Level(n)
}

// Trim returns the value without its fields above l, at any depth. The value itself is not changed.
// It does not see a form that only a type's own MarshalCBOR makes.
func Trim[T any](l Level, value T) T {
	if l >= Highest {
		return value
	}
	trimmed := value // Only this copy is on the heap.
	trimmer{l, func([]any, Level) {}}.trim(reflect.ValueOf(&trimmed).Elem(), nil)
	return trimmed
}

// Check returns a Refusal if a field above l is set. It names the field by its path in JSON.
func Check[T any](l Level, value T) (err error) {
	if l < Highest {
		trimmer{l, func(path []any, needs Level) {
			err = cmp.Or(err, l.Require(needs, fmt.Sprintf(strings.Repeat(".%v", len(path))[1:], path...)))
		}}.trim(reflect.ValueOf(&value).Elem(), nil)
	}
	return err
}

type trimmer struct {
	level   Level
	dropped func(path []any, needs Level)
}

// trim changes v, but first copies whatever v points to.
func (t trimmer) trim(v reflect.Value, path []any) {
	if within(v.Type()) <= t.level || v.IsZero() {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		t.trimFields(v, path)
	case reflect.Pointer:
		v.Set(t.trimmed(v.Elem(), path).Addr())
	case reflect.Interface:
		v.Set(t.trimmed(v.Elem(), path))
	case reflect.Map:
		copied := reflect.MakeMapWithSize(v.Type(), v.Len())
		for key, element := range v.Seq2() {
			copied.SetMapIndex(key, t.trimmed(element, append(path, key)))
		}
		v.Set(copied)
	case reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		fallthrough
	default:
		for i := range v.Len() {
			t.trim(v.Index(i), append(path, i))
		}
	}
}

func (t trimmer) trimmed(v reflect.Value, path []any) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	t.trim(copied, path)
	return copied
}

func (t trimmer) trimFields(v reflect.Value, path []any) {
	for _, field := range fieldsOf(v.Type()) {
		value := v.FieldByIndex(field.Index)
		if value.IsZero() {
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if needs := OfField(field); needs > t.level {
			t.dropped(append(path, cmp.Or(name, field.Name)), needs)
			value.SetZero()
		} else {
			t.trim(value, append(path, cmp.Or(name, field.Name)))
		}
	}
}

var fields, levels sync.Map // By type.

// fieldsOf returns the fields that are stored, with those of an embedded struct in its place.
func fieldsOf(t reflect.Type) []reflect.StructField {
	return remembered(&fields, t, func() (all []reflect.StructField) {
		for field := range t.Fields() {
			switch {
			case field.Tag.Get("cbor") == "-":
			case field.IsExported():
				all = append(all, field)
			case field.Anonymous && field.Type.Kind() == reflect.Struct:
				for _, inner := range fieldsOf(field.Type) {
					inner.Index = append([]int{field.Index[0]}, inner.Index...)
					all = append(all, inner)
				}
			}
		}
		return all
	})
}

// within returns the highest level of any field that a value of the type may have.
func within(t reflect.Type) Level {
	return remembered(&levels, t, func() Level { return search(t, map[reflect.Type]bool{}) })
}

func search(t reflect.Type, seen map[reflect.Type]bool) (highest Level) {
	if seen[t] {
		return Base
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Interface:
		return Highest
	case reflect.Pointer, reflect.Map, reflect.Slice, reflect.Array:
		return search(t.Elem(), seen)
	case reflect.Struct:
		for _, field := range fieldsOf(t) {
			highest = max(highest, OfField(field), search(field.Type, seen))
		}
	default:
	}
	return highest
}

func remembered[T any](cache *sync.Map, t reflect.Type, find func() T) T {
	found, known := cache.Load(t)
	if !known {
		found, _ = cache.LoadOrStore(t, find())
	}
	return found.(T)
}
