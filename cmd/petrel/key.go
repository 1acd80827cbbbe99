package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/platform/keyfile"
)

const passphraseHelp = `The passphrase comes from the file that $PETREL_PASSPHRASE_FILE names, from the
systemd credential "passphrase", or from the terminal.`

// addEncryptFlag adds --encrypt and returns a function that gets the passphrase
// for new keys. Without the flag, that is "".
func addEncryptFlag(command *cobra.Command) (getPassphrase func() (string, error)) {
	shouldEncrypt := command.Flags().Bool("encrypt", false, "encrypt new keys with a passphrase, from $PETREL_PASSPHRASE_FILE or the terminal")
	return func() (string, error) {
		if !*shouldEncrypt {
			return "", nil
		}
		return keyfile.GetNewPassphrase()
	}
}

func newKeyCommand() *cobra.Command {
	var newPassphrasePath string
	change := newKeyRewriteCommand("change-passphrase", "Encrypt private key files in place with another passphrase", func() (string, error) {
		if _, err := keyfile.GetPassphrase(); err != nil {
			return "", err
		}
		return keyfile.GetReplacementPassphrase(newPassphrasePath)
	})
	change.Flags().StringVar(&newPassphrasePath, "new-passphrase-file", "", "`FILE` that holds the new passphrase (default: ask on the terminal)")
	return newGroupCommand("key", "Encrypt and decrypt private key files",
		newKeyRewriteCommand("encrypt", "Encrypt private key files in place with a passphrase", keyfile.GetNewPassphrase),
		change,
		newKeyRewriteCommand("decrypt", "Remove the encryption of private key files in place", func() (string, error) { return "", nil }))
}

func newKeyRewriteCommand(name, summary string, getNewPassphrase func() (string, error)) *cobra.Command {
	return &cobra.Command{
		Use:   name + " FILE...",
		Short: summary,
		Long:  summary + ".\n\n" + passphraseHelp,
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			passphrase, err := getNewPassphrase()
			if err != nil {
				return markUsageError(err)
			}
			warnings, err := keyfile.Rewrite(passphrase, paths...)
			printWarnings(command, warnings)
			if name == "encrypt" && errors.Is(err, keyfile.ErrWrongPassphrase) {
				err = fmt.Errorf("%w; the key is encrypted already, so use \"petrel key change-passphrase\"", err)
			}
			return markUsageError(err)
		},
	}
}
