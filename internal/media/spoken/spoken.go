// Package spoken has the prompts that are in the program, and says numbers and times with them. It is pure.
package spoken

import (
	"maps"
	"slices"
	"strings"
	"time"

	"stayline/internal/media"
)

var texts = map[string]string{}

func phrase(name, text string) media.Sounds {
	texts[name] = text
	return media.Spoken(name)
}

func word(text string) media.Sounds { return phrase(strings.ToLower(text), text) }

func words(text string) (all []media.Sounds) {
	for one := range strings.FieldsSeq(text) {
		all = append(all, word(one))
	}
	return all
}

// Names lists the prompts in order.
func Names() []string { return slices.Sorted(maps.Keys(texts)) }

// Text returns what a prompt says, and whether there is one of that name.
func Text(name string) (string, bool) {
	text, known := texts[name]
	return text, known
}

// Number says a count. A negative one is zero.
func Number(n int) media.Sounds {
	group := func(size int, name media.Sounds) media.Sounds {
		if n%size == 0 {
			return Number(n/size) + name
		}
		return Number(n/size) + name + Number(n%size)
	}
	switch {
	case n >= 1e6:
		return group(1e6, million)
	case n >= 1000:
		return group(1000, thousand)
	case n >= 100:
		return group(100, hundred)
	case n >= 20 && n%10 == 0:
		return tens[n/10-2]
	case n >= 20:
		return tens[n/10-2] + units[n%10]
	}
	return units[max(n, 0)]
}

// Digits says a telephone number one key at a time. It leaves out other characters, and all after the 32nd key.
func Digits(number string) (all media.Sounds) {
	const most = 32
	var keys []media.Sounds
	for _, key := range number {
		switch {
		case key >= '0' && key <= '9':
			keys = append(keys, units[key-'0'])
		case key == '*':
			keys = append(keys, star)
		case key == '#':
			keys = append(keys, pound)
		case key == '+':
			keys = append(keys, plus)
		}
	}
	for _, key := range keys[:min(len(keys), most)] {
		all += key
	}
	return all
}

// Time says a past time as briefly as its age allows, such as "yesterday at nine oh five PM". It uses the zone of now.
func Time(t, now time.Time) media.Sounds {
	t = t.In(now.Location())
	said := day(t, now) + at + Number((t.Hour()+11)%12+1)
	if minute := t.Minute(); minute >= 10 {
		said += Number(minute)
	} else if minute > 0 {
		said += oh + Number(minute)
	}
	if t.Hour() < 12 {
		return said + am
	}
	return said + pm
}

func day(t, now time.Time) media.Sounds {
	date := func(t time.Time) time.Time { return time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC) }
	switch days := date(now).Sub(date(t)) / (24 * time.Hour); {
	case days == 0:
		return today
	case days == 1:
		return yesterday
	case days > 1 && days < 7:
		return weekdays[t.Weekday()]
	case t.Year() == now.Year():
		return months[t.Month()-1] + Number(t.Day())
	}
	return months[t.Month()-1] + Number(t.Day()) + Pause + Number(t.Year())
}
