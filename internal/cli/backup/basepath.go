package backup

import (
	"cmp"
	"net/http"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"
)

// basePath carries requests to a service whose endpoint has a path, for which minio has no option.
// A signature covers the path, so minio is left to make unsigned requests, and they are signed here.
type basePath struct {
	path, region string
	credentials  *credentials.Credentials
	next         http.RoundTripper
}

// sendBelow makes a client put a path before that of each request.
func sendBelow(path string, options *minio.Options) {
	options.Region = cmp.Or(options.Region, "us-east-1")
	options.Transport = basePath{path, options.Region, options.Creds, options.Transport}
	options.Creds = credentials.NewStatic("", "", "", credentials.SignatureAnonymous)
	options.BucketLookup = minio.BucketLookupPath
}

func (b basePath) RoundTrip(unsigned *http.Request) (*http.Response, error) {
	key, err := b.credentials.GetWithContext(nil)
	if err != nil {
		return nil, err
	}
	r := unsigned.Clone(unsigned.Context())
	r.URL.Path = b.path + r.URL.Path
	r.URL.RawPath = s3utils.EncodePath(r.URL.Path)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD") // the signed Content-MD5 guards an upload
	return b.next.RoundTrip(signer.SignV4(*r, key.AccessKeyID, key.SecretAccessKey, key.SessionToken, b.region))
}
