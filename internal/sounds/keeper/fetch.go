package keeper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stayline/internal/sounds"
)

// probeBucketEvery is how often the leader tries S3, so that an outage shows though nobody needs a file.
const probeBucketEvery = 30 * time.Second

var errNoBucket = errors.New("files have been moved to S3, but this member has no sounds.s3 in its configuration")

// getMoved fetches a file from S3. It returns none if that has no sound copy.
func (k *Keeper) getMoved(ctx context.Context, folder *opened, file sounds.File) ([]byte, error) {
	if k.Bucket == nil {
		k.Troubles.Raise(bucketFails, errNoBucket.Error())
		return nil, errNoBucket
	}
	audio, err := k.Bucket.In(folder.founding).Get(ctx, file)
	if errors.Is(err, sounds.ErrMissing) {
		return nil, nil
	}
	return audio, k.noteBucket(ctx, err)
}

func (k *Keeper) probeBucket(ctx context.Context) error {
	folder := k.open.Load()
	if k.Bucket == nil || folder == nil || !k.Leads() {
		return nil
	}
	return k.noteBucket(ctx, k.Bucket.In(folder.founding).Probe(ctx))
}

// noteBucket raises a trouble if work with S3 has failed, and returns its outcome.
func (k *Keeper) noteBucket(ctx context.Context, outcome error) error {
	if outcome != nil && ctx.Err() == nil {
		k.Troubles.Raise(bucketFails, fmt.Sprintf("sound files stay on the members, and those in S3 may not play: %v", outcome))
	}
	return outcome
}
