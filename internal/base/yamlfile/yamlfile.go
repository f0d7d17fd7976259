// Package yamlfile reads YAML strictly, with errors that name the file, the line and the fix.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Error is a mistake in a user's file. Line is 0 if it has no single place.
type Error struct {
	File    string
	Line    int
	Message string
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %s", e.File, e.Message)
	}
	return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Message)
}

// BadInput marks the error as the user's to mend.
func (*Error) BadInput() bool { return true }

// Source is a file that has been read, kept to find the lines of later mistakes.
type Source struct {
	path string
	text []byte
	tree *yaml.Node // Parsed only once there is a mistake.
}

var lineInError = regexp.MustCompile(`(?s)line (\d+): ([^\n]*)`)

// Load decodes the file's one document into target, a pointer. An unknown field is an error.
func Load(path string, target any) (*Source, error) {
	return load(path, target, func(text []byte) []byte { return text })
}

// LoadSettings is Load for a file to which scripts append. A top-level setting may be given again with the same value.
func LoadSettings(path string, target any) (*Source, error) {
	return load(path, target, func(text []byte) []byte {
		seen := map[string]bool{}
		return plainSetting.ReplaceAllFunc(text, func(line []byte) []byte {
			setting := string(bytes.TrimSpace(line))
			if seen[setting] {
				return nil // The line stays, so that later ones keep their numbers.
			}
			seen[setting] = true
			return line
		})
	})
}

var plainSetting = regexp.MustCompile(`(?m)^\w+: \w+[ \r]*$`)

func load(path string, target any, tidy func([]byte) []byte) (*Source, error) {
	source, err := read(path)
	if err != nil {
		return nil, err
	}
	source.text = tidy(source.text)
	if err := source.decode(target); err != nil {
		return nil, err
	}
	return source, nil
}

func read(path string) (*Source, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, &Error{File: path, Message: errors.Unwrap(err).Error()}
	}
	// The library reads UTF-16 too, but the patterns here do not.
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
		return nil, &Error{File: path, Message: err.Error()}
	}
	return &Source{path: path, text: text}, nil
}

func (s *Source) decode(target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(s.text))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); errors.Is(err, io.EOF) || err == nil && reflect.ValueOf(target).Elem().IsZero() && s.root().Tag == "!!null" {
		return &Error{File: s.path, Message: "the file is empty"}
	} else if err != nil {
		return s.explain(err, target)
	}
	if mayMisread.in(s.text) || mayHide.in(s.text) {
		if mistake := diagnose(s.root(), target); mistake != nil {
			mistake.File = s.path
			return mistake
		}
	}
	if poundKey.in(s.text) {
		at := poundKey.FindIndex(s.text)
		return &Error{s.path, 1 + bytes.Count(s.text[:at[0]], []byte("\n")), `a # begins a comment; write the key as "#"`}
	}
	var next yaml.Node
	if err := decoder.Decode(&next); err != nil && !errors.Is(err, io.EOF) {
		return s.explain(err, target)
	}
	if len(next.Content) > 0 && next.Content[0].Tag != "!!null" {
		return &Error{s.path, next.Line, "a second document starts here; merge it into the first"}
	}
	return nil
}

// Reread decodes the document again into another target, which may leave fields out.
func (s *Source) Reread(target any) error { return s.root().Decode(target) }

// Marshal writes a value in the form that Load reads.
func Marshal(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(value), encoder.Close())
	if written := (&Source{text: text.Bytes()}); err == nil && mayHide.in(written.text) && quoteTypeset(written.root()) {
		return Marshal(written.root())
	}
	return text.Bytes(), err
}

func (s *Source) explain(err error, target any) error {
	if mistake := diagnose(s.root(), target); mistake != nil {
		mistake.File = s.path
		return mistake
	}
	if match := lineInError.FindStringSubmatch(err.Error()); match != nil {
		line, _ := strconv.Atoi(match[1])
		return &Error{s.path, line, match[2] + "; check the indentation (spaces, not tabs), colons and quotes near this line"}
	}
	return &Error{File: s.path, Message: err.Error()}
}

func (s *Source) root() *yaml.Node {
	if s.tree == nil {
		var document yaml.Node
		s.tree = &document
		if yaml.Unmarshal(s.text, &document) == nil && len(document.Content) > 0 {
			s.tree = document.Content[0]
		}
	}
	return s.tree
}

// At places a message at a path such as "tenants.2.domain", or as near to it as the file goes.
func (s *Source) At(path, message string) error {
	node := s.root()
	line := node.Line
	for step := range strings.SplitSeq(path, ".") {
		name, value := child(node, step)
		if value == nil {
			break
		}
		node, line = value, name.Line
	}
	return &Error{s.path, line, message}
}

func child(node *yaml.Node, step string) (name, value *yaml.Node) {
	if index, err := strconv.Atoi(step); err == nil && node.Kind == yaml.SequenceNode && index < len(node.Content) {
		return node.Content[index], node.Content[index]
	}
	for i := 0; node.Kind == yaml.MappingNode && i < len(node.Content); i += 2 {
		if node.Content[i].Value == step {
			return node.Content[i], node.Content[i+1]
		}
	}
	return nil, nil
}
