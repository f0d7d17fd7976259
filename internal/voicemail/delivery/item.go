package delivery

import (
	"errors"
	"fmt"

	"stayline/internal/base/panics"
)

// guard does the work for one stored item. Every member takes up the same item, so a panic must end only that work.
func (c Config) guard(work func() error) (err error) {
	if panics.Contain(panics.Message, c.Log, func() { err = work() }) {
		return errors.New("a bug in the program stops it; the log says where")
	}
	return err
}

func unreadable(key string) error { return fmt.Errorf("the note %q cannot be read", key) }
