package rest

import (
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/workload"
)

// Tokens are shoppers' own JWTs, by their subjects. They are signed beforehand, and no proxy
// has seen one before its shopper's first operation.
type Tokens map[string]string

// SignTokens logs in all of a generator's shoppers.
func SignTokens(key *issuer.Key, shoppers *workload.Shoppers) (Tokens, error) {
	var subjects []string
	for _, at := range shoppers.Seats() {
		for number := range shoppers.CartsAt(at.Region, at.Proxy) {
			subjects = append(subjects, strconv.Itoa(number))
		}
	}
	signed, width := make([]string, len(subjects)), runtime.GOMAXPROCS(0)
	var signers errgroup.Group
	for first := range width {
		signers.Go(func() (err error) {
			for i := first; i < len(subjects) && err == nil; i += width {
				signed[i], err = SignToken(key, subjects[i])
			}
			return err
		})
	}
	err := signers.Wait()
	tokens := make(Tokens, len(subjects))
	for i, subject := range subjects {
		tokens[subject] = signed[i]
	}
	return tokens, err
}

// SignToken logs in one shopper.
func SignToken(key *issuer.Key, subject string) (string, error) {
	return key.Token(subject, 24*time.Hour, workload.Claims(subject))
}
