//go:build !linux

package parallel

// setNiceness does nothing where a nice value applies to the whole process.
func setNiceness(int) {}
