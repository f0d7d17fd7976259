package directory

import (
	"fmt"
	"slices"
	"strings"
)

// Remarks gathers what an import has to say, in one line for all the phones of which it says the same.
type Remarks []remark

type remark struct {
	text  string
	first []string
	count int
}

const maxRemarked = 100

// Add says something of a phone.
func (r *Remarks) Add(text, phone string) {
	i := slices.IndexFunc(*r, func(known remark) bool { return known.text == text })
	if i < 0 {
		i, *r = len(*r), append(*r, remark{text: text})
	}
	known := &(*r)[i]
	if known.count++; known.count <= maxRemarked {
		known.first = append(known.first, phone)
	}
}

// Lines returns each remark with its first phones.
func (r Remarks) Lines() (lines []string) {
	for _, known := range r {
		line := known.text + ": " + strings.Join(known.first, ", ")
		if more := known.count - len(known.first); more > 0 {
			line += fmt.Sprintf(" and %d more", more)
		}
		lines = append(lines, line)
	}
	return lines
}
