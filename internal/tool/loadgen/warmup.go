package loadgen

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

// The connections are opened evenly over warmUpDuration, which ends warmUpMargin before the burst.
const warmUpDuration, warmUpMargin = 4 * time.Second, time.Second

// openConnections spreads WarmConnectionCount connections like the requests for label. Each carries
// one lookup, because an operator soon closes a connection without a request. It gives up at the burst.
func (g *generator) openConnections(ctx context.Context, label uint64) {
	burstStart, count := g.Network.Cutoff(label).Add(-g.Workload.CutoffMargin-g.Workload.BurstDuration), g.Workload.WarmConnectionCount
	ctx, cancel := context.WithDeadline(context.WithValue(ctx, newConnectionKey{}, true), burstStart)
	defer cancel()
	var lookups sync.WaitGroup
	defer lookups.Wait()
	random := rand.New(rand.NewPCG(g.Seed, 2))
	for index := range count {
		lead := warmUpMargin + warmUpDuration*time.Duration(count-index)/time.Duration(count)
		if retry.Sleep(ctx, time.Until(burstStart)-lead) != nil {
			return
		}
		entry := g.clients[0].GetOperator(int(g.Workload.drawEntry(g.Network, random)))
		lookups.Go(func() { entry.Lookup(ctx, protocol.SubmissionID{Label: label}) }) // A failure only leaves a connection closed.
	}
}
