// Audit checks Fletch's promises from outside, through its public API alone. See README.md.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"fletchaudit/check"
	"fletchaudit/dev"
	"fletchaudit/load"
	"fletchaudit/record"
)

const usage = `usage:
  audit dev [flags] [-- flags of fletch dev]   start a cluster on this machine, load it and harm it
  audit cluster [flags] URL...                 load a cluster that somebody else harms
  audit recover [flags] [-- the same]          start one, strand some shelves under load, and recover them
  audit check RECORD                           check a saved record again`

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // The first signal ends the load, and the second the program.
	verdict, err := judge(ctx, os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	fmt.Print(verdict)
	if !verdict.OK() {
		os.Exit(1)
	}
}

func judge(ctx context.Context, args []string) (*check.Verdict, error) {
	if len(args) > 0 && args[0] == "recover" {
		return auditRecovery(args[1:])
	}
	rec, err := obtain(ctx, args)
	if err != nil {
		return nil, err
	}
	return check.Record(rec), nil
}

func obtain(ctx context.Context, args []string) (*record.Record, error) {
	switch {
	case len(args) > 0 && args[0] == "dev":
		return onOneMachine(ctx, args[1:])
	case len(args) > 0 && args[0] == "cluster":
		return onCluster(ctx, args[1:])
	case len(args) == 2 && args[0] == "check":
		return record.Load(args[1])
	}
	return nil, errors.New(usage)
}

func onOneMachine(ctx context.Context, args []string) (*record.Record, error) {
	flags := flag.NewFlagSet("audit dev", flag.ExitOnError)
	fletch := flags.String("fletch", "bin/fletch", "the `program` to audit")
	dir := flags.String("dir", "audit-run", "a new `folder` for the cluster, its logs and the record")
	rate := flags.Float64("rate", 1000, "operations a second")
	chosen := flags.String("faults", "", "faults in order, with commas between (default: the usual ones, shuffled): "+strings.Join(dev.Faults(), " "))
	upgrade := flags.String("upgrade", "", "the `program` that fleet-roll changes to (default: the same)")
	_ = flags.Parse(args)
	faults, err := dev.Choose(cmp.Or(*chosen, strings.Join(dev.Usual(), ",")))
	if err != nil {
		return nil, err
	}
	cluster, err := dev.Start(*fletch, *dir, flags.Args()...)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	cluster.Upgrade = *upgrade
	return play(cluster.Client, cluster.Proxies(), *rate, filepath.Join(*dir, "record.json.gz"), func(run *load.Run, rec *record.Record) {
		cluster.Harm(ctx, faults, run, rec)
	})
}

func onCluster(ctx context.Context, args []string) (*record.Record, error) {
	flags := flag.NewFlagSet("audit cluster", flag.ExitOnError)
	ca := flags.String("ca", "", "a `file` with the cluster's certificate authority")
	tokenFile := flags.String("token-file", "", "a `file` with an admin token")
	path := flags.String("record", "record.json.gz", "the `file` to save the record in")
	rate := flags.Float64("rate", 1000, "operations a second")
	calm := flags.Duration("calm", 10*time.Second, "how long the load runs before faults may start")
	notes := flags.String("notes", "", "a `file` in which the partitions and clock jumps are noted as they happen")
	length := flags.Duration("for", 5*time.Minute, "how long it runs after that")
	_ = flags.Parse(args)
	client, proxies, err := connect(*ca, *tokenFile, flags.Args())
	if err != nil {
		return nil, err
	}
	rushes := make(chan os.Signal, 1)
	signal.Notify(rushes, syscall.SIGUSR1)
	return play(client, proxies, *rate, *path, func(run *load.Run, rec *record.Record) {
		go func() {
			for range rushes {
				run.Rush()
			}
		}()
		time.Sleep(*calm)
		from := client.Now()
		log.Print("faults may start")
		select {
		case <-ctx.Done():
		case <-time.After(*length):
		}
		noted, err := readNotes(*notes, client.At, client.Now())
		if err != nil {
			rec.Troubles = append(rec.Troubles, err.Error())
		}
		rec.Faults = append(noted, record.Fault{Name: record.Outside, From: from, To: client.Now()})
	})
}

func connect(ca, tokenFile string, urls []string) (*load.Client, []load.Proxy, error) {
	token, err := os.ReadFile(tokenFile)
	if err != nil || len(urls) == 0 {
		return nil, nil, errors.Join(errors.New("give -token-file, and the proxies' URLs"), err)
	}
	trust := new(tls.Config)
	if ca != "" {
		pem, err := os.ReadFile(ca)
		if trust.RootCAs = x509.NewCertPool(); !trust.RootCAs.AppendCertsFromPEM(pem) {
			return nil, nil, errors.Join(fmt.Errorf("%s has no certificate", ca), err)
		}
	}
	client := load.NewClient(strings.TrimSpace(string(token)), trust)
	proxies := make([]load.Proxy, len(urls))
	for i, url := range urls {
		if proxies[i], err = client.Identify(url); err != nil {
			return nil, nil, err
		}
	}
	return client, proxies, nil
}

// play records traffic for as long as harm takes, and then a last reading of everything.
func play(client *load.Client, proxies []load.Proxy, rate float64, path string, harm func(*load.Run, *record.Record)) (*record.Record, error) {
	run, err := load.Prepare(client, proxies)
	if err != nil {
		return nil, err
	}
	rec := &record.Record{Troubles: run.ProbeEdges()}
	endWatch := client.Watch(proxies)
	playing, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		harm(run, rec)
		log.Print("faults must be over; the last reading follows")
	}()
	run.Play(playing, rate)
	if rec.Ops, err = run.Close(); err != nil {
		rec.Troubles = append(rec.Troubles, err.Error())
	}
	rec.Lapses = endWatch()
	return rec, rec.Save(path)
}
