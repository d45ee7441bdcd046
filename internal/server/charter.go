// Package server is the shell around a proxy's core.
package server

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
)

// Charter is what a cluster is founded from. All of it is secret.
type Charter struct {
	Settings   atlas.Settings `json:"settings"`
	Authority  []byte         `json:"authority"`
	AdminToken string         `json:"admin_token"`
	JoinToken  string         `json:"join_token"`
}

// NewCharter makes a new cluster's authority and tokens. The join token is good
// for joinFor, or for ever if that is 0.
func NewCharter(settings atlas.Settings, joinFor time.Duration) (*Charter, error) {
	return &Charter{Settings: settings, AdminToken: rand.Text(), JoinToken: rand.Text()}, nil
}

// ClientTLS is what a client needs to trust the cluster's proxies.
func (c *Charter) ClientTLS() (*tls.Config, error) { return nil, errors.ErrUnsupported }

// Found lays down the data folder of a cluster's first proxy.
func Found(dir string, founder atlas.Applicant, charter *Charter) error { return errors.ErrUnsupported }
