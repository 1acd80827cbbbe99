package mixer

import (
	"fmt"

	"petrel.example/petrel/internal/machine/cascade/job"
)

// DescribeFile returns the kind and the producer of file, for a trace.
func DescribeFile(file job.File) string {
	return fmt.Sprintf("%s of operator %d", fileKinds[file.Kind].name, file.Operator)
}
