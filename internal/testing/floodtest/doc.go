// Package floodtest sends one operator's intake machine, store and services the largest
// flood that its quotas admit from four of nine operators.
package floodtest
