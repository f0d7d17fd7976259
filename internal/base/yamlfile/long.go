package yamlfile

import (
	"bytes"
	"runtime"
	"slices"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
)

// pieceBytes take about 20 ms to parse.
const pieceBytes = 256 << 10

// LoadLong is Load for a file that is mostly one top-level list, whose items it parses on all cores.
// If any piece is refused, the file is read whole, so that a mistake has the same line and message as with Load.
func LoadLong[F, T any](path, key string, list func(*F) *[]T) (file F, source *Source, err error) {
	if source, err = read(path); err != nil {
		return file, nil, err
	}
	if file, ok := decodeInPieces(source.text, key, list, pieceBytes); ok {
		return file, source, nil
	}
	if err := source.decode(&file); err != nil {
		return file, nil, err
	}
	return file, source, nil
}

// decodeInPieces need not know YAML to be right. A cut inside quotes or brackets leaves them open in the piece before it,
// and an alias finds no anchor in another piece, so the library refuses both.
func decodeInPieces[F, T any](text []byte, key string, list func(*F) *[]T, size int) (file F, ok bool) {
	head, pieces, tail := cutList(text, key, size)
	// A directive holds for all pieces, and an alias in the tail must not find the head's anchor in place of an item's.
	rebinds := bytes.ContainsRune(tail, '*') && bytes.ContainsRune(head, '&')
	if len(pieces) < 2 || rebinds || hasDirective(head) || hasRareBreaks(text) || yaml.Unmarshal(head, new(yaml.Node)) != nil {
		return file, false
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error { return (&Source{text: slices.Concat(head, []byte(key+": []\n"), tail)}).decode(&file) })
	items := make([][]T, len(pieces))
	for i, piece := range pieces {
		group.Go(func() error { return (&Source{text: piece}).decode(&items[i]) })
	}
	if group.Wait() != nil || *list(&file) == nil {
		return file, false
	}
	*list(&file) = append(*list(&file), slices.Concat(items...)...)
	return file, true
}

// cutList returns what comes before the key's line, runs of its items of about a size, and what follows them.
func cutList(text []byte, key string, size int) (head []byte, pieces [][]byte, tail []byte) {
	begin, at, indent := -1, 0, -1
	for line := range bytes.Lines(text) {
		content := bytes.TrimLeft(line, " ")
		depth := len(line) - len(content)
		content = bytes.TrimRight(content, " \r\n")
		isItem := bytes.HasPrefix(content, []byte("- ")) || string(content) == "-"
		switch {
		case begin < 0:
			if depth == 0 && string(content) == key+":" {
				head, begin = text[:at], at+len(line)
			}
		case len(content) == 0 || content[0] == '#':
		case indent < 0 && !isItem:
			return nil, nil, nil
		case indent < 0:
			indent = depth
		case isItem && depth == indent:
			if at-begin >= size {
				pieces, begin = append(pieces, text[begin:at]), at
			}
		case depth == 0:
			return head, append(pieces, text[begin:at]), text[at:]
		}
		at += len(line)
	}
	if indent < 0 {
		return nil, nil, nil
	}
	return head, append(pieces, text[begin:]), nil
}

func hasDirective(text []byte) bool {
	return bytes.HasPrefix(text, []byte("%")) || bytes.Contains(text, []byte("\n%"))
}

// hasRareBreaks reports whether the library sees lines that cutList does not.
func hasRareBreaks(text []byte) bool {
	return bytes.Count(text, []byte("\r")) != bytes.Count(text, []byte("\r\n")) ||
		bytes.Contains(text, []byte("\u0085")) || bytes.Contains(text, []byte("\u2028")) || bytes.Contains(text, []byte("\u2029"))
}
