// Petrel is a verifiable mixnet. This command sets up and runs operators, submits
// payloads, and verifies published rounds. Run "petrel help" for the commands.
package main

import (
	"os"

	"petrel.example/petrel/internal/tool/localcluster"
)

func main() {
	localcluster.ExitWithParent()
	os.Exit(executeCommand(configureProcess(), newRootCommand(), os.Args[1:]))
}
