package link

import "syscall"

// LimitBackoff does nothing, because macOS has no socket option for the retransmission timeout.
func LimitBackoff(syscall.Conn) {}

// RestoreBackoff does nothing, like LimitBackoff.
func RestoreBackoff(syscall.Conn) {}

// HasRetransmitted reports false, since no retransmission is counted on macOS.
func HasRetransmitted(syscall.Conn) bool { return false }
