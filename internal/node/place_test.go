package node

import (
	"context"
	"net/netip"
	"reflect"
	"testing"
	"testing/synctest"
)

func TestASubnetThatComesLateIsPublishedAndOneThatBlinksIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		subnets := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
		readings, told := [][]netip.Prefix{nil, subnets, nil, subnets}, [][]netip.Prefix(nil)
		followSegments(ctx, nil, func() (next []netip.Prefix) {
			if next, readings = readings[0], readings[1:]; len(readings) == 0 {
				cancel()
			}
			return next
		}, func(found []netip.Prefix) { told = append(told, found) })
		if !reflect.DeepEqual(told, [][]netip.Prefix{subnets}) {
			t.Errorf("it told of %v", told)
		}
	})
}
