// Package limit has the type of a limit that users write, and for which 0 is no usable value.
package limit

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
)

// Positive is 0 if it was left out, and then stands for a default or for no limit. So a 0 that is written is refused:
// it would allow more than 1 does.
type Positive int

// Wanted says what to write instead.
const Wanted = "a whole number above 0; leave it out for the default"

// UnmarshalJSON implements json.Unmarshaler. The decoder adds the field's name to its error.
func (p *Positive) UnmarshalJSON(text []byte) error {
	if err := json.Unmarshal(text, (*int)(p)); err != nil || *p != 0 || string(text) == "null" {
		return err
	}
	return &json.UnmarshalTypeError{Value: "0", Type: reflect.TypeFor[Positive]()}
}

// Explain rewords a JSON decoder's error if it is about a limit.
func Explain(err error) error {
	if wrong, is := errors.AsType[*json.UnmarshalTypeError](err); is && wrong.Type == reflect.TypeFor[Positive]() {
		return fmt.Errorf("%s must be %s", wrong.Field, Wanted)
	}
	return err
}

// UnmarshalYAML is not called for an empty value.
func (p *Positive) UnmarshalYAML(decode func(any) error) error {
	if err := decode((*int)(p)); err != nil || *p != 0 {
		return err
	}
	return errors.New("a limit must be " + Wanted)
}
