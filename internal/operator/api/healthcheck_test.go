package api_test

import (
	"net/http"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestEachMethodOfAHealthCheckSeesReadiness(t *testing.T) {
	cluster, url := startOperator(t)
	for state, expected := range map[wire.State]int{wire.StateReady: 200, wire.StateRecovering: 503} {
		cluster.SetFaults(apitest.Faults{State: state})
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
			if status := sendRequest(t, method, url+"/readyz", nil).StatusCode; status != expected {
				t.Errorf("%s /readyz has status %d in the state %s, expected %d", method, status, state, expected)
			}
		}
		preflight := sendRequest(t, http.MethodOptions, url+"/readyz", nil, "Access-Control-Request-Method", "GET")
		if preflight.StatusCode != http.StatusNoContent {
			t.Errorf("a preflight has status %d in the state %s, expected 204", preflight.StatusCode, state)
		}
	}
}
