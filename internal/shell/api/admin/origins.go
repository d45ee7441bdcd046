package admin

import (
	"net/url"
	"strings"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func (s *Handlers) GetCORS(x *Request) *problem.Problem {
	return x.AnswerWith(client.CORS{Origins: append([]string{}, s.backend.Atlas().CORS.Origins...)})
}

func (s *Handlers) SetCORS(x *Request) *problem.Problem {
	var cors client.CORS
	if p := s.readSpec(x, &cors); p != nil {
		return p
	}
	if cors.Origins == nil {
		return problem.Invalid.Because(`the body is like {"origins": ["https://shop.example"]}`)
	}
	for _, origin := range cors.Origins {
		if origin != "*" && !isOrigin(origin) {
			return problem.Invalid.Because("an origin is * or is written as a browser sends it, like https://shop.example or http://localhost:3000, unlike %.200q", origin)
		}
	}
	if _, p := s.command(x, atlas.Command{SetCORS: &atlas.CORS{Origins: cors.Origins}}, "set origins", strings.Join(cors.Origins, ",")); p != nil {
		return p
	}
	return x.AnswerWith(cors)
}

// isOrigin refuses "null", which any page can make its origin, and whatever no browser would send.
func isOrigin(text string) bool {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || strings.Contains(text, "*") {
		return false
	}
	usualPort := u.Scheme == "https" && u.Port() == "443" || u.Scheme == "http" && u.Port() == "80"
	return !usualPort && text == strings.ToLower(u.Scheme+"://"+u.Host)
}
