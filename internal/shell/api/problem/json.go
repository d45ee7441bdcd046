package problem

import (
	"encoding/json"
	"strconv"
)

// AppendJSON writes what json.Marshal would. A refusal's few fields take no reflection, since a crowd gets many.
func (p *Problem) AppendJSON(b []byte) []byte {
	special := p.Error || len(p.Versions) > 0 || p.Run != "" || len(p.Unreached) > 0 || p.Now != 0 || p.Region != "" || len(p.FollowUps) > 0
	if special {
		text, _ := json.Marshal(p) // strings, numbers and JSON of our own making
		return append(b, text...)
	}
	b = appendText(b, `{"title":`, p.Title)
	b = strconv.AppendInt(append(b, `,"status":`...), int64(p.Status), 10)
	b = appendText(b, `,"code":`, p.Code)
	b = appendText(b, `,"outcome":`, string(p.Outcome))
	b = appendText(b, `,"detail":`, p.Detail)
	if p.SureFor != "" {
		b = appendText(b, `,"sure_for":`, p.SureFor)
	}
	if p.ID != "" {
		b = appendText(b, `,"id":`, p.ID)
	}
	if p.SureWithin != nil {
		b = strconv.AppendInt(append(b, `,"sure_within_ms":`...), *p.SureWithin, 10)
	}
	return append(b, '}')
}

func appendText(b []byte, name, text string) []byte {
	b = append(b, name...)
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text)
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}
