package membership

import (
	"slices"

	"petrel.example/petrel/internal/pool"
)

// MarkLeaving makes the worker called name leave the next layout. The coordinator deletes its entry once it has
// handed over its data. A member that has not joined has none, and is deleted at once.
func (l MemberList) MarkLeaving(name string) (isLeaving bool, err error) {
	err = l.update(func(members []Member) ([]Member, error) {
		index, err := findName(members, name)
		if err != nil {
			return nil, err
		}
		if isLeaving = members[index].HasJoined(); !isLeaving {
			return slices.Delete(members, index, index+1), nil
		}
		members[index].IsLeaving = true
		return members, nil
	})
	return isLeaving, err
}

// isStaying reports whether m belongs in the next layout.
func (m Member) isStaying() bool { return m.HasJoined() && !m.IsLeaving }

// startHandovers starts one for each session of a leaving member, once a layout works without that worker.
func (c *Coordinator) startHandovers(members []Member, current *formedLayout) {
	for _, member := range members {
		s := c.getSession(member.Key)
		if !member.IsLeaving || s == nil || s.report.Load() == nil || current == nil {
			continue
		}
		if !s.isHandingOver && !slices.Contains(current.workers, s) {
			s.isHandingOver = true
			c.tasks.Go(func() { c.runHandover(s) })
		}
	}
}

// runHandover ends s after a failure, so that the worker's next session repeats the handover.
func (c *Coordinator) runHandover(s *session) {
	c.config.Logger.Info("worker is handing over its data", "worker", s.name)
	err := c.config.HandOver(s.lifetime, pool.WorkerID(s.key), s)
	if err == nil {
		err = c.config.Members.update(func(members []Member) ([]Member, error) {
			return slices.DeleteFunc(members, func(m Member) bool { return m.Key == s.key && m.IsLeaving }), nil
		})
	}
	if err != nil {
		s.fail(err)
		return
	}
	c.config.Logger.Info("worker has handed over its data, and is removed", "worker", s.name)
	c.signalChange()
}
