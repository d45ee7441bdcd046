package feeds

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

func TestAQuestionOutlastsItsPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asked object.ProxyID = 2
		page, endPage := context.WithCancel(t.Context())
		s := &Service{Config: Config{Self: 1, Ask: func(ctx context.Context, _ object.ProxyID, _ []byte) ([]byte, error) {
			<-page.Done()
			if ctx.Err() != nil {
				t.Error("the question has ended with its page")
			}
			return nil, errors.New("no answer")
		}}}

		s.askAll(page, new(feedpage.Read), []changefeed.Ask{{To: asked, Question: new(changefeed.Question)}})
		endPage()
		synctest.Wait()

		if _, noted := s.silent.Load(asked); !noted {
			t.Error("the proxy that failed to answer has not been noted")
		}
	})
}
