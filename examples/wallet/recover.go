package main

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
)

// runRecovery finishes the withdrawals that a lost device has paid for. It needs only the seed and the login.
func runRecovery(ctx context.Context, petrel *client.Client, db *database) error {
	d, err := openDevice(petrel, db)
	if err != nil {
		return err
	}
	d.isRecovering = true
	var backups [][]byte
	if err := d.backend.postJSON(ctx, "/backups", nil, &backups); err != nil {
		return err
	}
	fmt.Println(len(backups), "unfinished withdrawals")
	var withdrawals errgroup.Group
	for _, backup := range backups {
		withdrawals.Go(func() error {
			payment, err := d.seed.decryptBackup(backup)
			if err != nil {
				return err
			}
			return printOutcome(d.withdrawCoins(ctx, payment))
		})
	}
	return withdrawals.Wait()
}
