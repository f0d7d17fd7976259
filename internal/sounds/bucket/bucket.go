// Package bucket keeps finished sound files in S3.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"stayline/internal/base/config"
	"stayline/internal/sounds"
)

const (
	patience = 2 * time.Minute
	tries    = 2 // Callers try again themselves.
)

// Bucket is one folder of a bucket.
type Bucket struct {
	client       *minio.Client
	name, folder string
}

// Open contacts nobody. It returns nil if no bucket is configured.
func Open(settings config.S3) (*Bucket, error) {
	if settings.URL == "" {
		return nil, nil
	}
	secret, err := config.ReadSecret(settings.SecretKeyFile)
	if err != nil {
		return nil, err
	}
	target, err := url.Parse(settings.URL)
	if err != nil {
		return nil, err
	}
	name, folder, _ := strings.Cut(strings.Trim(target.Path, "/"), "/")
	client, err := minio.New(target.Host, &minio.Options{
		Creds: credentials.NewStaticV4(settings.AccessKey, secret, ""), Secure: target.Scheme == "https", Region: settings.Region, MaxRetries: tries,
	})
	return &Bucket{client, name, folder}, err
}

// In returns a folder inside this one.
func (b Bucket) In(folder string) Bucket {
	b.folder = path.Join(b.folder, folder)
	return b
}

func (b Bucket) key(file sounds.File) string { return path.Join(b.folder, file.Name()) }

// Put has the server check what it receives.
func (b Bucket) Put(ctx context.Context, file sounds.File, audio []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.name, b.key(file), bytes.NewReader(audio), int64(len(audio)),
		minio.PutObjectOptions{ContentType: "audio/basic", SendContentMd5: true, DisableMultipart: true})
	return err
}

// Get returns sounds.ErrMissing if the bucket has no sound copy.
func (b Bucket) Get(ctx context.Context, file sounds.File) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, b.key(file), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	audio, err := io.ReadAll(io.LimitReader(object, sounds.MaxSamples))
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey || err == nil && !file.Is(audio) {
		return nil, sounds.ErrMissing
	}
	return audio, err
}

// Remove deletes a file, if it is there.
func (b Bucket) Remove(ctx context.Context, file sounds.File) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, b.key(file), minio.RemoveObjectOptions{})
}

// List returns the names of the sound files in the folder.
func (b Bucket) List(ctx context.Context) (map[string]bool, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(patience, func() { cancel(errors.New("S3 does not answer")) })
	defer stalled.Stop()
	names := map[string]bool{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.folder + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if file, ok := sounds.ParseName(path.Base(object.Key)); ok {
			names[file.Name()] = true
		}
		stalled.Reset(patience)
	}
	return names, context.Cause(ctx)
}
