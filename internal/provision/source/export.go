package source

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"stayline/internal/base/yamlfile"
	"stayline/internal/provision/directory"
)

// itemsAtOnce bounds what the YAML library is given, since it takes some 4 KB of memory for each phone.
const itemsAtOnce = 200

// WriteYAML writes what YAML reads.
func WriteYAML(out io.Writer, file directory.File) error {
	w := &yamlWriter{out: bufio.NewWriter(out)}
	fmt.Fprintln(w.out, "tenants:")
	for _, tenant := range file.Tenants {
		phones, numbers := tenant.Phones, tenant.Numbers
		tenant.Phones, tenant.Numbers = nil, nil
		tenant = tenant.WithSounds(func(_, name string) string {
			if namesNoFile(name, file) {
				return name
			}
			return namedSound + name
		})
		w.write("  ", []directory.Tenant{tenant})
		writeList(w, "phones", phones)
		writeList(w, "numbers", numbers)
	}
	if file.Tenants = nil; len(file.Trunks)+len(file.Audio)+len(file.FormerTenants)+len(file.FormerMailboxes) > 0 { // Routes need trunks.
		w.write("", file)
	}
	return errors.Join(w.err, w.out.Flush())
}

type yamlWriter struct {
	out *bufio.Writer
	err error
}

func (w *yamlWriter) write(indent string, value any) {
	text, err := yamlfile.Marshal(value)
	w.err = errors.Join(w.err, err)
	for line := range bytes.Lines(text) {
		fmt.Fprintf(w.out, "%s%s", indent, line)
	}
}

func writeList[T any](w *yamlWriter, name string, items []T) {
	if len(items) > 0 {
		fmt.Fprintf(w.out, "    %s:\n", name)
	}
	for part := range slices.Chunk(items, itemsAtOnce) {
		w.write("      ", part)
	}
}
