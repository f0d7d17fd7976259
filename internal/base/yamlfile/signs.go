package yamlfile

import (
	"bytes"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// YAML takes these for neither a quote nor a space.
const (
	curly, oddSpace = `[“”„‘’«»]`, `[\x{a0}\x{200b}\x{202f}]`
	typeset         = curly + `|` + oddSpace
)

var (
	// mayHide spares a file without such a value its second parse.
	mayHide = linePattern{regexp.MustCompile(`(?m):[ \t]+(?:[!&]|#\S)|voicemail:[ \t\r]*(?:[#,}]|$)|` + typeset), hasSignOrMailbox}
	// typesetEdge may belong to a secret, but is more likely to have been pasted with it.
	typesetEdge = regexp.MustCompile(`^` + curly + `.*` + curly + `$|^` + oddSpace + `|` + oddSpace + `$`)
	// Any other value behind a # was most likely turned off on purpose.
	secretName     = regexp.MustCompile(`(?:password|secret|^pin)$`)
	commentedValue = regexp.MustCompile(`^#\S`)
	// restOfAnchor is what the library leaves of one word that starts with &.
	restOfAnchor = regexp.MustCompile(`^(?:$|[?:])`)
	// poundKey is a menu's key that YAML reads as a comment.
	poundKey = linePattern{regexp.MustCompile(`(?m)^[ \t]+#:[ \t]+\S+[ \t\r]*$`), func(line []byte) bool { return bytes.ContainsRune(line, '#') }}
)

func hasSignOrMailbox(line []byte) bool {
	isSign := func(c byte) bool { return c == '!' || c == '&' || c == '#' || c >= utf8.RuneSelf }
	return slices.ContainsFunc(line, isSign) || bytes.Contains(line, []byte("voicemail:"))
}

// quoteTypeset keeps hidden from refusing what Marshal writes, and reports whether that took any quotes.
func quoteTypeset(node *yaml.Node) (quoted bool) {
	if quoted = node.Kind == yaml.ScalarNode && node.Style == 0 && typesetEdge.MatchString(node.Value); quoted {
		node.Style = yaml.DoubleQuotedStyle
	}
	for _, child := range node.Content {
		quoted = quoteTypeset(child) || quoted
	}
	return quoted
}

// hidden finds text that the library takes for a tag, an anchor or a comment. An omitted password stays as it is,
// so nothing else would show that the new one was dropped.
func hidden(key, value *yaml.Node, want reflect.Type) *Error {
	if key.Value == "voicemail" && value.Tag == "!!null" && value.Value == "" { // It looks like a mailbox, and reads as none.
		return &Error{Line: key.Line, Message: "voicemail is empty; write `voicemail: {}` for a mailbox, or remove the line for none"}
	}
	if want.Kind() != reflect.String || value.Kind != yaml.ScalarNode {
		return nil
	}
	bare := value.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0
	if value.Style == 0 && secretName.MatchString(key.Value) && typesetEdge.MatchString(value.Value) {
		return &Error{Line: key.Line, Message: key.Value + " starts or ends with a curly quote or an unusual space; remove that, or put the value in straight quotes"}
	}
	empty := bare && value.Value == ""
	anchor := bare && value.Anchor != "" && restOfAnchor.MatchString(value.Value)
	tag := value.Style&yaml.TaggedStyle != 0 && (empty || !strings.HasPrefix(value.Tag, "!!"))
	comment := secretName.MatchString(key.Value) && commentedValue.MatchString(key.LineComment+value.LineComment)
	if tag || anchor || empty && comment {
		return &Error{Line: key.Line, Message: key.Value + " starts with !, & or #, which YAML does not read as text; put it in quotes"}
	}
	return nil
}
