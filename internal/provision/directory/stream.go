package directory

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
)

// Music can be far larger than all the rest of a File, so these read and write a File's JSON one piece of audio at a time.

const audioField = "audio"

// FileWriter writes one File as JSON.
type FileWriter struct {
	To     io.Writer
	pieces int
}

// Audio writes one entry of File.Audio.
func (w *FileWriter) Audio(name, encoded string) error {
	entry, err := json.Marshal(map[string]string{name: encoded})
	if err != nil {
		return err
	}
	before := ","
	if w.pieces++; w.pieces == 1 {
		before = `{"` + audioField + `":{`
	}
	_, err = fmt.Fprintf(w.To, "%s%s", before, entry[1:len(entry)-1])
	return err
}

// Finish writes the rest of the file, which has no audio.
func (w *FileWriter) Finish(rest File) error {
	text, err := json.Marshal(rest)
	switch {
	case err != nil:
	case w.pieces == 0:
		_, err = w.To.Write(text)
	case string(text) == "{}":
		_, err = io.WriteString(w.To, "}}")
	default:
		_, err = fmt.Fprintf(w.To, "},%s", text[1:])
	}
	return err
}

// WriteComplete writes the JSON of a complete Export.
func (s *Snapshot) WriteComplete(to io.Writer) error {
	w, file := FileWriter{To: to}, s.exportThings(true)
	for _, name := range file.MusicNames() {
		if err := w.Audio(name, base64.StdEncoding.EncodeToString(s.audio(name))); err != nil {
			return err
		}
	}
	return w.Finish(file)
}

// ReadFile decodes a File, but passes each entry of its Audio to a function.
func ReadFile(from *json.Decoder, audio func(name, encoded string) error) (file File, _ error) {
	err := DecodeAround(from, &file, audioField, func() error {
		return eachField(from, func(name string) error {
			var encoded string
			if err := from.Decode(&encoded); err != nil {
				return err
			}
			return audio(name, encoded)
		})
	})
	return file, err
}

// DecodeAround decodes an object, but leaves the value of one field for a function to read.
func DecodeAround(from *json.Decoder, into any, field string, read func() error) error {
	rest := map[string]json.RawMessage{}
	err := eachField(from, func(name string) error {
		if name == field {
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
	if first, err := from.Token(); err != nil || first == nil {
		return err
	} else if first != json.Delim('{') {
		return fmt.Errorf("found %.20q in place of an object", fmt.Sprint(first))
	}
	for from.More() {
		name, err := from.Token()
		if err == nil {
			err = read(fmt.Sprint(name))
		}
		if err != nil {
			return err
		}
	}
	_, err := from.Token()
	return err
}
