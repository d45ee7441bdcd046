package api

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func (s *Server) addAuthorityMetrics(factory promauto.Factory) {
	gauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge("fletch_authority_keepers", "Proxies that are up and have the certificate authority's key.", func() float64 {
		a := s.backend.Atlas()
		return float64(len(a.Authorities[0].Keeping(a.Roster(), atlas.Up)))
	})
	gauge("fletch_authority_rotation_seconds", "How long the rotation of the certificate authority has been under way, or 0.", func() float64 {
		if next := s.backend.Atlas().NextAuthority(); next != nil {
			return float64(s.clock.Now()-next.BeganAt) / 1000
		}
		return 0
	})
	gauge("fletch_certificate_left_seconds", "How long the certificate that clients are shown will last. It is infinite without TLS.", func() float64 {
		if s.config.TLS == nil || s.config.TLS.GetCertificate == nil {
			return math.Inf(1)
		}
		shown, err := s.config.TLS.GetCertificate(nil)
		if err != nil {
			return 0
		}
		return float64(shown.Leaf.NotAfter.UnixMilli()-int64(s.clock.Now())) / 1000
	})
}
