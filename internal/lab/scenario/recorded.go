package scenario

import "stayline/internal/provision/directory"

// Recorded reports whether a phone's calls are always recorded. Those phones are spread evenly.
func (s *Scenario) Recorded(phone int) bool {
	return phone >= 0 && int(float64(phone+1)*s.RecordedShare) > int(float64(phone)*s.RecordedShare)
}

func (p *Population) provisionRecorded(file *directory.File) {
	for t, tenant := range p.Tenants {
		for i, phone := range tenant.Phones {
			if p.scenario.Recorded(phone) {
				file.Tenants[t].Phones[i].Record, file.Tenants[t].RecordingMB = directory.RecordAlways, unlimited
			}
		}
	}
}
