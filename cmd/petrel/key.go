package main

import (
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
	return newGroupCommand("key", "Encrypt and decrypt private key files",
		newKeyRewriteCommand("encrypt", "Encrypt private key files in place with a passphrase", keyfile.GetNewPassphrase),
		newKeyRewriteCommand("decrypt", "Remove the encryption of private key files in place", func() (string, error) { return "", nil }))
}

func newKeyRewriteCommand(name, summary string, getPassphrase func() (string, error)) *cobra.Command {
	return &cobra.Command{
		Use:   name + " FILE...",
		Short: summary,
		Long:  summary + ".\n\n" + passphraseHelp,
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			passphrase, err := getPassphrase()
			if err != nil {
				return markUsageError(err)
			}
			for _, path := range paths {
				if err := keyfile.Rewrite(path, passphrase); err != nil {
					return markUsageError(err)
				}
			}
			return nil
		},
	}
}
