package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/service/archive"
)

func newOperatorMoveArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move-archive --dir DIR --to s3://BUCKET/PREFIX",
		Short: "Move this operator's old rounds to a bucket, while it runs",
		Long: `Checks the bucket, sets archive in config.toml, and waits until the running operator
has moved all but its latest rounds. The move goes on if this command is interrupted.
It takes AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION from
the environment, and stores them in DIR. Run it again to change the credentials.`,
		Args: cobra.NoArgs,
	}
	path := addRequiredFlag(command, "dir", "the operator's `DIR`")
	location := addRequiredFlag(command, "to", "the `LOCATION`: s3://BUCKET/PREFIX, or a directory")
	command.RunE = func(*cobra.Command, []string) error {
		directory, err := operatordir.OpenConfig(*path)
		if err != nil {
			return markUsageError(err)
		}
		variables := operatordir.ReadArchiveEnvironment()
		bucket, err := setArchiveLocation(directory, strings.TrimSpace(*location), variables)
		if err != nil {
			return markUsageError(err)
		}
		if err := bucket.CheckAccess(command.Context()); err != nil {
			return fmt.Errorf("nothing was changed, because the archive cannot use %s: %w", bucket, err)
		}
		if err := directory.SaveArchive(variables); err != nil {
			return err
		}
		return waitForArchiveMove(command, directory)
	}
	return command
}

// setArchiveLocation changes the configuration of directory in memory, and returns the bucket at location.
func setArchiveLocation(
	directory *operatordir.Directory, location string, variables map[string]string,
) (bucket *archive.Bucket, err error) {
	openBucket := func() (*archive.Bucket, error) {
		resolved, err := directory.GetArchiveLocation()
		if err != nil || resolved == "" {
			return nil, err
		}
		return archive.OpenBucket(archive.BucketSettings{Location: resolved, Variables: variables, Prefix: "probe"})
	}
	previous, err := openBucket()
	if err != nil {
		return nil, err
	} else if location == "" {
		return nil, errors.New("--to is empty, expected s3://BUCKET/PREFIX or a directory")
	}
	directory.Config.Archive = location
	if !objectstore.IsBucket(location) && !strings.Contains(location, ":/") {
		if directory.Config.Archive, err = filepath.Abs(location); err != nil {
			return nil, err
		}
	}
	if bucket, err = openBucket(); err == nil && previous != nil && previous.String() != bucket.String() {
		err = fmt.Errorf("the archive is in %s already; copy its objects to %s, then edit archive in %s and restart",
			previous, bucket, directory.GetPath(operatordir.ConfigName))
	}
	return bucket, err
}

func waitForArchiveMove(command *cobra.Command, directory *operatordir.Directory) error {
	const pollInterval, reportInterval = 200 * time.Millisecond, 10 * time.Second
	ctx, reports := command.Context(), rate.Sometimes{Interval: reportInterval}
	status, err := operator.ReloadArchive(ctx, directory)
	if errors.Is(err, operator.ErrNotRunning) {
		command.PrintErrln("The operator is not running. It moves its rounds once it has started.")
		return nil
	}
	for err == nil && status.PendingCount > 0 {
		reports.Do(func() {
			command.PrintErrf("Rounds left: %d.\n", status.PendingCount)
			if status.Failure != "" {
				command.PrintErrf("The last upload failed, and will be repeated: %.400q\n", status.Failure)
			}
		})
		if err = retry.Sleep(ctx, pollInterval); err == nil {
			status, err = operator.FetchArchiveStatus(ctx, directory)
		}
	}
	if err == nil {
		command.PrintErrf("The archive is in %s. The latest %d rounds stay on local disks.\n",
			status.Location, archive.LocalRoundCount)
	}
	return err
}
