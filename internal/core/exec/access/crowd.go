package access

import "github.com/halden-market/fletch/internal/core/object"

// On a swamped shelf, one user in crowdSample stands for as many, for each object that has crowdFrom users a second.
// She is chosen by who she is, so she still counts only once.
const (
	crowdSample = 8
	crowdFrom   = crowdSample * Hot
)

// weight is how many uses of an object one stands for. It is 0 if that one is left out.
func (s *Stats) weight(u *Use, user object.Caller) float32 {
	switch {
	case !s.Swamped || user == 0 || u.rate.rate < crowdFrom:
		return 1
	case user%crowdSample == 0:
		return crowdSample
	}
	return 0
}
