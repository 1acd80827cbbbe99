package replication

import (
	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/service/archive"
)

const (
	SurveyInterval = surveyInterval
	PartSize       = partSize
)

func EncodeInventory(contents *archive.Contents) string {
	return string(canonical.EncodeJSON(buildInventory(contents)))
}
