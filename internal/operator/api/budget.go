package api

import "sync"

// fairBudget is a counted resource that no single client can exhaust: a client
// acquires more only while it holds less than what is free. One client therefore
// gets half of the capacity, a second one half of the rest, and so on.
type fairBudget struct {
	mutex       sync.Mutex
	freeAmount  int
	heldAmounts map[string]int // By client key.
}

func newFairBudget(capacity int) *fairBudget {
	return &fairBudget{freeAmount: capacity, heldAmounts: map[string]int{}}
}

func (b *fairBudget) tryAcquire(clientKey string, amount int) bool {
	return b.tryAcquireWithMinimum(clientKey, amount, 0)
}

// tryAcquireWithMinimum is tryAcquire, but always succeeds for a client that holds less than minAmount.
func (b *fairBudget) tryAcquireWithMinimum(clientKey string, amount, minAmount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if held := b.heldAmounts[clientKey]; amount > 0 && held >= minAmount && held+amount > b.freeAmount {
		return false
	}
	b.freeAmount -= amount
	b.heldAmounts[clientKey] += amount
	return true
}

func (b *fairBudget) release(clientKey string, amount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.freeAmount += amount
	subtractCount(b.heldAmounts, clientKey, amount)
}

// subtractCount deletes an entry that reaches zero, so that counts holds only current clients.
func subtractCount(counts map[string]int, clientKey string, amount int) {
	if counts[clientKey] -= amount; counts[clientKey] == 0 {
		delete(counts, clientKey)
	}
}
