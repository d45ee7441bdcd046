package standin

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/halden-market/fletch/client"
)

const maxMessageBytes = 16 << 10

// Inbox takes an endpoint's messages, and shows them. It keeps each once, and only if the cluster
// has signed it. A real one would save a message before it answers, since Fletch then forgets it.
type Inbox struct {
	name     string
	verifier *standardwebhooks.Webhook

	mu       sync.Mutex
	messages []message
}

type message struct {
	ID      string
	Body    []byte
	Arrived time.Time
}

// NewInbox needs the endpoint's secret.
func NewInbox(endpoint client.Endpoint) (*Inbox, error) {
	verifier, err := standardwebhooks.NewWebhook(endpoint.Secret)
	return &Inbox{name: endpoint.Name, verifier: verifier}, err
}

// Receive takes a message.
func (in *Inbox) Receive(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
	if err != nil || in.verifier.Verify(body, r.Header) != nil {
		http.Error(w, "the signature is not right", http.StatusUnauthorized)
		return
	}
	id := r.Header.Get("webhook-id")
	in.mu.Lock()
	defer in.mu.Unlock()
	if !slices.ContainsFunc(in.messages, func(m message) bool { return m.ID == id }) {
		in.messages = append(in.messages, message{id, body, time.Now()})
	}
}

// Show lists what has arrived, newest first.
func (in *Inbox) Show(w http.ResponseWriter, _ *http.Request) {
	in.mu.Lock()
	messages := slices.Clone(in.messages)
	in.mu.Unlock()
	slices.Reverse(messages)
	render(w, "inbox", map[string]any{"Name": in.name, "Messages": messages})
}
