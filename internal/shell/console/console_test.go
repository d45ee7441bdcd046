package console

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRangesGetTheWholeFile(t *testing.T) {
	whole, err := static.ReadFile("static/land.txt")
	if err != nil {
		t.Fatal(err)
	}
	request, answer := httptest.NewRequest(http.MethodGet, "/console/land.txt", nil), httptest.NewRecorder()
	request.Header.Set("Range", "bytes=0-0,0-0")
	Handler().ServeHTTP(answer, request)
	if answer.Code != http.StatusOK || !bytes.Equal(answer.Body.Bytes(), whole) {
		t.Errorf("got %d with %d bytes, want 200 with the file's %d", answer.Code, answer.Body.Len(), len(whole))
	}
}

func TestAPathThatIsNotUTF8IsNotFound(t *testing.T) {
	answer := httptest.NewRecorder()
	Handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/console/%ff", nil))
	if answer.Code != http.StatusNotFound {
		t.Errorf("got %d, want 404", answer.Code)
	}
}
