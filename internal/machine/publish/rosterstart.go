package publish

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// CreateRosterRecords returns the records of a publisher that starts after header, the last one of the previous
// roster. configuration is that of header. getRecord reads the operator's earlier store, if it has one.
func CreateRosterRecords(
	header protocol.SignedHeader, configuration *protocol.Configuration, getRecord func(key string) []byte,
) (map[string][]byte, error) {
	records := map[string][]byte{amendmentsKey: machine.Encode(configuration.Amendments(header.Round))}
	var published protocol.SignedHeader
	if stored := getRecord(publishedKey); stored != nil {
		if err := machine.Decode(stored, &published); err != nil {
			return nil, err
		}
		records[publishedKey] = stored // It describes the archive, which stays.
	}
	if published.Round < header.Round {
		records[machine.FormatRoundKey(certifiedPrefix, header.Round)] = machine.Encode(header)
	}
	return records, nil
}

// AdoptLastHeader takes the verified last header of this roster as if a peer had sent it, which none does after its
// restart. amendments are those of header.
func (p *Publisher) AdoptLastHeader(header protocol.SignedHeader, amendments []protocol.AdoptedAmendment) {
	p.adoptHeaders(Headers{[]protocol.SignedHeader{header}, amendments})
	p.advance()
}
