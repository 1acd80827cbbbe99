package archive

const (
	RecordName         = recordName
	ScrubInterval      = scrubInterval
	MaxEvidencePerKind = maxEvidencePerKind
)

var ErrDamaged = errDamaged
