package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/halden-market/fletch/internal/cli/place"
)

// Store is a folder, or a prefix in an S3 bucket. Any goroutines may use it.
type Store interface {
	fmt.Stringer
	// Prepare readies it for a backup, and fails unless it is empty. It stores nothing.
	Prepare(ctx context.Context) error
	// Claim comes before the first Put. From then on no other backup can replace a file of this one.
	Claim(ctx context.Context) error
	// Put returns once a file is durable.
	Put(ctx context.Context, name string, data []byte) error
	// Names lists the files that are at its location now.
	Names(ctx context.Context) ([]string, error)
	// Get fails with fs.ErrNotExist for a file that is not there.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
}

// Open finds where a new backup goes: at a path, or at s3://BUCKET/PREFIX.
func Open(location string) (Store, error) {
	rest, isS3 := strings.CutPrefix(location, "s3://")
	switch err := place.Local("the destination", location); {
	case location == "":
		return nil, errors.New("the destination is empty")
	case isS3 && (place.HasVariable(rest) || strings.Contains(rest, "?")):
		return nil, errors.New("the destination has a query, or a variable that nothing has expanded: it is like s3://BUCKET/PREFIX")
	case !isS3 && err != nil:
		return nil, fmt.Errorf("%w. S3 is like s3://BUCKET/PREFIX", err)
	}
	return open(location, DefaultPatience)
}

// DefaultPatience is how long a step of a restore may take, and how long S3 may be silent or in trouble.
const DefaultPatience = time.Minute

func open(location string, patience time.Duration) (Store, error) {
	if rest, isS3 := strings.CutPrefix(location, "s3://"); isS3 {
		return openBucket(rest, patience)
	}
	return folder(cmp.Or(location, ".")), nil
}

func notEmpty(s Store) error {
	return fmt.Errorf("%v is not empty, and a backup never replaces anything", s)
}

// folder keeps its files from other users, since they have all the data.
type folder string

func (f folder) String() string { return string(f) }

// path cleans nothing, since filepath.Join would misread a .. after a link.
func (f folder) path(name string) string { return strings.TrimSuffix(string(f), "/") + "/" + name }

func (f folder) Prepare(context.Context) error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	if entries, err := os.ReadDir(string(f)); err != nil || len(entries) > 0 {
		return cmp.Or(err, notEmpty(f))
	}
	return syncDir(f.path(".."))
}

// Claim has nothing to do, since Put replaces no file.
func (f folder) Claim(context.Context) error { return nil }

func (f folder) Put(_ context.Context, name string, data []byte) error {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), syncDir(string(f)))
}

func syncDir(name string) error {
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f folder) Names(context.Context) (names []string, _ error) {
	entries, err := os.ReadDir(string(f))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

type bucket struct {
	client *minio.Client
	name   string
	prefix string // "" or with a slash at its end

	patience time.Duration
	reached  atomic.Bool // once a request has succeeded
}

// openBucket is configured as the AWS command line is: by AWS_ENDPOINT_URL and AWS_REGION, and with
// credentials from the environment, from ~/.aws/credentials or from the machine's role.
func openBucket(location string, patience time.Duration) (*bucket, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.RawQuery != "" || endpoint.User != nil {
		return nil, errors.New("AWS_ENDPOINT_URL is like https://s3.example.com or https://example.com/storage/s3, with no query and no user")
	}
	name, prefix, _ := strings.Cut(location, "/")
	if strings.Contains(name, "@") || strings.Contains(name, ":") && strings.Contains(prefix, "@") {
		return nil, errors.New("S3 is like s3://BUCKET/PREFIX, and takes its keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	b := &bucket{name: name, patience: patience, prefix: strings.TrimPrefix(path.Clean("/"+prefix)+"/", "/")}
	b.prefix = strings.TrimPrefix(b.prefix, "/")
	secure := endpoint.Scheme == "https"
	transport, err := impatientTransport(secure, patience)
	if err != nil {
		return nil, err
	}
	options := &minio.Options{
		Secure: secure, Transport: transport, Region: os.Getenv("AWS_REGION"),
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
	}
	if base := strings.TrimRight(endpoint.Path, "/"); base != "" {
		sendBelow(base, options)
	}
	b.client, err = minio.New(endpoint.Host, options)
	return b, err
}

func (b *bucket) String() string { return "s3://" + b.name + "/" + b.prefix }

func (b *bucket) Prepare(ctx context.Context) error {
	claims, err := b.claims(ctx)
	if err == nil && len(claims) > 0 {
		return notEmpty(b)
	}
	return err
}

// A claim is a small file with a random name. A backup stores one, lists the prefix, and goes on only if it
// finds nothing else. Of two backups, the one that lists later sees the other's claim, so at most one goes on.
// A conditional PUT would be simpler, but some services ignore it and others refuse it.
const (
	claimPrefix = "claim-"
	claimTries  = 6
)

func (b *bucket) Claim(ctx context.Context) error {
	for range claimTries {
		own := claimPrefix + rand.Text()
		if err := b.Put(ctx, own, []byte("A backup has claimed this prefix. A restore does not need this file.\n")); err != nil {
			return err
		}
		claims, err := b.claims(ctx)
		if err == nil && slices.Equal(claims, []string{own}) {
			return nil
		}
		// Two may have seen each other. A claim that cannot be withdrawn only makes both fail.
		_ = b.client.RemoveObject(ctx, b.name, b.prefix+own, minio.RemoveObjectOptions{})
		switch {
		case err != nil:
			return err
		case !slices.Contains(claims, own):
			return fmt.Errorf("%v does not list a file that it has just stored, so nothing could keep two backups apart there", b)
		}
		sleep(ctx, mathrand.N(time.Second))
	}
	return notEmpty(b)
}

// claims lists the prefix, and fails if it has anything but claims.
func (b *bucket) claims(ctx context.Context) ([]string, error) {
	isOther := func(name string) bool { return !strings.HasPrefix(name, claimPrefix) }
	names, err := b.list(ctx, isOther)
	if slices.ContainsFunc(names, isOther) {
		return nil, notEmpty(b)
	}
	return names, err
}

func (b *bucket) Names(ctx context.Context) ([]string, error) {
	return b.list(ctx, func(string) bool { return false })
}

func (b *bucket) list(ctx context.Context, isLast func(name string) bool) (names []string, _ error) {
	err := b.persist(ctx, func() error {
		names = nil
		for found := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
			switch name := strings.TrimPrefix(found.Key, b.prefix); {
			case found.Err != nil:
				return fmt.Errorf("%v: %w", b, found.Err)
			case name != "": // consoles make an empty object for a folder
				if names = append(names, name); isLast(name) {
					return nil
				}
			}
		}
		return context.Cause(ctx) // a listing that is cancelled just ends
	})
	return names, err
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	err := b.persist(ctx, func() error {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
	if err != nil {
		return fmt.Errorf("%v%s: %w", b, name, err)
	}
	return nil
}
