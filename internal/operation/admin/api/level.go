package api

import (
	"net/http"
	"strconv"
	"strings"

	"stayline/internal/base/level"
)

// levelHeader has the highest level that a Client knows.
const levelHeader = "Stayline-Level"

// LevelOf returns the highest level that a request's sender may know. Up to level 2 a Client did not say, and is told from
// other programs by the name that it asks for in TLS.
func LevelOf(request *http.Request) level.Level {
	if said, err := strconv.ParseUint(request.Header.Get(levelHeader), 10, 7); err == nil {
		return level.Level(said)
	}
	if request.TLS != nil && strings.HasSuffix(request.TLS.ServerName, serverName(nil)) && strings.HasPrefix(request.UserAgent(), "Go-http-client/") {
		return level.Two
	}
	return level.Highest
}

func (c *Client) introduce(request *http.Request) {
	request.Header.Set("Authorization", "Bearer "+string(c.token))
	request.Header.Set(levelHeader, strconv.Itoa(int(level.Highest)))
}
