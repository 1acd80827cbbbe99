// Package historytest runs networks with a long history, which it generates offline.
// With -round-count 262800 it measures the cost of five years, as journal/age.md describes.
package historytest
