package pool

import (
	"cmp"
	"maps"
	"sync"

	"petrel.example/petrel/internal/crypto/partition"
)

// fixedRoundCount is the number of rounds whose weights a layout keeps. It exceeds the rounds that can run at once.
const fixedRoundCount = 32

// Weights has each worker's share of the rows, from 1 to partition.MaxWeight. It has one rune for each, and so is comparable.
type Weights string

// NewWeights is the inverse of Weights.List.
func NewWeights(values []int) (w Weights) {
	for _, value := range values {
		w += Weights(rune(value))
	}
	return w
}

// List returns the weight of each worker.
func (w Weights) List() (values []int) {
	for _, value := range w {
		values = append(values, int(value))
	}
	return values
}

// ListShares returns each worker's fraction of the rows of a large round.
func (w Weights) ListShares() (shares []float64) {
	total := 0.0
	for _, value := range w {
		total += float64(value)
	}
	for _, value := range w {
		shares = append(shares, float64(value)/total)
	}
	return shares
}

// GetPartition returns the ranges of a round of rowCount rows. A small round leaves the last workers without one.
func (w Weights) GetPartition(rowCount int) partition.Partition {
	return partition.New(rowCount, w.List())
}

// GetNominalWeights returns the weights of the endpoints, which follow their cores.
func (a Announcement) GetNominalWeights() Weights {
	values := make([]int, len(a.Endpoints))
	for index, endpoint := range a.Endpoints {
		values[index] = endpoint.Weight
	}
	return NewWeights(values)
}

// GetNextWeights returns the likely weights of a round that had not started at the time of a.
func (a Announcement) GetNextWeights() Weights { return cmp.Or(a.NextWeights, a.GetNominalWeights()) }

// GetWeights returns the weights of round, if it had started at the time of a, and otherwise the likely ones.
func (a Announcement) GetWeights(round uint64) Weights {
	return cmp.Or(a.RoundWeights[round], a.GetNextWeights())
}

// Balance is how the rows should be divided among workers with their present speeds.
type Balance struct {
	Weights Weights
	// MaxRowCount is the size of the largest round whose ranges then fit their workers.
	MaxRowCount int
}

// balancer holds the weights of a layout. Only the coordinator's has those of rounds.
type balancer struct {
	mutex        sync.Mutex
	balance      Balance
	roundWeights map[uint64]Weights
}

// SetBalance changes the weights of the rounds that have not started.
func (l *Layout) SetBalance(balance Balance) {
	l.balancer.mutex.Lock()
	defer l.balancer.mutex.Unlock()
	l.balancer.balance = balance
}

// PredictWeights returns the weights that a round of rowCount rows would get now.
func (l *Layout) PredictWeights(rowCount int) Weights {
	l.balancer.mutex.Lock()
	defer l.balancer.mutex.Unlock()
	return l.predictWeights(rowCount)
}

func (l *Layout) predictWeights(rowCount int) Weights {
	if balance := l.balancer.balance; balance.Weights != "" && rowCount <= balance.MaxRowCount {
		return balance.Weights
	}
	return l.GetNominalWeights()
}

// FixWeights returns the weights of round, which has rowCount rows. All calls for one round return those of the first.
func (l *Layout) FixWeights(round uint64, rowCount int) Weights {
	b := &l.balancer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.roundWeights == nil {
		b.roundWeights = map[uint64]Weights{}
	}
	if b.roundWeights[round] == "" {
		maps.DeleteFunc(b.roundWeights, func(earlier uint64, _ Weights) bool { return earlier+fixedRoundCount <= round })
		b.roundWeights[round] = l.predictWeights(rowCount)
	}
	return b.roundWeights[round]
}

// Announce returns the announcement of l with its present weights.
func (l *Layout) Announce() Announcement {
	l.balancer.mutex.Lock()
	defer l.balancer.mutex.Unlock()
	announcement := l.Announcement
	if len(l.Endpoints) > 1 {
		announcement.NextWeights, announcement.RoundWeights = l.balancer.balance.Weights, maps.Clone(l.balancer.roundWeights)
	}
	return announcement
}
