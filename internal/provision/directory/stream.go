package directory

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strings"
)

// These read and write a File's JSON one phone, group, number or piece of audio at a time. A buffer for all of it would
// have to grow, and the runtime cannot interrupt that copy: at hundreds of megabytes the whole process stops for seconds.

const (
	audioField   = "audio"
	tenantsField = "tenants"
	phonesField  = "phones"
	groupsField  = "groups"
	numbersField = "numbers"
	menusField   = "menus"
	queuesField  = "queues"
	roomsField   = "rooms"
	parkingField = "parking"

	writeBytes = 64 << 10
)

// FileWriter writes one File as JSON. The pieces of audio must follow each other, and so must the tenants.
type FileWriter struct{ file object }

// NewFileWriter returns a writer whose output is whole after Finish.
func NewFileWriter(to io.Writer) *FileWriter {
	return &FileWriter{object{output: &output{to: bufio.NewWriterSize(to, writeBytes)}}}
}

// Audio writes one entry of File.Audio.
func (w *FileWriter) Audio(name, encoded string) error {
	w.file.next(audioField, "{", "}")
	w.file.write(w.file.inside(map[string]string{name: encoded}))
	return w.file.err
}

// Tenant writes one entry of File.Tenants.
func (w *FileWriter) Tenant(t Tenant) error {
	w.file.next(tenantsField, "[", "]")
	tenant := object{output: w.file.output}
	rest := t
	rest.Phones, rest.Groups, rest.Numbers = nil, nil, nil
	tenant.fieldsOf(rest)
	writeList(&tenant, phonesField, t.Phones)
	writeList(&tenant, groupsField, t.Groups)
	writeList(&tenant, numbersField, t.Numbers)
	tenant.end()
	return w.file.err
}

// Finish writes the rest of the file, which has no audio and no tenants.
func (w *FileWriter) Finish(rest File) error {
	w.file.fieldsOf(rest)
	if w.file.end(); w.file.err != nil {
		return w.file.err
	}
	return w.file.to.Flush()
}

// output keeps the first error.
type output struct {
	to  *bufio.Writer
	err error
}

func (o *output) write(text string) {
	if o.err == nil {
		_, o.err = o.to.WriteString(text)
	}
}

// inside returns the JSON of an object without its braces.
func (o *output) inside(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		o.err = err
		return ""
	}
	return string(text[1 : len(text)-1])
}

// object is a JSON object that is being written.
type object struct {
	*output
	begun bool
	// open is the field whose entries are being written, and closing is what ends it.
	open, closing string
}

func (o *object) startField() {
	if o.begun {
		o.write(o.closing + ",")
	} else {
		o.write("{")
	}
	o.begun, o.open, o.closing = true, "", ""
}

// next makes way for one more entry of a list or map.
func (o *object) next(field, opening, closing string) {
	if o.open == field {
		o.write(",")
		return
	}
	o.startField()
	o.write(`"` + field + `":` + opening)
	o.open, o.closing = field, closing
}

func (o *object) fieldsOf(value any) {
	if fields := o.inside(value); fields != "" {
		o.startField()
		o.write(fields)
	}
}

func (o *object) end() {
	if !o.begun {
		o.write("{")
	}
	o.write(o.closing + "}")
}

func writeList[T any](o *object, field string, items []T) {
	for _, item := range items {
		o.next(field, "[", "]")
		o.write("{" + o.inside(item) + "}")
	}
}

// WriteExport writes the JSON of Export, with each tenant as shown returns it.
func (s *Snapshot) WriteExport(to io.Writer, complete bool, shown func(Tenant) Tenant) error {
	w := NewFileWriter(to)
	if complete {
		for _, name := range s.sounds("") {
			if err := w.Audio(name, base64.StdEncoding.EncodeToString(s.audio(name))); err != nil {
				return err
			}
		}
	}
	for tenant := range s.exportTenants(complete) {
		if err := w.Tenant(shown(tenant)); err != nil {
			return err
		}
	}
	return w.Finish(s.exportRest(complete))
}

// Receiver takes the entries of a File's Audio and Tenants.
type Receiver interface {
	Audio(name, encoded string) error
	Tenant(Tenant) error
}

// ReadFile decodes a File, and returns what it does not pass to the receiver.
func ReadFile(from *json.Decoder, to Receiver) (rest File, _ error) {
	err := DecodeAround(from, &rest, map[string]func() error{
		audioField: func() error {
			return eachField(from, func(name string) error {
				var encoded string
				if err := from.Decode(&encoded); err != nil {
					return err
				}
				return to.Audio(name, encoded)
			})
		},
		tenantsField: func() error {
			return eachEntry(from, '[', func() error {
				var t Tenant
				if err := DecodeAround(from, &t, map[string]func() error{
					phonesField: listInto(from, &t.Phones), groupsField: listInto(from, &t.Groups), numbersField: listInto(from, &t.Numbers),
				}); err != nil {
					return err
				}
				return to.Tenant(t)
			})
		},
	})
	return rest, err
}

// ReadWhole decodes all of a File.
func ReadWhole(from io.Reader) (File, error) {
	all := gathered{audio: map[string]string{}}
	file, err := ReadFile(json.NewDecoder(from), &all)
	file.Tenants, file.Audio = all.tenants, all.audio
	return file, err
}

type gathered struct {
	audio   map[string]string
	tenants []Tenant
}

func (g *gathered) Audio(name, encoded string) error {
	g.audio[name] = encoded
	return nil
}

func (g *gathered) Tenant(t Tenant) error {
	g.tenants = append(g.tenants, t)
	return nil
}

func listInto[T any](from *json.Decoder, items *[]T) func() error {
	return func() error {
		return eachEntry(from, '[', func() error {
			*items = append(*items, *new(T))
			return from.Decode(&(*items)[len(*items)-1])
		})
	}
}

// DecodeAround decodes an object, but leaves the values of some fields for functions to read.
func DecodeAround(from *json.Decoder, into any, readers map[string]func() error) error {
	rest := map[string]json.RawMessage{}
	err := eachField(from, func(name string) error {
		if read := readers[strings.ToLower(name)]; read != nil {
			return read()
		}
		var value json.RawMessage
		err := from.Decode(&value)
		rest[name] = value
		return err
	})
	if err != nil {
		return err
	}
	text, err := json.Marshal(rest)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// eachField calls read at each value of an object, which may be null.
func eachField(from *json.Decoder, read func(name string) error) error {
	return eachEntry(from, '{', func() error {
		name, err := from.Token()
		if err != nil {
			return err
		}
		return read(fmt.Sprint(name))
	})
}

// eachEntry calls read at each entry of an object or list, which may be null.
func eachEntry(from *json.Decoder, opening json.Delim, read func() error) error {
	if first, err := from.Token(); err != nil || first == nil {
		return err
	} else if first != opening {
		return fmt.Errorf("found %.20q in place of %q", fmt.Sprint(first), opening.String())
	}
	for from.More() {
		if err := read(); err != nil {
			return err
		}
	}
	_, err := from.Token()
	return err
}
