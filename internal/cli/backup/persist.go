package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// persist repeats a request until its troubles have lasted for the bucket's patience. minio's own retries end after a few seconds.
func (b *bucket) persist(ctx context.Context, request func() error) error {
	var trouble trouble
	for {
		err := request()
		if err == nil {
			b.reached.Store(true)
		}
		if err == nil || !b.waitsOut(ctx, &trouble, err) {
			return err
		}
	}
}

// trouble is when a run of failures began, or zero.
type trouble struct{ since time.Time }

// waitsOut reports whether to try again, and if so pauses first. Silence has used up the patience already.
// A service that has never answered is more likely to be misnamed than in trouble.
func (b *bucket) waitsOut(ctx context.Context, t *trouble, err error) bool {
	if t.since.IsZero() {
		t.since = time.Now()
	}
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	passes := answer.StatusCode >= http.StatusInternalServerError && answer.StatusCode != http.StatusNotImplemented ||
		answer.StatusCode == http.StatusTooManyRequests || answer.Code == "RequestTimeout" ||
		answer.StatusCode == 0 && b.reached.Load() && !errors.Is(err, os.ErrDeadlineExceeded)
	if !passes || time.Since(t.since) > b.patience {
		return false
	}
	sleep(ctx, min(time.Second, b.patience/10))
	return ctx.Err() == nil
}

// download reads one file, and goes on from where a connection has broken.
type download struct {
	ctx    context.Context
	bucket *bucket
	name   string

	body    io.ReadCloser
	etag    string
	read    int64
	trouble trouble
}

func (d *download) open() error {
	var options minio.GetObjectOptions
	if d.read > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.read))
	}
	body, info, header, err := minio.Core{Client: d.bucket.client}.GetObject(d.ctx, d.bucket.name, d.bucket.prefix+d.name, options)
	if err != nil {
		return err
	}
	d.body = body
	if d.read == 0 {
		d.etag = info.ETag
	} else if info.ETag != d.etag || !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.read)) {
		d.body = nil
		return errors.Join(errNotResumed, body.Close())
	}
	return nil
}

var errNotResumed = minio.ErrorResponse{StatusCode: http.StatusPreconditionFailed, Message: "the download broke off, and the file has changed, or its service cannot send the rest"}

func (d *download) Read(p []byte) (n int, err error) {
	for {
		if d.body == nil {
			err = d.open()
		}
		if d.body != nil {
			n, err = d.body.Read(p)
		}
		if n > 0 {
			d.read += int64(n)
			d.trouble = trouble{}
		}
		if err == nil || errors.Is(err, io.EOF) && d.body != nil || !d.bucket.waitsOut(d.ctx, &d.trouble, err) {
			return n, err
		}
		_ = d.Close() // it has failed
		if n > 0 {
			return n, nil
		}
	}
}

func (d *download) Close() (err error) {
	if d.body != nil {
		err = d.body.Close()
	}
	d.body = nil
	return err
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{ctx: ctx, bucket: b, name: name}
	err := b.persist(ctx, d.open)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, fmt.Errorf("%v%s: %w", b, name, err)
	}
	return d, nil
}
