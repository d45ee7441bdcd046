// Package openapi checks the HTTP API against its document, openapi.yaml. It runs the
// tests of package api, which record their exchanges, and validates every one.
package openapi

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	_ "github.com/halden-market/fletch/internal/shell/api" // so that a change there voids a cached result here
)

const apiFolder = "../../internal/shell/api"

// exchange is as api's record_test.go writes it.
type exchange struct {
	Test, Method, URL             string
	RequestHeader, ResponseHeader http.Header
	RequestBody, ResponseBody     []byte
	Status                        int
}

func TestTheAPIKeepsToItsDocument(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromFile(filepath.Join(apiFolder, "openapi.yaml"))
	check(t, err)
	check(t, doc.Validate(t.Context()))

	dir := t.TempDir()
	tests := exec.CommandContext(t.Context(), "go", "test", "-C", apiFolder, "-count=1", "-vet=off")
	tests.Env = append(os.Environ(), "FLETCH_RECORD_API="+dir)
	if output, err := tests.CombinedOutput(); err != nil {
		t.Fatalf("the API's tests: %v\n%s", err, output)
	}

	t.Run("routes", func(t *testing.T) {
		served := recorded[map[string]string](t, dir, "routes")[0]
		if documented := access(doc); !maps.Equal(served, documented) {
			t.Errorf("served: %v\ndocumented: %v", served, documented)
		}
	})
	t.Run("exchanges", func(t *testing.T) {
		exchanges, validated := recorded[exchange](t, dir, "exchange"), 0
		for _, e := range exchanges {
			if validate(t, doc, e) {
				validated++
			}
		}
		t.Logf("%d of %d exchanges were on documented routes", validated, len(exchanges))
		if validated == 0 {
			t.Error("no exchange was validated")
		}
	})
}

// access says who may use each documented route.
func access(doc *openapi3.T) map[string]string {
	access := map[string]string{}
	for pattern, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			switch line := method + " " + pattern; {
			case operation.Security != nil:
				access[line] = "public"
			case strings.Contains(operation.Summary, "scope admin"):
				access[line] = "admin"
			default:
				access[line] = "token"
			}
		}
	}
	return access
}

// validate checks an answer, and also the request if the server accepted it. It
// reports whether the route is documented.
func validate(t *testing.T, doc *openapi3.T, e exchange) bool {
	req, err := http.NewRequestWithContext(t.Context(), e.Method, e.URL, bytes.NewReader(e.RequestBody))
	check(t, err)
	req.Header = e.RequestHeader
	input := findRoute(doc, req)
	if input == nil {
		return false
	}
	if e.Status == http.StatusOK {
		if err := openapi3filter.ValidateRequest(t.Context(), input); err != nil {
			t.Errorf("%s: %s %s was accepted against the document: %v", e.Test, e.Method, req.URL.Path, err)
		}
	}
	answer := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Options: input.Options,
		Status: e.Status, Header: e.ResponseHeader, Body: io.NopCloser(bytes.NewReader(e.ResponseBody)),
	}
	if err := openapi3filter.ValidateResponse(t.Context(), answer); err != nil {
		t.Errorf("%s: %s %s was answered against the document: %v", e.Test, e.Method, req.URL.Path, err)
	}
	return true
}

// findRoute matches paths as the server does: a parameter may contain slashes.
func findRoute(doc *openapi3.T, req *http.Request) *openapi3filter.RequestValidationInput {
	for pattern, item := range doc.Paths.Map() {
		before, rest, variable := strings.Cut(pattern, "{")
		name, after, _ := strings.Cut(rest, "}")
		param, begins := strings.CutPrefix(req.URL.Path, before)
		param, ends := strings.CutSuffix(param, after)
		operation := item.GetOperation(req.Method)
		if operation != nil && begins && ends && (variable || param == "") {
			return &openapi3filter.RequestValidationInput{
				Request: req, PathParams: map[string]string{name: param + req.URL.Query().Get("key")},
				Route:   &routers.Route{Spec: doc, Path: pattern, PathItem: item, Method: req.Method, Operation: operation},
				Options: &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
			}
		}
	}
	return nil
}

// recorded reads all records of one kind, of which there must be some.
func recorded[T any](t *testing.T, dir, kind string) []T {
	files, err := filepath.Glob(filepath.Join(dir, kind+"-*.json"))
	check(t, err)
	if len(files) == 0 {
		t.Fatalf("the API's tests recorded no %s", kind)
	}
	values := make([]T, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		check(t, err)
		check(t, json.Unmarshal(text, &values[i]))
	}
	return values
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
