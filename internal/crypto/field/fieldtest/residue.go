package fieldtest

import (
	"reflect"
	"sync"
	"testing"

	"petrel.example/petrel/internal/platform/parallel"
)

// ExpectWipedPool empties pool, and fails t at its end if an array or slice in an
// object of the pool is not zero up to its capacity. t must not be parallel.
func ExpectWipedPool(t *testing.T, pool *parallel.Pool) {
	var mutex sync.Mutex
	var objects []any
	newObject := pool.New
	for pool.New = func() any { return nil }; pool.Get() != nil; {
	}
	pool.New = func() any {
		mutex.Lock()
		defer mutex.Unlock()
		objects = append(objects, newObject())
		return objects[len(objects)-1]
	}
	t.Cleanup(func() {
		pool.New = newObject
		if len(objects) == 0 {
			t.Errorf("the pool of %T was not used", newObject())
		}
		for _, object := range objects {
			ExpectWiped(t, object)
		}
	})
}

// ExpectWiped fails t if an array or slice in object is not zero up to its capacity.
func ExpectWiped(t *testing.T, object any) {
	checkWiped(t, reflect.TypeOf(object).String(), reflect.ValueOf(object))
}

func checkWiped(t *testing.T, path string, value reflect.Value) {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			checkWiped(t, path+"."+value.Type().Field(i).Name, value.Field(i))
		}
	case reflect.Array, reflect.Slice:
		for index, element := range value.Slice(0, value.Cap()).Seq2() {
			if !element.IsZero() {
				t.Errorf("%s[%d] is not wiped", path, index.Int())
				break
			}
		}
	}
}
