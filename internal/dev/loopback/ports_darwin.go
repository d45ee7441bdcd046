package loopback

import "io"

// withhold holds nothing. On macOS a bound socket would keep the server out too, and
// outgoing connections get ports from 49152 up.
func withhold(int) (io.Closer, error) { return io.NopCloser(nil), nil }
