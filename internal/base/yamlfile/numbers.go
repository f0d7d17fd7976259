package yamlfile

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"

	"go.yaml.in/yaml/v3"
)

var (
	// The library reads 010 as 8, and cuts 1.5 to 1 where a whole number is wanted.
	leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
	// mayMisread spares a file without such a value its second parse.
	mayMisread = linePattern{regexp.MustCompile(`(?m)(?:^|[\s:\[,])[-+]?(?:0[0-9_]+|[0-9_]*\.[0-9_]+)\s*(?:$|[,\]}#])`), hasPointOrLeadingZero}
)

func hasPointOrLeadingZero(line []byte) bool {
	for i, c := range line {
		if c == '.' || c == '0' && (i == 0 || line[i-1] < '0' || line[i-1] == ':' || line[i-1] == '[') {
			return true
		}
	}
	return false
}

// misread finds a number that the library takes for another one than its writer meant.
func misread(node *yaml.Node, want reflect.Type, name string) *Error {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	zero := reflect.Zero(want)
	whole := zero.CanInt() || zero.CanUint()
	value, _ := strconv.ParseFloat(node.Value, 64) // What is no number has no fraction.
	switch {
	case !whole && !zero.CanFloat():
	case leadingZero.MatchString(node.Value):
		return &Error{Line: node.Line, Message: fmt.Sprintf("%s starts with a zero, which YAML reads as octal; remove the zero", name)}
	case whole && node.Tag == "!!float" && value != float64(int64(value)):
		return &Error{Line: node.Line, Message: fmt.Sprintf("%s must be %s", name, describe(want))}
	}
	return nil
}
