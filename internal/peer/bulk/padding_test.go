package bulk

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyPaddingIsRefused(t *testing.T) {
	for _, test := range []struct {
		name         Name
		isRefusing   bool
		expectedSize int
	}{{paddingName, false, 100}, {paddingName, true, 0}, {Name{1, "list"}, true, 100}} {
		response, handler := httptest.NewRecorder(), RefusePadding(http.HandlerFunc(servePadding), func() bool { return test.isRefusing })
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, test.name.FormatPath()+"?100", nil))
		if response.Body.Len() != test.expectedSize {
			t.Errorf("%+v: the response has %d bytes", test, response.Body.Len())
		}
	}
}
