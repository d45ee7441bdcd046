package client

import "time"

// NewInformed makes a client that has just heard the epoch, so that a test of a write's attempts sees no read before them.
func NewInformed(config Config) (*Client, error) {
	c, err := New(config)
	if err == nil {
		c.epoch.last.Store(&toldEpoch{at: time.Now()})
	}
	return c, err
}

// AgeCorrection makes it seem that the cluster last told the time a minute ago.
func AgeCorrection() { deviceClock.heard.Store(new(time.Now().Add(-time.Minute))) }
