// Package saved gives tests a text in the forms in which people's tools save it.
package saved

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// Each runs a subtest for each form, with the path of a file of that name which holds the text.
// Every form but the first ends its last line.
func Each(t *testing.T, name, text string, test func(t *testing.T, path string)) {
	t.Helper()
	unix := strings.TrimSuffix(text, "\n") + "\n"
	windows := strings.ReplaceAll(unix, "\n", "\r\n")
	for _, form := range []struct {
		name, text string
		encoding   encoding.Encoding
	}{
		{"plain", text, unicode.UTF8},
		{"final newline", unix, unicode.UTF8},
		{"CRLF", windows, unicode.UTF8},
		{"UTF-8 with a mark", windows, unicode.UTF8BOM},
		{"UTF-16LE", windows, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)},
		{"UTF-16BE", unix, unicode.UTF16(unicode.BigEndian, unicode.UseBOM)},
	} {
		t.Run(form.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), name)
			encoded, err := form.encoding.NewEncoder().Bytes([]byte(form.text))
			if err == nil {
				err = os.WriteFile(path, encoded, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
			test(t, path)
		})
	}
}
