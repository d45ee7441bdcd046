package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

var signatureParts = regexp.MustCompile(`Credential=key/([^,]+), ?SignedHeaders=([^,]+), ?Signature=(\w+)`)

// signedWith checks Amazon's Signature Version 4 of a request as it arrived. The fake service checks none.
func signedWith(secret string, r *http.Request) bool {
	parts := signatureParts.FindStringSubmatch(r.Header.Get("Authorization"))
	if parts == nil {
		return false
	}
	scope, names, signature := parts[1], parts[2], parts[3]
	r.Header.Set("Host", r.Host)
	canonical := []string{r.Method, r.URL.EscapedPath(), strings.ReplaceAll(r.URL.Query().Encode(), "+", "%20")}
	for name := range strings.SplitSeq(names, ";") {
		canonical = append(canonical, name+":"+r.Header.Get(name))
	}
	canonical = append(canonical, "", names, r.Header.Get("X-Amz-Content-Sha256"))
	signed := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", r.Header.Get("X-Amz-Date"), scope, sha256.Sum256([]byte(strings.Join(canonical, "\n"))))
	key := []byte("AWS4" + secret)
	for _, step := range append(strings.Split(scope, "/"), signed) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(step))
		key = mac.Sum(nil)
	}
	return fmt.Sprintf("%x", key) == signature
}

// The variables end in newlines, as those of a Kubernetes secret that was made from files.
func TestABackupGoesToAnS3EndpointWithAPath(t *testing.T) {
	t.Parallel()
	const base = "/storage/v1/s3"
	storage := s3mem.New()
	check(t, storage.CreateBucket("backups"))
	bucket := http.StripPrefix(base, gofakes3.New(storage).Server())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, base+"/backups") || !signedWith("secret", r) {
			t.Errorf("%s %s is not for the bucket, or not well signed: %s", r.Method, r.URL, r.Header.Get("Authorization"))
			w.WriteHeader(http.StatusForbidden)
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	defer server.Close()
	env := []string{"AWS_ENDPOINT_URL_S3=" + server.URL + base + "/\n", "AWS_REGION=north\n", "AWS_ACCESS_KEY_ID=key\n", "AWS_SECRET_ACCESS_KEY=secret\n"}

	from, to := startSmall(t, 3, 1), startSmall(t, 3, 1)
	from.admin().types("put email/a@example.com 1", 1, "write :40 for it")
	from.admin().types(`put email/a:40example.com "Zoë"`, 0, "is at version")
	from.admin(env...).types("backup s3://backups/week+1/mö:nday", 0, "1 objects")
	from.admin(env...).types("backup s3://backups/week+1/mö:nday", 1, "not empty")
	to.admin(env...).types("restore s3://backups/week+1/mö:nday", 0, "restored")
	to.admin().types("get email/a:40example.com", 0, `"Zoë"`)
}
