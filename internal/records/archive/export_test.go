package archive

import (
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
)

// AskList lets a test choose the member that answers.
const AskList = askList

// ProgressAt is a sink's entry as earlier releases wrote it.
func ProgressAt(serial ident.Serial) []byte {
	return codec.Encode(progress{Delivered: place{Serial: serial}})
}
