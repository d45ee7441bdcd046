package main

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"

	"fletchaudit/check"
	"fletchaudit/dev"
	"fletchaudit/salvage"
)

func auditRecovery(args []string) (*check.Verdict, error) {
	flags := flag.NewFlagSet("audit recover", flag.ExitOnError)
	fletch := flags.String("fletch", "bin/fletch", "the `program` to audit")
	dir := flags.String("dir", "audit-run", "a new `folder` for the cluster, its logs and the story")
	rate := flags.Float64("rate", 200, "calls a second")
	var how dev.Stranding
	flags.BoolVar(&how.Regions, "regions", false, "kill two whole regions, and not just most voters of one shelf")
	flags.BoolVar(&how.Rough, "rough", false, "interrupt the command, and crash the surviving voters while it works")
	_ = flags.Parse(args)
	cluster, err := dev.Start(*fletch, *dir, flags.Args()...)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	story, err := salvage.Play(cluster.Client, cluster.Proxies(), *rate, func(hotKey string, s *salvage.Story) {
		cluster.Strand(hotKey, how, s)
	})
	if err != nil {
		return nil, err
	}
	text, _ := json.Marshal(story)
	return salvage.Judge(story), os.WriteFile(filepath.Join(*dir, "story.json"), text, 0o600)
}
