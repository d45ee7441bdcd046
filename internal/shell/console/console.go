// Package console is the page that every proxy serves at /console/: the tree on
// a map, objects as they move, the hottest of them, what is in trouble, the way
// to any key, and the last minutes' throughput, waits and errors.
//
// The page loads nothing from elsewhere and has no powers of its own. It calls
// /v1/status and /v1/where with the token that its user gives it.
package console

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/world"
)

// static/land.txt is Natural Earth's 1:110m land, which is in the public domain,
// sampled every 1.5 degrees.
//
//go:embed static
var static embed.FS

// policy keeps the user's token safe even from a flaw in the page.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves /console/ and below.
func Handler() http.Handler {
	files, err := fs.Sub(static, "static")
	if err != nil {
		panic(err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /console/", http.StripPrefix("/console/", wholeFiles(files)))
	mux.HandleFunc("GET /console/places.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(world.Regions())
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

// wholeFiles ignores Range, as HTTP allows. The files are small, and net/http writes several
// ranges from a second goroutine, whose time no connection's account is charged for.
func wholeFiles(files fs.FS) http.Handler {
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !utf8.ValidString(r.URL.Path) { // the server would answer 500
			http.NotFound(w, r)
			return
		}
		r.Header.Del("Range")
		server.ServeHTTP(w, r)
	})
}
