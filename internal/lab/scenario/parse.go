package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

// Error is a mistake in a scenario file.
type Error struct {
	File  string
	Line  int
	Cause string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause) }

// defaults returns the values of the fields that a file may leave out.
func defaults() *Scenario {
	return &Scenario{
		StoreMembers:          3,
		StorePlacement:        Shared,
		Addresses:             Floating,
		Lease:                 160,
		Network:               Network{Sites: 1, EndpointRTT: Range[Millis]{0, 0}},
		Tenants:               1,
		RegisterInterval:      RegisterInterval{NATUDP: 60, Other: 600},
		NATTimeout:            90,
		TrunkRegisterInterval: 60,
		TrunkSecondRegister:   Replace,
		AnswerRatio:           1,
		Ring:                  Range[Seconds]{2, 15},
		CallLength:            CallLength{Distribution: "lognormal", Median: 110, Sigma: 1.1, Max: 7200},
		Patience:              Range[Seconds]{6, 15},
	}
}

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse reads and checks a scenario. A mistake in it is an *Error that names the file.
func Parse(file string, text []byte) (*Scenario, error) {
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	tree, err := parser.ParseBytes(text, 0)
	if err != nil {
		return nil, located(file, err)
	}
	if len(tree.Docs) != 1 || tree.Docs[0].Body == nil {
		return nil, &Error{file, 1, "a scenario file holds exactly one YAML document"}
	}
	s := defaults()
	if err := yaml.NodeToValue(tree.Docs[0].Body, s, yaml.Strict()); err != nil {
		return nil, located(file, err)
	}
	if s.Transports == (Transports{}) {
		s.Transports.UDP = 1
	}
	if field, cause := s.check(); cause != "" {
		return nil, &Error{file, lineOf(tree, field), field + " " + cause}
	}
	return s, nil
}

// Marshal returns text that Parse reads back as the same scenario.
func (s *Scenario) Marshal() ([]byte, error) { return yaml.Marshal(s) }

func located(file string, err error) error {
	if mistake, ok := errors.AsType[yaml.Error](err); ok && mistake.GetToken() != nil {
		return &Error{file, mistake.GetToken().Position.Line, mistake.GetMessage()}
	}
	return &Error{file, 1, err.Error()}
}

// lineOf returns the line of a field such as "faults[2].kind" or, if it was left out, of what should hold it.
func lineOf(tree *ast.File, field string) int {
	for {
		if path, err := yaml.PathString("$." + field); err == nil {
			if node, err := path.FilterFile(tree); err == nil && node != nil {
				return node.GetToken().Position.Line
			}
		}
		cut := strings.LastIndexByte(field, '.')
		if cut < 0 {
			return 1
		}
		field = field[:cut]
	}
}
