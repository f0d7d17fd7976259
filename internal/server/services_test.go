package server

import (
	"testing"

	"stayline/internal/call"
	"stayline/internal/call/script"
	"stayline/internal/provision/directory"
)

type countingOffice struct {
	Office
	requests map[string]int
}

func (o countingOffice) Set(request string, _ directory.Setting, _ func(error)) {
	o.requests[request]++
}

func TestAnHeirsCopyOfACodeIsTheSameRequest(t *testing.T) {
	office, set := countingOffice{requests: map[string]int{}}, script.Question{Set: &directory.Setting{Night: new(true)}}
	for _, ask := range []call.Ask{{Call: "a", Serial: 1}, {Call: "a", Serial: 1}, {Call: "a", Serial: 2}, {Call: "b", Serial: 1}} {
		ask.Question = set
		services{office: office}.serve(ask, nil)
	}
	if len(office.requests) != 3 || office.requests[""] != 0 {
		t.Error(office.requests)
	}
}
