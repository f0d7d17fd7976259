package ua

import "strings"

// Users returns the user parts of the dialog's own address and of the other side's.
func (l *Leg) Users() (own, other string) { return userIn(l.local), userIn(l.remote) }

func userIn(address string) string {
	_, rest, _ := strings.Cut(address[strings.LastIndexByte(address, '<')+1:], ":")
	user, _, _ := strings.Cut(rest, "@")
	return user
}
