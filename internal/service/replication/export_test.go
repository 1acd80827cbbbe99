package replication

const (
	SurveyInterval = surveyInterval
	PartSize       = partSize
)
