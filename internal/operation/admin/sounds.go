package admin

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"

	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
)

// uploadPrefix begins a WAV file that is given in place of a sound's name (RFC 2397).
const uploadPrefix = "data:audio/wav;base64,"

// takeUploads moves each such file into the audio, and names it.
func takeUploads(file *directory.File) error {
	var problems directory.Problems
	for i, tenant := range file.Tenants {
		file.Tenants[i] = tenant.WithSounds(func(field, name string) string {
			encoded, uploaded := strings.CutPrefix(name, uploadPrefix)
			if !uploaded {
				return name
			}
			content, err := base64.StdEncoding.DecodeString(encoded)
			if err == nil {
				name, err = file.AddSound(content)
			}
			if err != nil {
				problems = append(problems, directory.Problem{Path: fmt.Sprintf("file.tenants.%d.%s", i, field), Message: fmt.Sprint("the sound cannot be used: ", err)})
			}
			return name
		})
	}
	if problems != nil {
		return problems
	}
	return nil
}

func (s *provisioningAPI) getSound(ctx context.Context, in *InTenant) (*wavOutput, error) {
	snapshot, err := s.ofTenant(ctx, in.Tenant)
	if err != nil {
		return nil, err
	}
	audio := snapshot.SoundOf(in.Tenant, in.Name)
	if audio == nil {
		return nil, refuse(http.StatusNotFound, "%s has no sound %.80q", in.Tenant, in.Name)
	}
	return &wavOutput{"audio/wav", "attachment", append(sounds.WAVHeader(1, int64(len(audio)/2), 0), audio...)}, nil
}

// ofTenant returns the provisioning, if it has the tenant and the token may see that.
func (s *provisioningAPI) ofTenant(ctx context.Context, tenant string) (*directory.Snapshot, error) {
	snapshot, err := s.latest(ctx)
	if err == nil {
		_, err = find(ctx, snapshot, directory.Ref{Kind: directory.KindTenant, Name: tenant})
	}
	return snapshot, err
}
