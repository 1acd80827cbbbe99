package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"petrel.example/petrel/internal/tool/bench"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Time each cryptographic stage and check the results",
		Long: `Times each cryptographic stage on all cores, from encoded bytes to encoded bytes,
under a disposable key, and checks that the outputs equal the inputs.

"shuffle" includes its precomputation and proof. "combine" includes the
verification of all five shares. A run needs about 300 MB plus 3 kB a row.`,
		Args: cobra.NoArgs,
	}
	rowCount := command.Flags().Int("rows", 60000, "number of rows")
	isJSON := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		if *rowCount < 1 || *rowCount > bench.MaxRowCount {
			return newUsageError("--rows is %d, expected 1 to %d", *rowCount, bench.MaxRowCount)
		}
		table := command.OutOrStdout()
		if *isJSON {
			table = io.Discard
		}
		fmt.Fprintf(table, "%-18s %10s %10s\n", "stage", "wall (s)", "CPU (s)")
		report, err := bench.Run(command.Context(), *rowCount, func(name string, timing bench.Timing) {
			fmt.Fprintf(table, "%-18s %10.3f %10.3f\n", name, timing.WallSeconds, timing.CPUSeconds)
		})
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command, report)
		}
		_, err = fmt.Fprintf(table, "Rows: %d. Kernel: %s. The outputs equal the inputs.\n", report.RowCount, report.Kernel)
		return err
	}
	return command
}
