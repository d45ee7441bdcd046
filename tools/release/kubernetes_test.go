package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"sigs.k8s.io/yaml"
)

// decode reads a file's documents into Kubernetes' own types, and refuses any field that they lack.
func decode(t *testing.T, name string, objects ...any) {
	documents := strings.Split(string(must(os.ReadFile(repository+"/deploy/kubernetes/"+name))), "\n---\n")
	if len(documents) != len(objects) {
		t.Fatalf("%s has %d documents", name, len(documents))
	}
	for i, document := range documents {
		if err := yaml.UnmarshalStrict([]byte(document), objects[i]); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
	}
}

// expand fills in a container's arguments as the kubelet would for the first pod.
func expand(t *testing.T, c core.Container, region core.ConfigMap) (args []string) {
	for _, arg := range c.Args {
		args = append(args, regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(arg, func(reference string) string {
			name := reference[2 : len(reference)-1]
			if name == "INDEX" {
				return "0"
			}
			if region.Data[name] == "" {
				t.Errorf("region.yaml lacks %s", name)
			}
			return region.Data[name]
		}))
	}
	return args
}

func TestTheManifestsFitKubernetesAndTheProgram(t *testing.T) {
	var (
		region  core.ConfigMap
		proxies apps.StatefulSet
		first   core.PersistentVolumeClaim
		creator core.Pod
	)
	decode(t, "region.yaml", &region)
	decode(t, "fletch.yaml", new(core.Service), new(policy.PodDisruptionBudget), &proxies)
	decode(t, "init.yaml", &first, &creator)
	if want := proxies.Spec.VolumeClaimTemplates[0].Name + "-" + proxies.Name + "-0"; first.Name != want {
		t.Errorf("the cluster is created on %s, and the first pod mounts %s", first.Name, want)
	}

	fletch := unpackArchive(t) + "/fletch"
	create, serve := creator.Spec.Containers[0], proxies.Spec.Template.Spec.Containers[0]
	for _, c := range []core.Container{create, serve} {
		if c.Image != "fletch:"+version {
			t.Errorf("%s has the image %s, in release %s", c.Name, c.Image, version)
		}
		// Asked for help, the program still refuses a flag that it does not know.
		mustRun(t, ".", append([]string{fletch}, append(expand(t, c, region), "--help")...)...)
	}
	// The first pod must be the proxy whose folder was prepared.
	expect(t, strings.Join(expand(t, serve, region), " "), expand(t, create, region)[2:]...)
	if create.Args[1] != "--no-tokens" {
		t.Error("the admin token would be in the pod's log")
	}
}
