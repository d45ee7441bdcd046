package tracing

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
)

const (
	tracesPath = "/v1/traces"

	baseVariable  = "OTEL_EXPORTER_OTLP_ENDPOINT"
	exactVariable = "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"
)

// collector is the URL to which traces are posted, or nil. The variables mean what OpenTelemetry's
// specification says, and the flag comes before them.
func (c Config) collector() (*url.URL, error) {
	base, exact := os.Getenv(baseVariable), os.Getenv(exactVariable)
	switch {
	case c.Endpoint != "":
		return belowBase("--trace-endpoint", c.Endpoint)
	case base+exact == "", strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true"), os.Getenv("OTEL_TRACES_EXPORTER") == "none":
		return nil, nil
	case cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL"), os.Getenv("OTEL_EXPORTER_OTLP_PROTOCOL")) == "grpc":
		return nil, errors.New("OpenTelemetry's variables ask for gRPC, and Fletch sends OTLP over HTTP: set --trace-endpoint")
	case exact != "":
		return parseCollector(exactVariable, exact)
	}
	return belowBase(baseVariable, base)
}

// belowBase adds the path of traces to a base URL, unless that has it already.
func belowBase(setting, base string) (*url.URL, error) {
	u, err := parseCollector(setting, base)
	if err == nil {
		u.Path = strings.TrimSuffix(strings.TrimRight(u.Path, "/"), tracesPath) + tracesPath
	}
	return u, err
}

func parseCollector(setting, text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%s is a URL like http://collector:4318, not %q", setting, text)
	}
	if u.RawQuery != "" || u.User != nil {
		return nil, fmt.Errorf("%s has a query or a user, which would not be sent: put credentials in OTEL_EXPORTER_OTLP_HEADERS", setting)
	}
	u.Path = cmp.Or(u.Path, "/")
	return u, nil
}
