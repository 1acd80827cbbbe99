package operator

import (
	"context"
	"time"

	"petrel.example/petrel/client"
)

const successorPollInterval = 2 * time.Second

// fetchSuccessorFile waits until an adopted amendment names a successor, and then
// saves its network file from a quorum of the operators. Clients need a quorum to
// serve the file, so it must outlast the failure of an operator that approved it.
func (o *Operator) fetchSuccessorFile(ctx context.Context) {
	source := client.New(o.network, client.Options{})
	defer source.Close()
	for delay := successorPollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		id := o.node.Load().status.Load().Configuration.LatestSettings().Successor
		if id.IsZero() {
			continue
		} else if o.options.Directory.HasSuccessor(id) {
			return
		}
		successor, err := source.FindNetwork(ctx, id)
		if err == nil {
			err = o.options.Directory.SaveSuccessor(successor.Network())
		}
		if err != nil && ctx.Err() == nil {
			o.logger.Warn("cannot fetch the successor's network file yet; if this lasts, supply it with: petrel operator approve --successor FILE", "error", err)
			delay = min(2*delay, time.Minute)
		}
	}
}
