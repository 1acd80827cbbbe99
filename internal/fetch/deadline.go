package fetch

import "time"

// IsInFuture is false for nil.
func IsInFuture(instant *time.Time) bool { return instant != nil && time.Now().Before(*instant) }
