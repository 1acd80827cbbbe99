// Petrel is a verifiable mixnet. This command sets up and runs operators, submits
// payloads, and verifies published rounds. Run "petrel help" for the commands.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"petrel.example/petrel/internal/tool/localcluster"
)

func main() {
	localcluster.ExitWithParent()
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to stop, and a second one ends the process.
	context.AfterFunc(ctx, restoreSignals)
	os.Exit(executeCommand(ctx, newRootCommand(), os.Args[1:]))
}
