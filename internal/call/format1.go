package call

import (
	"stayline/internal/base/codec"
	"stayline/internal/call/leg"
)

// readFormat1 completes a call that was stored in format 1, in which only its legs were laid out differently.
func (c *call) readFormat1(data []byte) error {
	old, err := codec.Decode[struct {
		Legs []leg.Format1 `cbor:"5,keyasint"`
	}](data)
	if err != nil {
		return err
	}
	for i := range old.Legs {
		old.Legs[i].Fill(c.Legs[i])
	}
	return nil
}
