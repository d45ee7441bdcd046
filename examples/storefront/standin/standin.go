// Package standin plays the services that a real shop would get from others: a login, a bank
// and a warehouse. They believe whoever asks, so keep them away from any cluster that matters.
package standin

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"
	"net/http"
)

//go:embed pages.html
var source string

var pages = template.Must(template.New("").Funcs(template.FuncMap{
	"euros": func(cents int) string { return fmt.Sprintf("€%d.%02d", cents/100, cents%100) },
	"indented": func(body []byte) (string, error) {
		var text bytes.Buffer
		err := json.Indent(&text, body, "", "  ")
		return text.String(), err
	},
}).Parse(source))

func render(w http.ResponseWriter, page string, data any) {
	if err := pages.ExecuteTemplate(w, page, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
