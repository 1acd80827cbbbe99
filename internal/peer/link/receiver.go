package link

import "time"

const (
	// A peer's incoming link counts as full above maxReceiverDelay.
	maxReceiverDelay = 25 * time.Millisecond
	// Each sample multiplies the rate to a peer by receiverBackoff if its link is full, and otherwise by receiverGrowth.
	receiverBackoff = 0.88
	receiverGrowth  = 1.15
	// The rate to a peer stays above the link's rate divided by maxReceiverDivisor.
	maxReceiverDivisor = 32
)

// receiverLimit slows the writes to a peer whose incoming link is full. Several senders can fill
// it together, and the lost packets would stall their connections for seconds.
type receiverLimit struct {
	rate, tokens float64 // No limit applies while rate is 0.
	// admittedRate is a moving average over about four samples, and admittedSize counts the bytes since the last one.
	admittedRate, admittedSize float64
}

func (l *receiverLimit) addSample(delay time.Duration, linkRate float64) {
	l.admittedRate, l.admittedSize = 0.75*l.admittedRate+0.25*l.admittedSize/SampleInterval.Seconds(), 0
	switch {
	case delay > maxReceiverDelay && l.rate == 0:
		l.rate, l.tokens = max(receiverBackoff*l.admittedRate, 4*linkRate/maxReceiverDivisor), 0
	case delay > maxReceiverDelay:
		l.rate = max(receiverBackoff*l.rate, linkRate/maxReceiverDivisor)
	case l.rate > linkRate:
		l.rate = 0
	default:
		l.rate *= receiverGrowth
	}
}

func (l *receiverLimit) refillTokens(elapsed time.Duration, writeSize float64) {
	l.tokens = min(l.tokens+l.rate*elapsed.Seconds(), max(l.rate*burstDuration.Seconds(), writeSize))
}

func (l *receiverLimit) chargeWrite(size float64) {
	l.tokens, l.admittedSize = l.tokens-size, l.admittedSize+size
}

func (l *receiverLimit) isExhausted() bool { return l.rate > 0 && l.tokens <= 0 }
