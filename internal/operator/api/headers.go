package api

import (
	"fmt"
	"math"
	"net/http"
	"strings"
)

// The values of Cache-Control.
const (
	cacheNever = "no-store"
	// cacheWithRevalidation is for a URL whose content can change: a restored operator
	// adopts a peer's transcript, and a new network can take over an operator's URL.
	cacheWithRevalidation = "no-cache"
	// cacheForever is only for a URL that contains the hash of its content.
	cacheForever = "public, max-age=31536000, immutable"
)

// commonHeader starts every response. Responses share its values, which Header.Set and Header.Add never overwrite.
var commonHeader = http.Header{
	"Access-Control-Allow-Origin":   {"*"},
	"Access-Control-Expose-Headers": {"Retry-After, Content-Range, Accept-Ranges, ETag"},
	"X-Content-Type-Options":        {"nosniff"},
	"Cache-Control":                 {cacheNever},
}

// measureHeaderSize returns the bytes of the request line and the header fields.
// http.Server.MaxHeaderBytes alone admits up to two read buffers more.
func measureHeaderSize(request *http.Request) int {
	size := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len(request.Host) + len("  \r\nHost: \r\n\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
	}
	return size
}

// normalizeRange leaves a Range header only if it asks for one range of bytes, so
// that any other gets the whole content. RFC 9110, section 14.2, requires that for an
// unknown unit. Many small ranges would cost a seek each, which the rate limit does not count.
func normalizeRange(header http.Header) {
	if unit, ranges, _ := strings.Cut(header.Get("Range"), "="); strings.EqualFold(unit, "bytes") && !strings.Contains(ranges, ",") {
		header.Set("Range", "bytes="+ranges)
	} else {
		header.Del("Range")
	}
}

// normalizeSuffixRange replaces a suffix range that selects no byte, for which http.ServeContent would
// write an invalid Content-Range. An empty file is then served whole, and any other gets status 416.
func normalizeSuffixRange(header http.Header, fileSize int64) {
	length, isSuffix := strings.CutPrefix(strings.ReplaceAll(header.Get("Range"), " ", ""), "bytes=-")
	if isSuffix && fileSize == 0 {
		header.Del("Range")
	} else if isSuffix && strings.Trim(length, "0") == "" {
		header.Set("Range", fmt.Sprintf("bytes=%d-", int64(math.MaxInt64)))
	}
}

// uncachedErrorWriter forbids caching of every error, also of those that
// http.ServeContent writes after the headers of a success have been set.
type uncachedErrorWriter struct{ http.ResponseWriter }

func (w uncachedErrorWriter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.Header().Set("Cache-Control", cacheNever)
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap lets http.ResponseController reach the connection.
func (w uncachedErrorWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
