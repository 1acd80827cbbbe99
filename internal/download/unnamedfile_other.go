//go:build !linux

package download

import (
	"errors"
	"os"
)

func createUnnamedFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }
