package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/internal/pool"
)

// exclusionTime is how long a worker that has kept a layout from forming is left out.
const exclusionTime = 10 * time.Second

func (s *session) exclude() { s.exclusionStart.Store(new(time.Now())) }

func (s *session) isExcluded() bool {
	start := s.exclusionStart.Load()
	return start != nil && time.Since(*start) < exclusionTime
}

func listContacts(workers []*session) (contacts []contact) {
	for _, s := range workers {
		contacts = append(contacts, contact{s.key, s.lanAddress})
	}
	return contacts
}

// brokenPair is two workers of which the dialer cannot reach the acceptor.
type brokenPair struct {
	dialer, acceptor *session
	cause            string
}

// selectReachableWorkers returns candidates that can all connect to each other, and excludes the rest. It leaves
// the current layout working, so a worker behind a firewall costs the pool nothing.
func (c *Coordinator) selectReachableWorkers(candidates []*session) ([]*session, error) {
	contacts := listContacts(candidates)
	causes, err := pool.RunTasks(c.lifetime, len(candidates), func(ctx context.Context, index int) ([]string, error) {
		return probeMethod.Call(ctx, candidates[index], contacts[:index])
	})
	if err != nil {
		return nil, err
	}
	var pairs []brokenPair
	for dialer := range causes {
		for acceptor, cause := range causes[dialer] {
			if cause != "" {
				pairs = append(pairs, brokenPair{candidates[dialer], candidates[acceptor], cause})
			}
		}
	}
	workers := slices.Clone(candidates)
	for len(pairs) > 0 {
		counts, examples := map[*session]int{}, map[*session]brokenPair{}
		for _, pair := range pairs {
			counts[pair.dialer]++
			counts[pair.acceptor]++
			examples[pair.dialer], examples[pair.acceptor] = pair, pair
		}
		// The worker in the most broken pairs goes, or else the one that connected last.
		worst := slices.MaxFunc(workers, func(a, b *session) int {
			return cmp.Or(cmp.Compare(counts[a], counts[b]), a.startTime.Compare(b.startTime))
		})
		pair := examples[worst]
		cause := fmt.Sprintf("worker %q cannot reach worker %q: %s", pair.dialer.name, pair.acceptor.name, pair.cause)
		c.config.Logger.Warn("a worker is left out of the layout", "worker", worst.name, "error", cause)
		worst.exclude()
		workers = slices.DeleteFunc(workers, func(s *session) bool { return s == worst })
		pairs = slices.DeleteFunc(pairs, func(p brokenPair) bool { return p.dialer == worst || p.acceptor == worst })
	}
	return workers, nil
}
