package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
)

const maxResponseSize = 16 << 20

// errRefused marks an error of the operation behind a handler.
var errRefused = errors.New("refused")

// refusalError is an errRefused that also matches the store's error behind it.
type refusalError struct {
	error
	reason error
}

func (e refusalError) Unwrap() []error { return []error{e.error, e.reason} }

// readSecretFile names flagName instead of path, where a user may have pasted the file's secret content.
func readSecretFile[Value any](flagName, path string, parse func([]byte) (Value, error)) (value Value, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return value, fmt.Errorf("%s: %w", flagName, errors.Unwrap(err))
	} else if value, err = parse(text); err != nil {
		return value, fmt.Errorf("%s: %w", flagName, err)
	}
	return value, nil
}

// newJSONHandler passes the account of a request's login token and its JSON body to runOperation,
// if that account is a key of deposits.
func newJSONHandler[Request, Response any](deposits map[string]int, runOperation func(ctx context.Context, account string, request Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var body Request
		account := formatAccountKey(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
		if _, isKnown := deposits[account]; !isKnown {
			http.Error(writer, "unknown login token", http.StatusUnauthorized)
		} else if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if response, err := runOperation(request.Context(), account, body); err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		} else {
			writer.Header().Set("Content-Type", "application/json")
			json.NewEncoder(writer).Encode(response)
		}
	}
}

func serveRequests(handler http.Handler) error {
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		return err
	}
	fmt.Printf("listening on http://%s\n", listener.Addr())
	server := &http.Server{Handler: http.MaxBytesHandler(handler, token.MaxRequestSize), ReadTimeout: 10 * time.Second}
	return server.Serve(listener)
}

// service calls the handlers of newJSONHandler in another program.
type service struct {
	url, login string
	transport  http.RoundTripper // Nil for the default.
}

func (s service) postJSON(ctx context.Context, path string, value, result any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+s.login)
	response, err := (&http.Client{Transport: s.transport, Timeout: time.Minute}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseSize)); err != nil {
		return err
	} else if response.StatusCode == http.StatusConflict {
		for _, reason := range []error{sqlstore.ErrRepeatedWithdrawal, sqlstore.ErrOtherAccount} {
			if strings.HasPrefix(string(body), reason.Error()) {
				return refusalError{fmt.Errorf("POST %s: %w: %q", path, errRefused, bytes.TrimSpace(body)), reason}
			}
		}
		return fmt.Errorf("POST %s: %w: %q", path, errRefused, bytes.TrimSpace(body))
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: %s: %q", path, response.Status, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, result)
}
