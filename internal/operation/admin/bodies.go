package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// maxValues bounds a body that a tenant's token may send. A value of three bytes takes a hundred to decode.
const maxValues = 100_000

// checkValues counts without decoding. Each value but the first follows one of three marks.
func checkValues(data []byte, into any) error {
	switch into.(type) {
	case *directory.Change, *directory.Tenant, *[]records.Record, *[]api.Note: // Only operators send these.
		return nil
	}
	if bytes.Count(data, []byte(","))+bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) > maxValues {
		return fmt.Errorf("the body has more than %d values", maxValues)
	}
	return nil
}

// decodeBody also notes the settings that a body gives a tenant as their defaults.
func decodeBody(data []byte, into any) error {
	if err := checkValues(data, into); err != nil {
		return err
	}
	if err := decodeStrictly(data, into); err != nil {
		return err
	}
	switch body := into.(type) {
	case *directory.Change:
		return body.File.NoteGiven(func(given *directory.GivenFile) error {
			return json.Unmarshal(data, &struct{ File *directory.GivenFile }{given})
		})
	case *api.Grant:
		var given struct{ Tenant, Scopes json.RawMessage }
		err := json.Unmarshal(data, &given)
		if given.Tenant != nil && body.Tenant == "" || given.Scopes != nil && body.Scopes == nil {
			return errors.New("an empty tenant or a null list of scopes would give a token for everything; give a value, or leave the field out")
		}
		return err
	case *directory.Tenant:
		var given directory.GivenFields
		err := json.Unmarshal(data, &given)
		body.Note(given)
		return err
	}
	return nil
}
