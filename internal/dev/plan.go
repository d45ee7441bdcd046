package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/world"
)

// plan is what a cluster's folder remembers, so that it can be resumed.
type plan struct {
	Regions int     `json:"regions"`
	Proxies int     `json:"proxies"`
	Bundle  *Bundle `json:"bundle"`
	Specs   []Spec  `json:"specs"`
	// Founding is set until the cluster has formed. Until then it has no data, and each start confirms the first proxy's disk.
	Founding bool `json:"founding,omitempty"`
}

const planFile = "plan.json"

// planFor reads the plan in the options' folder or makes one, and reserves its ports.
func planFor(options Options, ports *loopback.Ports) (p *plan, resumed bool, err error) {
	if options.Settings == (atlas.Settings{}) {
		options.Settings = atlas.DefaultSettings()
	}
	saved, err := os.ReadFile(filepath.Join(options.Dir, planFile))
	if errors.Is(err, fs.ErrNotExist) {
		p, err = newPlan(options, ports)
		return p, false, err
	}
	if err == nil {
		err = json.Unmarshal(saved, &p)
	}
	if err != nil {
		return nil, false, fmt.Errorf("reading the cluster in %s: %w", options.Dir, err)
	}
	return p, true, p.resume(options, ports)
}

func newPlan(options Options, ports *loopback.Ports) (*plan, error) {
	regions := world.Regions()
	if options.Regions < 1 || options.Regions > len(regions) || options.Proxies < 1 {
		return nil, fmt.Errorf("a cluster has 1 to %d regions, each of at least one proxy", len(regions))
	}
	bundle, err := NewBundle(options.Settings)
	if err != nil {
		return nil, err
	}
	p := &plan{Regions: options.Regions, Proxies: options.Proxies, Bundle: bundle, Founding: true}
	for _, region := range regions[:options.Regions] {
		for range options.Proxies {
			if _, err := p.add(region.Name, ports); err != nil {
				return nil, err
			}
		}
	}
	return p, nil
}

func (p *plan) resume(options Options, ports *loopback.Ports) error {
	if p.Regions != options.Regions || p.Proxies != options.Proxies || p.Bundle.Settings != options.Settings {
		return fmt.Errorf("%s holds a cluster of %d regions of %d proxies with other settings or another shape: ask for the same, or use another folder",
			options.Dir, p.Regions, p.Proxies)
	}
	for _, spec := range p.Specs {
		if err := errors.Join(ports.Reserve(spec.Port), ports.Reserve(spec.PeerPort)); err != nil {
			return fmt.Errorf("is %s of %s still running? %w", spec.Name, options.Dir, err)
		}
	}
	return nil
}

// add plans one more proxy in a region.
func (p *plan) add(region string, ports *loopback.Ports) (spec Spec, err error) {
	number := 1
	for _, other := range p.Specs {
		if other.Region == region {
			number++
		}
	}
	spec = Spec{Name: fmt.Sprintf("%s-%d", region, number), Region: region, Host: loopback.Host}
	if spec.Port, err = ports.Take(); err != nil {
		return spec, err
	}
	if spec.PeerPort, err = ports.Take(); err != nil {
		return spec, err
	}
	p.Specs = append(p.Specs, spec)
	return spec, nil
}

// seeds picks the first proxy and some more proxies, spread over the regions so that
// few faults can take them all.
func (p *plan) seeds() []Spec {
	const most = 16
	var seeds []Spec
	step := (len(p.Specs) + most - 1) / most
	for i := 0; i < len(p.Specs); i += step {
		seeds = append(seeds, p.Specs[i])
	}
	return seeds
}

func (p *plan) save(dir string) error { return writeJSON(filepath.Join(dir, planFile), p) }
