package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/keyfile"
)

func newIssuerKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen --out FILE",
		Short: "Write a new issuer key and print its public key",
		Args:  cobra.NoArgs,
	}
	path := addRequiredFlag(command, "out", "private key `FILE` to create")
	getPassphrase := addEncryptFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		passphrase, err := getPassphrase()
		if err != nil {
			return markUsageError(err)
		}
		if err := keyfile.EraseLeftovers(*path); err != nil {
			return err
		}
		generateErr := keyfile.Generate(*path, keyfile.Issuer, passphrase)
		key, err := keyfile.ReadSigningKey(*path, keyfile.Issuer)
		switch {
		case errors.Is(generateErr, fs.ErrExist) && err == nil && passphrase != "" && !keyfile.IsEncrypted(*path):
			return fmt.Errorf("%w and is not encrypted; encrypt it with \"petrel key encrypt\"", generateErr)
		case errors.Is(generateErr, fs.ErrExist) && err == nil:
			return fmt.Errorf("%w; it is unchanged, and its public key is %x", generateErr, key.Public())
		case generateErr != nil:
			return generateErr
		case err != nil:
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%x\n", key.Public())
		return err
	}
	return command
}
