package admin

import (
	"context"

	"stayline/internal/operation/admin/api"
)

func (s *provisioningAPI) provisioningWarnings(context.Context, *none) (api.Page[string], error) {
	return api.Page[string]{Items: append([]string{}, s.Provisioning.Current().EmergencyWarnings()...)}, nil
}
