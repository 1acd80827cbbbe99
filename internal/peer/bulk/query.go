package bulk

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"petrel.example/petrel/internal/platform/extent"
)

const (
	// extentsParameter lists the bytes of a download in ascending order, as START-END,START-END.
	extentsParameter = "extents"
	// downloadParameter is the secret ID that the requests of a download share.
	downloadParameter = "download"
	// maxExtentCount limits the extents of one download. A range has 80 of a list.
	maxExtentCount = 256
)

// formatQuery returns the query of a new download of extents.
func formatQuery(extents extent.Set) string {
	fields := make([]string, len(extents))
	for index, e := range extents {
		fields[index] = fmt.Sprintf("%d-%d", e.Start, e.End)
	}
	return fmt.Sprintf("%s=%s&%s=%s", extentsParameter, strings.Join(fields, ","), downloadParameter, rand.Text())
}

// parseExtents returns the bytes that request asks for, or nil unless they are a valid and non-empty subset of owned.
func parseExtents(request *http.Request, owned extent.Set) (extents extent.Set) {
	previousEnd := int64(-1)
	for field := range strings.SplitSeq(request.URL.Query().Get(extentsParameter), ",") {
		startText, endText, _ := strings.Cut(field, "-")
		start, startErr := strconv.ParseInt(startText, 10, 64)
		end, endErr := strconv.ParseInt(endText, 10, 64)
		e := extent.Extent{Start: start, End: end}
		isAscending := startErr == nil && endErr == nil && previousEnd < start && start < end
		if !isAscending || !owned.Contains(e) || len(extents) == maxExtentCount {
			return nil
		}
		extents, previousEnd = append(extents, e), end
	}
	return extents
}
