// Command list prints each prompt's name and text, for scripts/make-prompts.
package main

import (
	"fmt"

	"stayline/internal/media/spoken"
)

func main() {
	for _, name := range spoken.Names() {
		text, _ := spoken.Text(name)
		fmt.Println(name, text)
	}
}
