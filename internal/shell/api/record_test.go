package api

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
)

// record saves a value as JSON, if FLETCH_RECORD_API names a folder. test/openapi runs
// this package's tests that way, and checks all that they record against openapi.yaml.
// The validator thus stays out of the product's go.mod.
func record(t testing.TB, kind string, value func() any) {
	dir := os.Getenv("FLETCH_RECORD_API")
	if dir == "" {
		return
	}
	file, err := os.CreateTemp(dir, kind+"-*.json")
	must(t, err)
	must(t, json.NewEncoder(file).Encode(value()))
	must(t, file.Close())
}

type recordedExchange struct {
	Test, Method, URL             string
	RequestHeader, ResponseHeader http.Header
	RequestBody, ResponseBody     []byte
	Status                        int
}

func newRecordedExchange(t testing.TB, req *http.Request, resp *http.Response, answer []byte) recordedExchange {
	e := recordedExchange{
		Test: t.Name(), Method: req.Method, URL: req.URL.String(), RequestHeader: req.Header,
		Status: resp.StatusCode, ResponseHeader: resp.Header, ResponseBody: answer,
	}
	if req.GetBody != nil && resp.StatusCode == http.StatusOK {
		body, err := req.GetBody()
		must(t, err)
		e.RequestBody, err = io.ReadAll(body)
		must(t, err)
	}
	return e
}

// access says who may use each route but the console's: "public", "token" or "admin".
func (s *Server) access() map[string]string {
	access := map[string]string{}
	for _, r := range s.routes {
		switch line := r.method + " " + r.pattern; {
		case r.pattern == "/" || strings.HasPrefix(r.pattern, "/console"):
		case r.scopes == public:
			access[line] = "public"
		case r.administers():
			access[line] = "admin"
		default:
			access[line] = "token"
		}
	}
	return access
}
