package parallel

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPoolKeepsOnlyItemsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := Pool{New: func() any { return "new" }}
		pool.Put("unused")
		pool.Put("used")
		for range 5 {
			time.Sleep(idleItemTimeout * 2 / 3)
			if item := pool.Get(); item != "used" {
				t.Fatalf("got item %q, expected the most recently used one", item)
			}
			pool.Put("used")
		}
		if first, second := pool.Get(), pool.Get(); first != "used" || second != "new" {
			t.Fatalf("got items %q and %q, expected the unused one to be dropped", first, second)
		}
	})
}
