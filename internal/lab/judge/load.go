package judge

import (
	"encoding/json"
	"fmt"
	"os"

	"stayline/internal/lab/trace"
)

// LoadObserved reads an Observed that was written as JSON.
func LoadObserved(path string) (*Observed, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	observed := &Observed{}
	if err := json.Unmarshal(text, observed); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if observed.Start == 0 {
		return nil, fmt.Errorf("%s is not what `stayline lab observe` prints", path)
	}
	return observed, nil
}

// LoadLogs reads the shares' logs, one file each.
func LoadLogs(paths []string) (events []trace.Event, err error) {
	files := map[int]string{}
	for _, path := range paths {
		log, err := loadLog(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(log) == 0 {
			continue
		}
		if other, repeated := files[log[0].Share]; repeated {
			return nil, fmt.Errorf("%s and %s are both the log of share %d", other, path, log[0].Share)
		}
		files[log[0].Share], events = path, append(events, log...)
	}
	return events, nil
}

func loadLog(path string) (events []trace.Event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for event, err := range trace.Read(file) {
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}
