package judge

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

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
func LoadLogs(paths []string) ([]trace.Event, error) {
	logs := make([][]trace.Event, len(paths))
	var group errgroup.Group
	for i, path := range paths {
		group.Go(func() (err error) {
			if logs[i], err = loadLog(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	files := map[int]string{}
	for i, log := range logs {
		if len(log) == 0 {
			continue
		}
		if other, repeated := files[log[0].Share]; repeated {
			return nil, fmt.Errorf("%s and %s are both the log of share %d", other, paths[i], log[0].Share)
		}
		files[log[0].Share] = paths[i]
	}
	return slices.Concat(logs...), nil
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
