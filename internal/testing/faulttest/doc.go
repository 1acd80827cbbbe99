// Package faulttest tests that real operator processes under load honour every
// receipt and publish the same verified rounds on time, while they crash, stall and lose data.
package faulttest
