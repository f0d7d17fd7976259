package scenario

import (
	"stayline/internal/lab/router"
	"strings"

	"stayline/internal/base/config"
	"stayline/internal/base/yamlfile"
)

// defaults returns the values of the fields that a file may leave out.
func defaults() *Scenario {
	return &Scenario{
		StoreMembers:          3,
		StorePlacement:        Shared,
		Addresses:             Floating,
		Lease:                 30,
		MaxCalls:              config.DefaultMaxCalls,
		Network:               Network{Sites: 1, EndpointRTT: Range[Millis]{0, 0}, Router: router.BIRD},
		Tenants:               1,
		RegisterInterval:      RegisterInterval{NATUDP: 60, Other: 600},
		NATTimeout:            90,
		TrunkRegisterInterval: 60,
		TrunkSecondRegister:   Replace,
		AnswerRatio:           1,
		Ring:                  Range[Seconds]{2, 15},
		CallLength:            CallLength{Distribution: "lognormal", Median: 110, Sigma: 1.1, Max: 7200},
		Patience:              Range[Seconds]{6, 15},
	}
}

// Load reads and checks a scenario file. An error names the file, the line and the cause.
func Load(path string) (*Scenario, error) {
	s := defaults()
	source, err := yamlfile.Load(path, s)
	if err != nil {
		return nil, err
	}
	if s.Transports == (Transports{}) {
		s.Transports.UDP = 1
	}
	if field, cause := s.check(); cause != "" {
		return nil, source.At(strings.NewReplacer("[", ".", "]", "").Replace(field), field+" "+cause)
	}
	return s, nil
}
