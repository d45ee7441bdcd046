package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/shell/erasure"
	"github.com/halden-market/fletch/internal/shell/plaintext"
	"github.com/halden-market/fletch/internal/shell/restart"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
	"github.com/halden-market/fletch/internal/shell/server"
	"github.com/halden-market/fletch/internal/shell/tracing"
)

const defaultDataFolder = "/var/lib/fletch"

func init() { commands = append(commands, newServe) }

// serveOptions are the flags of fletch serve.
type serveOptions struct {
	server.Config
	configFile, joinTokenFile string
	configText                string
	logLevel, logFormat       string
}

func newServe() *cobra.Command {
	var o serveOptions
	cmd := &cobra.Command{
		Use:     "serve",
		GroupID: groupRun,
		Short:   "Run one proxy",
		Long: `Run one proxy. With an empty data folder it joins a cluster; after that the folder
knows who it is.

SIGTERM makes it hand over its shelves and finish its clients' requests first.
Ctrl-C stops it at once, which is just as safe.

Every flag can also come from the environment (--join-token is FLETCH_JOIN_TOKEN)
or from a TOML file (join-token = "..."), in that order.`,
		Example: `  fletch serve --data /var/lib/fletch
  fletch serve --name tokyo-1 --region tokyo --join osaka-1.example.net:7200 --join-token-file token
  fletch serve --config /etc/fletch/fletch.toml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.complete(cmd.Flags()); err != nil {
				return err
			}
			defer o.DrainLog()
			runtimetune.Tune(o.Memory.Heap())
			ctx := untilSignal()
			if err := server.Run(ctx, o.Config); !errors.Is(err, server.ErrRestart) {
				return err
			}
			return o.execAnew(ctx)
		},
	}
	o.addFlags(cmd.Flags())
	return cmd
}

// addProxyFlags adds those that fletch init has too.
func (o *serveOptions) addProxyFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar(&o.configFile, configFlag, "", "a TOML `file` with more flags")
	flags.StringVar(&o.Dir, "data", defaultDataFolder, "the data `folder`")
	flags.StringVar(&o.Self.Name, "name", "", "the proxy's `name`, unique in its cluster")
	flags.StringVar(&o.Self.Region, "region", "", "the `name` of its region: proxies that are close and may fail together")
	flags.StringVar(&o.Listen, "listen", "", "the `address` for clients (default: the advertised port, or :"+server.DefaultPort+")")
	flags.StringVar(&o.PeerListen, "peer-listen", "", "the `address` for proxies (default: the advertised port, or :"+server.DefaultPeerPort+")")
	flags.StringVar(&o.Self.URL, "advertise-url", "", "the `URL` at which clients reach it (default: from the host name and --listen)")
	flags.StringVar(&o.Self.Addr, "advertise-addr", "", "the `address` at which proxies reach it (default: from the host name and --peer-listen)")
	// Plain HTTP spares TLS, which is about 6 KiB of a connection's 13. The CPU that it saves was not
	// measured by itself. It is off because tokens could be overheard. Turn it on only on loopback, or
	// behind a front end that ends TLS on a network that you trust. See journal/http-server.md.
	flags.BoolVar(&o.PlainHTTP, "plain-http", false, "serve clients without TLS, so that their tokens travel in the clear")
}

func (o *serveOptions) addFlags(flags *pflag.FlagSet) {
	o.addProxyFlags(flags)
	flags.StringSliceVar(&o.Seeds, "join", nil, "peer `addresses` of some members, for joining with an empty folder, or catching up with an old one")
	flags.StringVar(&o.JoinToken, "join-token", "", "the `token` that lets it join")
	flags.StringVar(&o.joinTokenFile, "join-token-file", "", "a `file` with that token, which keeps it out of the process list")
	flags.StringVar(&o.CertFile, "tls-cert", "", "a `file` with the certificate for clients (default: one from the cluster's authority)")
	flags.StringVar(&o.KeyFile, "tls-key", "", "the `file` with that certificate's key")
	flags.StringSliceVar(&o.TLSNames, "tls-name", nil, "more `hosts` for the certificate from the cluster's authority")
	flags.Var(memoryFlag{&o.Memory}, "memory", "the most memory to use, such as 4GiB (default: 75% of the machine's or the cgroup's)")
	flags.IntVar(&o.Limits.Connections, "max-connections", 0, "the most client connections at once (default: 8192 for each GiB of --memory, up to 100000)")
	addEraseWithinFlag(flags, &o.EraseWithin)
	flags.StringVar(&o.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&o.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&o.Tracing.Endpoint, "trace-endpoint", "", "the `URL` of an OpenTelemetry collector, for OTLP over HTTP (default: by OTEL_EXPORTER_OTLP_ENDPOINT, or no traces)")
	flags.Float64Var(&o.Tracing.Sample, "trace-sample", tracing.DefaultSample, "the `share` to trace of the operations that come without a traceparent")
	flags.IntVar(&o.Tracing.Limit, "trace-limit", tracing.DefaultLimit, "the most `traces` a second: of that share, for services that ask, and for users who do")
	flags.BoolVar(&o.Emulate, "emulate", false, "for tests: add the world's delays, and let admins switch on faults")
	flags.BoolVar(&o.NoDelays, "no-delays", false, "with --emulate, leave the delays to the network")
}

func addEraseWithinFlag(flags *pflag.FlagSet, within *time.Duration) {
	flags.DurationVar(within, "erase-within", erasure.DefaultWithin, "how long a deleted or overwritten value may stay on a disk; it must outlast the cluster's receipts")
}

func (o *serveOptions) complete(flags *pflag.FlagSet) (err error) {
	if o.configText, err = fillFlags(flags, flags); err != nil {
		return err
	}
	if err := place.Existing("--data", o.Dir); err != nil {
		return err
	}
	if least := erasure.LeastWithin(0); o.EraseWithin < least {
		return fmt.Errorf("--erase-within is at least %v, and more by the time for which the cluster keeps receipts", least)
	}
	o.JoinToken = plaintext.Trim(o.JoinToken)
	if o.joinTokenFile != "" && o.JoinToken == "" {
		if o.JoinToken, err = plaintext.ReadValue(o.joinTokenFile); err != nil {
			return err
		}
	}
	if o.Memory, err = memoryOfEach(o.Memory, 1); err != nil {
		return err
	}
	if err := o.Check(); err != nil {
		return err
	}
	out := newLogWriter()
	o.DrainLog = out.drain
	o.Log, err = newLogger(out, o.logLevel, o.logFormat)
	return err
}

// execAnew starts the proxy again with the settings that it has, unless it has been told to stop meanwhile.
func (o *serveOptions) execAnew(ctx context.Context) error {
	o.DrainLog()
	signal.Reset(os.Interrupt, syscall.SIGTERM) // so that none is lost with this memory
	if ctx.Err() != nil {
		return nil
	}
	if err := errors.Join(os.Setenv(configAsRead, o.configText), os.Setenv("FLETCH_JOIN_TOKEN", o.JoinToken)); err != nil {
		return err
	}
	return fmt.Errorf("cannot execute itself anew: %w", restart.Exec(os.Environ()))
}

func newLogger(out *logWriter, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is debug, info, warn or error, not %q", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	var log *slog.Logger
	switch format {
	case "text":
		log = slog.New(slog.NewTextHandler(out, options))
	case "json":
		log = slog.New(slog.NewJSONHandler(out, options))
	default:
		return nil, fmt.Errorf("--log-format is text or json, not %q", format)
	}
	signal.Ignore(syscall.SIGPIPE) // or the proxy would die with the reader of its log
	go out.copyTo(os.Stderr, func(dropped int64) { log.Error("lines were dropped, since the log was not read", "lines", dropped) })
	return log, nil
}

// untilSignal is like the root command's context, but tells SIGTERM from Ctrl-C.
func untilSignal() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer signal.Stop(signals)
		if <-signals == syscall.SIGTERM {
			cancel(server.ErrStepAside)
		}
		cancel(nil)
	}()
	return ctx
}
