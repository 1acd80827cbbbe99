package rosterchange

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/httpcall"
	"petrel.example/petrel/internal/platform/proxy"
	"petrel.example/petrel/protocol"
)

const requestTimeout = 5 * time.Second

// Tracker holds an operator's latest History. It is safe for concurrent use.
type Tracker struct {
	logger   *slog.Logger
	client   *http.Client
	warnings rate.Sometimes

	mutex   sync.Mutex
	history History
	polled  map[string]bool // The API URLs with a running request.
}

// NewTracker returns a tracker that starts with history.
func NewTracker(history History, logger *slog.Logger) *Tracker {
	return &Tracker{
		logger: logger, client: proxy.NewOperatorClient(), warnings: rate.Sometimes{Interval: time.Minute},
		history: history, polled: map[string]bool{},
	}
}

// GetHistory returns the latest history.
func (t *Tracker) GetHistory() History {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history
}

// Adopt extends the history by the untrusted document.
func (t *Tracker) Adopt(document wire.Amendments) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history, err = t.history.Extend(document)
	return err
}

// GetPollInterval returns the time between two calls of Poll in network.
func GetPollInterval(network *protocol.Network) time.Duration {
	return min(network.RoundDuration/8, 5*time.Second)
}

// Poll asks the operators of the two latest rosters for their histories, in the background.
// The earlier roster can be the only one that has its own last header.
func (t *Tracker) Poll(ctx context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rosters := t.history.Configuration.LatestSettings().ListRosters()
	for _, roster := range slices.Backward(rosters[max(len(rosters)-2, 0):]) {
		for _, operator := range roster.Operators {
			if !t.polled[operator.APIURL] {
				t.polled[operator.APIURL] = true
				go t.pollOperator(ctx, operator)
			}
		}
	}
}

func (t *Tracker) pollOperator(ctx context.Context, operator protocol.Operator) {
	var document wire.Amendments
	text, err := t.sendRequest(ctx, http.MethodGet, operator.APIURL, wire.RostersPath, nil)
	if err == nil {
		err = json.Unmarshal(text, &document)
	}
	if err == nil {
		err = t.Adopt(document)
	}
	if _, isFork := errors.AsType[*protocol.RosterForkError](err); isFork {
		t.warnings.Do(func() {
			t.logger.Error("an operator serves another roster change than the known one", "peer", operator.Name, "error", err)
		})
	} else if err != nil {
		t.logger.Debug("cannot fetch the roster changes", "peer", operator.Name, "error", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.polled, operator.APIURL)
}

func (t *Tracker) sendRequest(ctx context.Context, method, apiURL, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := httpcall.Send(ctx, t.client.Transport, httpcall.Request{
		Method: method, URL: strings.TrimRight(apiURL, "/") + path, Body: body,
		MaxResponseSize: maxHistorySize, ExpectedStatuses: []int{http.StatusOK, http.StatusNoContent},
	})
	return response.Body, err
}
