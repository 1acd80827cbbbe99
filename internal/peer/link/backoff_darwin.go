package link

import "syscall"

// LimitBackoff does nothing, because macOS has no socket option for the retransmission timeout.
func LimitBackoff(syscall.Conn) {}
