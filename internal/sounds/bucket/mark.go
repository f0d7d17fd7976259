package bucket

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"strconv"

	"github.com/minio/minio-go/v7"
)

// MarkName is the object that has the latest version of the list of members under which a leader has used the folder.
const MarkName = "members-version"

// Mark returns that version, or 0 if there is none.
func (b Bucket) Mark(ctx context.Context) (version uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	object, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.folder, MarkName), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return 0, b.Probe(ctx) // See Get.
	} else if err != nil {
		return 0, err
	}
	defer object.Close()
	if _, err := fmt.Fscan(object, &version); err != nil {
		return 0, fmt.Errorf("the object %s cannot be read: %w", MarkName, err)
	}
	return version, nil
}

// SetMark stores the version.
func (b Bucket) SetMark(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	text := append(strconv.AppendUint(nil, version, 10), '\n')
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.folder, MarkName), bytes.NewReader(text), int64(len(text)), minio.PutObjectOptions{SendContentMd5: true})
	return err
}
