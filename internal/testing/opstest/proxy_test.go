package opstest

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

// startNginx runs nginx with httpDirectives. Both of its logs are on, and go to nginx.log.
func (s *shell) startNginx(httpDirectives string) {
	// Under root, the workers of nginx run as another user.
	s.checkError(os.Chmod(filepath.Dir(s.directory), 0o755))
	s.writeFile("nginx.conf", `daemon off; pid nginx.pid; error_log stderr warn; events { worker_connections 768; } http { access_log nginx.log;
		client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp; `+httpDirectives+"}")
	s.startCommand("nginx.log", "nginx -e stderr -p %s -c nginx.conf", s.directory)
	s.waitForText("\n", func() string { return s.readFile("nginx.pid") + s.readFile("nginx.log") })
	if s.readFile("nginx.pid") == "" {
		s.Fatal(s.readFile("nginx.log"))
	}
}

// installAPIProxy installs deploy/nginx-api.conf for the files of writeCertificate.
func (s *shell) installAPIProxy(listenAddress, apiAddress string, oldAndNewTexts ...string) {
	s.installFile("deploy/nginx-api.conf", append(oldAndNewTexts, "listen 443", "listen "+listenAddress, "listen [::]:443 ssl;", "", "127.0.0.1:8080", apiAddress,
		"/etc/ssl/petrel/fullchain.pem", "certificate.pem", "/etc/ssl/petrel/privkey.pem", "key.pem")...)
}

func (s *shell) startAPIProxy(listenAddress, apiAddress, httpDirectives string, oldAndNewTexts ...string) {
	s.installAPIProxy(listenAddress, apiAddress, oldAndNewTexts...)
	s.startNginx(httpDirectives + " include nginx-api.conf;")
}

func TestShippedProxyWithACache(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	n, cluster := newNetwork(t), apitest.Start(t, 3)
	cluster.PublishRound()
	n.writeCertificate()
	n.startAPIProxy(n.getAddress(spareOffset), strings.TrimPrefix(cluster.Servers[0].URL, "http://"), "proxy_cache_path cache keys_zone=test:1m; proxy_cache test;")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(n.readFile("certificate.pem")))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ExpectContinueTimeout: time.Minute}
	sendRequest := func(method, path, body string) (http.Header, string) {
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+n.getAddress(spareOffset)+path, strings.NewReader(body))
		request.Header = http.Header{"X-Forwarded-For": {"192.0.2.1"}, "Expect": {"100-continue"}}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, err.Error()
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.Header, string(text)
	}
	expectProblem := func(expected wire.Code, method, path, body string) {
		t.Helper()
		header, text := sendRequest(method, path, body)
		var problem wire.Problem
		if json.Unmarshal([]byte(text), &problem); problem.Code != expected || header.Get("Content-Type") != wire.ProblemContentType ||
			header.Get("Cache-Control") != "no-store" || (header.Get("Retry-After") != "") != expected.IsRetryable() {
			t.Errorf("%s: %.200q with headers %v, expected an uncacheable problem with code %s", path, text, header, expected)
		}
	}

	// A restored operator adopts the transcript of a peer.
	for _, manifest := range []string{"own", "adopted"} {
		cluster.SetFaults(apitest.Faults{Transcript: fstest.MapFS{protocol.ManifestFile: {Data: []byte(manifest)}}})
		if _, text := sendRequest(http.MethodGet, "/v1/rounds/1/transcript/"+protocol.ManifestFile, ""); text != manifest {
			t.Errorf("manifest %q, expected %q", text, manifest)
		}
	}
	expectProblem(wire.CodeInvalidSubmission, http.MethodPost, "/v1/submissions/batch", strings.Repeat("\n", wire.MaxBatchBodySize))
	expectProblem(wire.CodeTooLarge, http.MethodPost, "/v1/submissions/batch", strings.Repeat("\n", wire.MaxBatchBodySize+1))

	lookupPath := "/v1/submissions/" + protocol.SubmissionID{Label: 1}.String()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectProblem(wire.CodeRecovering, http.MethodGet, lookupPath, "")

	const connectionLimit = 128
	var heldCount atomic.Int32
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.Header.Get("X-Forwarded-For") == "127.0.0.1" {
			heldCount.Add(1)
		}
		apitest.HoldRequest(writer, request, honest)
	}})
	for range connectionLimit {
		go sendRequest(http.MethodGet, lookupPath, "")
	}
	n.waitForText(fmt.Sprint(connectionLimit), func() string { return fmt.Sprint(heldCount.Load()) })
	expectProblem(wire.CodeOverloaded, http.MethodGet, lookupPath, "")
	if log := n.readFile("nginx.log"); log != "" {
		t.Errorf("nginx has logged requests:\n%.2000s", log)
	}
}
