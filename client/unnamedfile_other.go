//go:build !linux

package client

import (
	"errors"
	"os"
)

func createUnnamedFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }
