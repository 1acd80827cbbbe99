//go:build !linux

package workertest

import "errors"

func zeroUnsyncedPages(string) error { return errors.ErrUnsupported }
