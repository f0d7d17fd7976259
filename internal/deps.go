//go:build deps

package internal

import (
	_ "github.com/emiago/sipgo/sip"
	_ "github.com/goccy/go-yaml"
	_ "github.com/google/nftables"
	_ "github.com/icholy/digest"
	_ "github.com/jackc/pgx/v5"
	_ "github.com/mdlayher/arp"
	_ "github.com/pion/rtp"
	_ "github.com/pion/sdp/v3"
	_ "github.com/pion/srtp/v3"
	_ "github.com/prometheus/client_golang/prometheus"
	_ "github.com/spf13/cobra"
	_ "github.com/vishvananda/netlink"
	_ "go.etcd.io/etcd/client/v3"
	_ "go.etcd.io/etcd/server/v3/embed"
	_ "golang.org/x/net/ipv4"
	_ "golang.org/x/sync/errgroup"
	_ "golang.org/x/time/rate"
	_ "modernc.org/sqlite"
	_ "pgregory.net/rapid"
)
