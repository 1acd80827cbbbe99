// Package explorer serves the web page at an operator's root path. The source of
// static/explorer.js is in sdk/typescript/explorer.
package explorer

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"time"
)

// contentSecurityPolicy allows only the page's own files and API. Trusted Types
// without a policy make every assignment of a string to an HTML sink throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var staticFiles embed.FS

// NewHandlers returns the handler of each of the page's files, by URL path.
func NewHandlers() map[string]http.HandlerFunc {
	handlers := map[string]http.HandlerFunc{}
	entries, _ := staticFiles.ReadDir("static") // Reads of embedded files cannot fail.
	for _, entry := range entries {
		content, _ := staticFiles.ReadFile("static/" + entry.Name())
		entityTag := fmt.Sprintf(`"%x"`, sha256.Sum256(content))
		handlers["/"+entry.Name()] = func(writer http.ResponseWriter, request *http.Request) {
			header := writer.Header()
			header.Set("Content-Security-Policy", contentSecurityPolicy)
			header.Set("Referrer-Policy", "no-referrer")
			header.Set("Cache-Control", "no-cache")
			header.Set("ETag", entityTag)
			http.ServeContent(writer, request, entry.Name(), time.Time{}, bytes.NewReader(content))
		}
	}
	handlers["/"] = handlers["/index.html"]
	return handlers
}
