package agent

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

// Created is a cluster that a fletch program has made.
type Created struct {
	// Bundle lacks the authority's key, which stays in the first proxy's folder.
	Bundle dev.Bundle
	// Baseline is set if the program is older than access rules, priorities and confirmed disks.
	Baseline bool
}

// Create has this machine's program lay down the folder of the roster's only proxy, with fletch init.
// A program of another commit may not be able to read a folder that the lab has written.
func (h *Host) Create(roster Roster, created *Created) error {
	h.creating.Lock()
	defer h.creating.Unlock()
	if h.created == nil {
		made, err := h.create(&roster)
		if err != nil {
			return fmt.Errorf("fletch init: %w", err)
		}
		h.created = made
	}
	*created = *h.created
	return nil
}

func (h *Host) create(roster *Roster) (*Created, error) {
	if err := checkSpecs(roster.Proxies...); err != nil || len(roster.Proxies) != 1 {
		return nil, fmt.Errorf("bad roster: %+v", roster.Proxies)
	}
	site, err := h.siteOf(roster)
	if err != nil {
		return nil, err
	}
	first := roster.Proxies[0]
	args := []string{
		"init", "--name", first.Name, "--region", first.Region, "--data", filepath.Join(site.Dir, first.Name),
		"--advertise-url", site.URL(first), "--advertise-addr", first.PeerAddr(), "--plain-http=" + strconv.FormatBool(!site.TLS), "--json",
	}
	command := exec.CommandContext(h.agent.ctx, site.Binary, append(args, settingsArgs(roster.Bundle.Settings)...)...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	return parseCreated(output, roster.Bundle.Settings)
}

func settingsArgs(s atlas.Settings) []string {
	args := []string{"--replicas", strconv.Itoa(s.Replicas), "--receipts", s.Receipts.String()}
	if s.Placement == atlas.Pull {
		args = append(args, "--placement", "pull")
	}
	return args
}

func parseCreated(output []byte, settings atlas.Settings) (*Created, error) {
	var told struct {
		Name       string `json:"name"`
		Authority  string `json:"ca_file"`
		AdminToken string `json:"admin_token"`
		JoinToken  string `json:"join_token"`
	}
	if err := json.Unmarshal(output, &told); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(told.Authority)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s has no certificate", told.Authority)
	}
	created := &Created{Bundle: dev.Bundle{Settings: settings, AdminToken: told.AdminToken, JoinToken: told.JoinToken}, Baseline: told.Name == ""}
	created.Bundle.Authority.Certificate = block.Bytes
	return created, nil
}
