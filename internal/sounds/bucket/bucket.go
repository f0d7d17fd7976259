// Package bucket keeps finished sound files in S3.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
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
	// A request ends once it has made no progress for patience, or for readPatience if somebody may be waiting for it.
	patience, readPatience = 2 * time.Minute, 10 * time.Second
	tries                  = 2 // Callers try again themselves.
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
	keys, err := credentialsOf(settings)
	if err != nil {
		return nil, err
	}
	target, err := url.Parse(settings.URL)
	if err != nil {
		return nil, err
	}
	name, folder, _ := strings.Cut(strings.Trim(target.Path, "/"), "/")
	transport, err := minio.DefaultTransport(target.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(target.Host, &minio.Options{
		Creds: keys, Transport: noPages{transport}, Secure: target.Scheme == "https", Region: settings.Region, MaxRetries: tries,
	})
	return &Bucket{client, name, folder}, err
}

// credentialsOf prefers the configured keys.
func credentialsOf(settings config.S3) (*credentials.Credentials, error) {
	if settings.AccessKey == "" {
		return credentials.New(&machine{Chain: credentials.Chain{Providers: []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}}}), nil
	}
	secret, err := config.ReadSecret(settings.SecretKeyFile)
	return credentials.NewStaticV4(settings.AccessKey, secret, ""), err
}

// In returns a folder inside this one.
func (b Bucket) In(folder string) Bucket {
	b.folder = path.Join(b.folder, folder)
	return b
}

func (b Bucket) key(file sounds.File) string { return path.Join(b.folder, file.Name()) }

// Put has the server check what it receives. The members then delete their copies, so it needs proof: the checksum as the
// ETag, or else, as an encrypted bucket gives another, the object in a listing.
func (b Bucket) Put(ctx context.Context, file sounds.File, audio []byte) error {
	ctx, w := watch(ctx, patience)
	stored, err := b.client.PutObject(ctx, b.name, b.key(file), bytes.NewReader(audio), int64(len(audio)),
		minio.PutObjectOptions{ContentType: "audio/basic", SendContentMd5: true, DisableMultipart: true, Progress: w})
	if err != nil || stored.ETag == fmt.Sprintf("%x", md5.Sum(audio)) {
		return w.end(err)
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(file)}) {
		if object.Err != nil || object.Key == b.key(file) {
			return w.end(object.Err)
		}
	}
	return w.end(fmt.Errorf("S3 has accepted %s, but does not list it", file.Name()))
}

// Get returns sounds.ErrMissing if the bucket has no sound copy.
func (b Bucket) Get(ctx context.Context, file sounds.File) ([]byte, error) {
	audio, err := b.download(ctx, file)
	switch {
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey, err == nil && !file.Is(audio):
		return nil, cmp.Or(b.Probe(ctx), sounds.ErrMissing) // A gateway in front of a dead server may answer so to everything.
	case err != nil:
		return nil, err
	}
	return audio, nil
}

func (b Bucket) download(ctx context.Context, file sounds.File) ([]byte, error) {
	ctx, w := watch(ctx, readPatience)
	object, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(file), minio.GetObjectOptions{})
	if err != nil {
		return nil, w.end(err)
	}
	defer object.Close()
	audio, err := io.ReadAll(io.TeeReader(io.LimitReader(object, sounds.MaxSamples), w))
	return audio, w.end(err)
}

// Probe returns nil if the server begins to list the folder.
func (b Bucket) Probe(ctx context.Context) error {
	ctx, w := watch(ctx, readPatience)
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.folder + "/", MaxKeys: 1}) {
		return w.end(object.Err)
	}
	return w.end(ctx.Err())
}

// Remove deletes a file, if it is there.
func (b Bucket) Remove(ctx context.Context, file sounds.File) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, b.key(file), minio.RemoveObjectOptions{})
}

// List returns the names of the sound files in the folder.
func (b Bucket) List(ctx context.Context) (map[string]bool, error) {
	ctx, w := watch(ctx, patience)
	names := map[string]bool{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.folder + "/"}) {
		if object.Err != nil {
			return nil, w.end(object.Err)
		}
		if file, ok := sounds.ParseName(path.Base(object.Key)); ok {
			names[file.Name()] = true
		}
		w.progress()
	}
	return names, w.end(ctx.Err())
}
