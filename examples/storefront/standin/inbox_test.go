package standin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/halden-market/fletch/client"
)

func TestAnInboxKeepsSignedMessagesOnce(t *testing.T) {
	secret, other := "whsec_"+strings.Repeat("A", 32), "whsec_"+strings.Repeat("B", 32)
	inbox, err := NewInbox(client.Endpoint{Name: "warehouse", Secret: secret})
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range []struct {
		id, secret, signed, sent string
		status                   int
	}{
		{"1", secret, `"<first>"`, `"<first>"`, http.StatusOK},
		{"1", secret, `"<first>"`, `"<first>"`, http.StatusOK},
		{"2", other, `"forged"`, `"forged"`, http.StatusUnauthorized},
		{"3", secret, `"second"`, `"forged"`, http.StatusUnauthorized},
	} {
		signer, _ := standardwebhooks.NewWebhook(m.secret)
		now := time.Now()
		signature, _ := signer.Sign(m.id, now, []byte(m.signed))
		request, answer := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(m.sent)), httptest.NewRecorder()
		request.Header = http.Header{"Webhook-Id": {m.id}, "Webhook-Timestamp": {fmt.Sprint(now.Unix())}, "Webhook-Signature": {signature}}
		inbox.Receive(answer, request)
		if answer.Code != m.status {
			t.Errorf("%v got %d", m, answer.Code)
		}
	}
	page := httptest.NewRecorder()
	inbox.Show(page, nil)
	if text := page.Body.String(); strings.Count(text, "&lt;first&gt;") != 1 || strings.Contains(text, "forged") {
		t.Errorf("the inbox shows\n%s", text)
	}
}
