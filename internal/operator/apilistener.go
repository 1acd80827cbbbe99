package operator

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
)

// restartListenerVariable is the environment variable with the descriptor of the API's listening socket, a space,
// and the value of api_listen for which it was opened.
const restartListenerVariable = "PETREL_RESTART_LISTENER"

// apiListener keeps the API's listening socket open across exec. All operators restart together at a roster change,
// so a refused client could fail over to none. Its connection waits in the backlog instead.
type apiListener struct {
	address  string
	listener net.Listener
	// canExec is set by RunProcess. Without an exec, a retained socket would block the port.
	canExec bool
	// restartEntries holds the environment entry of a retained socket, if there is one.
	restartEntries []string
	isRosterEnded  atomic.Bool
}

// open returns the socket that the previous program of this process has retained for address, or else a new one.
func (a *apiListener) open(address string) (_ net.Listener, err error) {
	a.address = address
	if a.listener = takeRetainedListener(address); a.listener == nil {
		a.listener, err = operatordir.Listen("api_listen", address)
	}
	return a.listener, err
}

// takeRetainedListener returns nil if no socket was retained, or if api_listen has changed since.
func takeRetainedListener(address string) net.Listener {
	descriptorText, retainedAddress, _ := strings.Cut(os.Getenv(restartListenerVariable), " ")
	descriptor, err := strconv.Atoi(descriptorText)
	if err != nil || os.Unsetenv(restartListenerVariable) != nil {
		return nil
	}
	file := os.NewFile(uintptr(descriptor), restartListenerVariable)
	defer file.Close()
	if retainedAddress != address {
		return nil
	}
	listener, _ := net.FileListener(file)
	return listener
}

// retainSocket must be called with the cause of the shutdown before the listener is closed.
// After a failure, the next program opens a new socket.
func (a *apiListener) retainSocket(cause error) {
	a.isRosterEnded.Store(errors.Is(cause, errRosterChanged))
	socket, isSocket := a.listener.(syscall.Conn)
	if !a.canExec || !isSocket || !a.isRosterEnded.Load() {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			if duplicate, err := syscall.Dup(int(descriptor)); err == nil { // Unlike the original, it survives exec.
				a.restartEntries = []string{fmt.Sprintf("%s=%d %s", restartListenerVariable, duplicate, a.address)}
			}
		})
	}
}

// getShutdownTimeout returns how long requests in progress may continue. At a roster change, none of them can still
// get a receipt, and the whole network waits.
func (a *apiListener) getShutdownTimeout() time.Duration {
	if a.isRosterEnded.Load() {
		return 250 * time.Millisecond
	}
	return shutdownTimeout
}
