package opstest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/fairness"
	"petrel.example/petrel/protocol"
)

// echoWorker refuses each submission with its own index and the key of the client.
type echoWorker struct {
	api.WorkerBackend
	index int
}

func (w echoWorker) Submit(ctx context.Context, _ [][]byte) []wire.SubmitResult {
	problem := wire.NewProblem(wire.CodeInvalidSubmission, "worker %d, client %x.", w.index, api.GetClientKey(ctx))
	return []wire.SubmitResult{{Problem: problem}}
}

func TestShippedLoadBalancer(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	n, config := newNetwork(t), apitest.Start(t, 3).Servers[0].Config
	coordinator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		io.WriteString(writer, request.Header.Get("X-Forwarded-For"))
	}))
	defer coordinator.Close()
	coordinatorURL, _ := url.Parse(coordinator.URL)
	var workers []*httptest.Server
	var addresses []string
	for index := range 4 {
		worker := httptest.NewServer(api.NewWorkerServer(config, echoWorker{index: index}, coordinatorURL))
		defer worker.Close()
		workers = append(workers, worker)
		addresses = append(addresses, fmt.Sprintf("10.0.0.%d:8080", 2+index), worker.Listener.Addr().String())
	}
	n.writeCertificate()
	n.installFile("deploy/nginx-pool.conf", addresses...)
	n.installAPIProxy(n.getAddress(spareOffset), "")
	n.runCommand("sed -i /^upstream/,/^}/d nginx-api.conf")
	n.startNginx("include nginx-pool.conf; include nginx-api.conf;")

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(n.readFile("certificate.pem")))
	sendRequest := func(source net.IP, method, path, body string) string {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: dialer.DialContext}
		defer transport.CloseIdleConnections()
		request, _ := http.NewRequest(method, "https://"+n.getAddress(spareOffset)+path, strings.NewReader(body))
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		response, err := transport.RoundTrip(request)
		n.checkError(err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return string(text)
	}
	submission := string([]byte{0: protocol.FormatVersion, 8: 1, protocol.SubmissionSize - 1: 0}) // With label 1.
	for firstIndex := range 2 {
		for _, source := range []net.IP{{127, 0, 0, 2}, {127, 0, 0, 3}} {
			var responses string
			for range 8 {
				responses += sendRequest(source, http.MethodPost, "/v1/submissions", submission)
			}
			clientKey := fairness.FormatClientKey((&net.TCPAddr{IP: source}).AddrPort().Addr())
			if count := strings.Count(responses, fmt.Sprintf("client %x.", clientKey)); count != 8 {
				t.Errorf("%d responses name the client %s, expected 8:\n%s", count, source, responses)
			}
			for index := firstIndex; index < len(workers); index++ {
				if !strings.Contains(responses, fmt.Sprintf("worker %d,", index)) {
					t.Errorf("worker %d has had no request:\n%s", index, responses)
				}
			}
			if actual := sendRequest(source, http.MethodGet, "/v1/status", ""); actual != source.String() {
				t.Errorf("the coordinator has seen the client %q, expected %s", actual, source)
			}
		}
		workers[0].Close()
	}
	if log := n.readFile("nginx.log"); log != "" {
		t.Errorf("nginx has logged requests:\n%.2000s", log)
	}
}
