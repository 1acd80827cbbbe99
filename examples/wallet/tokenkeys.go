package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
)

var denominations = []uint32{1, 10, 100}

// generateTokenKeys never replaces a file, because issued tokens would become worthless. It completes an interrupted run.
func generateTokenKeys(directory string) error {
	privatePath, publicPath := filepath.Join(directory, "private.json"), filepath.Join(directory, "public.json")
	keys := &token.PrivateKeys{}
	if _, err := os.Stat(publicPath); err == nil {
		return fmt.Errorf("%s: %w", publicPath, os.ErrExist)
	} else if err := keys.AddEpoch(time.Now(), denominations); err != nil {
		return err
	} else if err := writeKeyFile(privatePath, keys.EncodePrivateKeys(), os.Link); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	} else if keys, err = readSecretFile(privatePath, privatePath, token.ParsePrivateKeys); err != nil {
		return err
	}
	return writeKeyFile(publicPath, keys.EncodePublicKeys(), os.Link)
}

// rotateTokenKeys adds an epoch to both files. A second run with the same -start completes an interrupted one.
func rotateTokenKeys(directory string) error {
	privatePath := filepath.Join(directory, "private.json")
	start, err := time.Parse(time.RFC3339, *epochStart)
	if err != nil {
		return fmt.Errorf("-start: %w", err)
	}
	keys, err := readSecretFile(privatePath, privatePath, token.ParsePrivateKeys)
	if err == nil && !keys.GetCurrentEpoch(start).Start.Equal(start) {
		err = keys.AddEpoch(start, keys.ListDenominations())
	}
	if err != nil {
		return err
	} else if err := writeKeyFile(privatePath, keys.EncodePrivateKeys(), os.Rename); err != nil {
		return err
	}
	return writeKeyFile(filepath.Join(directory, "public.json"), keys.EncodePublicKeys(), os.Rename)
}

func runRetirement(ctx context.Context, _ *client.Client, db *database) error {
	tokens, err := openTokenStore(ctx, db)
	if err != nil {
		return err
	} else if tokens == nil || *epochNumber < 0 {
		return errors.New("the flags -token-keys and -epoch are required")
	}
	return tokens.RetireEpoch(ctx, uint32(*epochNumber), *maxForfeitedAmount)
}

// writeKeyFile gives the file its name only once it is complete. setName is os.Link, or os.Rename to replace a file.
func writeKeyFile(path string, text []byte, setName func(temporaryPath, path string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".keygen-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return setName(file.Name(), path)
}

// openTokenStore returns nil in a wallet without tokens.
func openTokenStore(ctx context.Context, db *database) (*sqlstore.TokenStore, error) {
	if *tokenKeysPath == "" {
		return nil, nil
	}
	keys, err := readSecretFile("-token-keys", *tokenKeysPath, token.ParsePrivateKeys)
	if err != nil {
		return nil, err
	}
	// The first call creates the tables. Until the migration, it cannot tell that the charges of release 0.4.0 have tokens.
	if _, err := sqlstore.OpenTokenStore(ctx, db.Outbox, keys); err != nil &&
		!errors.Is(err, sqlstore.ErrUnfinishedWithdrawals) {
		return nil, err
	} else if err := db.updateRecords(ctx, func(tx *transaction) error { return migrateLedger(tx, keys) }); err != nil {
		return nil, err
	}
	return sqlstore.OpenTokenStore(ctx, db.Outbox, keys)
}
