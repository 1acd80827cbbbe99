package transcript

import (
	"context"
	"fmt"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
)

// CheckMirroredRound returns nil if Options.Mirror has the signed header and manifest of round number, and each file
// of that manifest at its full size.
func (f *Fetcher) CheckMirroredRound(ctx context.Context, number uint64) error {
	location := wire.FormatRoundLocation(f.mirror.Locate(ctx), number)
	manifest, header, err := f.fetchManifest(ctx, location, "")
	if err != nil {
		return err
	} else if header.Round != number {
		return published.ErrOtherHeader
	}
	for _, entry := range manifest.Files {
		if err := fetch.CheckFileSize(ctx, f.httpClient, location+"/"+entry.Name, entry.Size); err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	return nil
}
