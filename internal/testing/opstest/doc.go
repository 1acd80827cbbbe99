// Package opstest runs the procedures of docs/operations.md and the files of
// deploy/ against real operator processes. It holds only tests.
package opstest
