package client

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

const statusTimeout = 3 * time.Second

// OperatorStatus is one operator's answer to a status request.
type OperatorStatus struct {
	Operator  protocol.Operator
	Status    *wire.Status // Nil if Err is set.
	Err       error
	RoundTrip time.Duration
	// ClockOffset is the operator's clock minus the local one, to within half of RoundTrip.
	ClockOffset time.Duration
}

// GetStatus asks every operator for its status and returns the answers in roster
// order. It waits at most three seconds.
func (c *Client) GetStatus(ctx context.Context) []OperatorStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	endpoints := c.rosters.GetActive().Endpoints
	statuses := make([]OperatorStatus, len(endpoints))
	var group sync.WaitGroup
	for i, endpoint := range endpoints {
		group.Go(func() {
			start := time.Now()
			status, err := endpoint.GetStatus(ctx)
			// Package time parses some values that it refuses to print.
			if _, encodingErr := json.Marshal(status); encodingErr != nil {
				status, err = nil, fetch.NewInvalidResponseError("%w", encodingErr)
			}
			statuses[i] = OperatorStatus{Operator: endpoint.GetOperator(), Status: status, Err: err, RoundTrip: time.Since(start)}
			if err == nil {
				statuses[i].ClockOffset = status.Time.Sub(start.Add(statuses[i].RoundTrip / 2))
			}
		})
	}
	group.Wait()
	return statuses
}
