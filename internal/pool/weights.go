package pool

import (
	"cmp"
	"maps"
	"sync"

	"petrel.example/petrel/internal/crypto/partition"
)

// fixedRoundCount is the number of rounds whose balance a layout keeps. It exceeds the rounds that can run at once.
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

// GetWeights returns the weights of rowCount rows in round, if that had started at the time of a, and otherwise the likely ones.
func (a Announcement) GetWeights(round uint64, rowCount int) Weights {
	if balance, hasStarted := a.RoundBalances[round]; hasStarted {
		return a.selectWeights(balance, rowCount)
	}
	return a.GetNextWeights()
}

func (a Announcement) selectWeights(balance Balance, rowCount int) Weights {
	if balance.Weights != "" && rowCount <= balance.MaxRowCount {
		return balance.Weights
	}
	return a.GetNominalWeights()
}

// Balance is how the rows should be divided among workers with their present speeds.
type Balance struct {
	Weights Weights
	// MaxRowCount is the size of the largest round whose ranges then fit their workers.
	MaxRowCount int
}

// balancer holds the weights of a layout. Only the coordinator's has those of rounds.
type balancer struct {
	mutex         sync.Mutex
	balance       Balance
	roundBalances map[uint64]Balance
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
	return l.selectWeights(l.balancer.balance, rowCount)
}

// FixWeights returns the weights of rowCount rows in round. All calls for one round use the balance of the first.
// rowCount can differ between them, because a round opens its proposed input set before the decided one.
func (l *Layout) FixWeights(round uint64, rowCount int) Weights {
	b := &l.balancer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.roundBalances == nil {
		b.roundBalances = map[uint64]Balance{}
	}
	if _, isFixed := b.roundBalances[round]; !isFixed {
		maps.DeleteFunc(b.roundBalances, func(earlier uint64, _ Balance) bool { return earlier+fixedRoundCount <= round })
		b.roundBalances[round] = b.balance
	}
	return l.selectWeights(b.roundBalances[round], rowCount)
}

// Announce returns the announcement of l with its present weights.
func (l *Layout) Announce() Announcement {
	l.balancer.mutex.Lock()
	defer l.balancer.mutex.Unlock()
	announcement := l.Announcement
	if len(l.Endpoints) > 1 {
		announcement.NextWeights, announcement.RoundBalances = l.balancer.balance.Weights, maps.Clone(l.balancer.roundBalances)
	}
	return announcement
}
