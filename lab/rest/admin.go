package rest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Admin makes the lab's few requests that are not load.
type Admin struct {
	token string
	http  *http.Client
}

// NewAdmin makes an Admin. The contexts of its requests are their only limits.
func NewAdmin(token string, trust *tls.Config) *Admin {
	return &Admin{token, &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true, DisableCompression: true}}}
}

// Do makes one request, and returns the body of a successful answer.
func (a *Admin) Do(ctx context.Context, method, url, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+a.token)
	response, err := a.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s %.300s", url, response.Status, answer)
	}
	return answer, err
}

// Get fetches JSON.
func (a *Admin) Get(ctx context.Context, url string, into any) error {
	answer, err := a.Do(ctx, http.MethodGet, url, "")
	if err != nil {
		return err
	}
	return json.Unmarshal(answer, into)
}
