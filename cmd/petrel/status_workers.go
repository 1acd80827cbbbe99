package main

import (
	"fmt"
	"io"

	"petrel.example/petrel/internal/pool"
)

// printWorkers writes a table of the pools' workers, if there are any.
func printWorkers(table io.Writer, operators []operatorStatus) {
	header := "\nOPERATOR\tWORKER\tSTATE\tCORES\tMEMORY LIMIT\tPEAK MEMORY\tFREE DISK\tLAN SENT\tLAN RECEIVED\n"
	for _, operator := range operators {
		if operator.Status == nil {
			continue
		}
		workers := operator.Status.Workers
		for _, w := range workers[:min(len(workers), pool.MaxWorkerCount)] {
			fmt.Fprintf(table, "%s%d\t%s\t%s\t%d", header, operator.Index, escapeText(w.Name), escapeText(string(w.State)), w.CoreCount)
			for _, size := range []uint64{w.MemoryLimitBytes, w.PeakRSSBytes, w.DiskFreeBytes, w.LANBytesSent, w.LANBytesReceived} {
				fmt.Fprintf(table, "\t%.2f GB", float64(size)/1e9)
			}
			fmt.Fprintln(table)
			header = ""
		}
	}
}
