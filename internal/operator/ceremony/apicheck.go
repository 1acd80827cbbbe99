package ceremony

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/httpcall"
	"petrel.example/petrel/internal/platform/proxy"
	"petrel.example/petrel/protocol"
)

const (
	// identityHeader carries the identity key of the operator that answers during key generation.
	identityHeader  = "Petrel-Identity-Key"
	apiCheckTimeout = 3 * time.Second
)

// ErrWrongAPIURL means that an operator's api_url leads to another operator.
var ErrWrongAPIURL = errors.New("wrong api_url")

// startAPIResponder answers every request on api_listen with 503 and the operator's
// identity key, so that the others can check its api_url. The caller closes the result.
func startAPIResponder(directory *operatordir.Directory) (io.Closer, error) {
	var tlsConfig *tls.Config
	if directory.Config.TLSCertificate != "" {
		certificate, err := directory.LoadCertificate()
		if err != nil {
			return nil, err
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{*certificate}}
	}
	listener, err := operatordir.Listen("api_listen", directory.Config.APIListen)
	if err != nil {
		return nil, err
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{
		ReadTimeout: apiCheckTimeout,
		ErrorLog:    log.New(io.Discard, "", 0), // Anonymous clients can cause its messages at will.
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(identityHeader, directory.GetPublicKey().String())
			writer.Header().Set("Cache-Control", "no-store")
			http.Error(writer, "key generation is in progress", http.StatusServiceUnavailable)
		}),
	}
	go server.Serve(listener)
	return server, nil
}

// checkAPIURL requests the api_url of operator as a client would. Only ErrWrongAPIURL
// shows that the URL is wrong: after any other error, its proxy or firewall may just not be ready.
func checkAPIURL(ctx context.Context, operator protocol.Operator, roster []protocol.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, apiCheckTimeout)
	defer cancel()
	response, err := httpcall.Send(ctx, proxy.NewSingleUseTransport(),
		httpcall.Request{Method: http.MethodGet, URL: strings.TrimRight(operator.APIURL, "/") + "/readyz"})
	if err != nil {
		return err
	}
	offset := slices.IndexFunc(roster, func(member protocol.Operator) bool {
		return member.IdentityKey.String() == response.Header.Get(identityHeader)
	})
	switch {
	case offset < 0:
		return fmt.Errorf("another program answered, with status %d", response.StatusCode)
	case roster[offset].Index != operator.Index:
		return fmt.Errorf("%w: %s of %s leads to %s; fix its DNS record or proxy, or propose again with the right URL",
			ErrWrongAPIURL, operator.APIURL, describeOperator(operator), describeOperator(roster[offset]))
	}
	return nil
}

// newAPIChecks returns, in roster order, functions that each check one api_url once
// and pass a failure to reportFailure. Every call returns only after that check.
func newAPIChecks(ctx context.Context, roster []protocol.Operator, reportFailure func(operator int, err error)) (checks []func()) {
	for _, operator := range roster {
		checks = append(checks, sync.OnceFunc(func() {
			if err := checkAPIURL(ctx, operator, roster); err != nil && ctx.Err() == nil {
				reportFailure(operator.Index, err)
			}
		}))
	}
	return checks
}
