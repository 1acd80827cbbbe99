package decrypt

// ClearElements lets a test see whether WriteShare uses p.
func (p *PreparedShare) ClearElements() { clear(p.elements.Slice(0, shareRowSize)) }
