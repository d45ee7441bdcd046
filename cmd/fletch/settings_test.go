package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/shell/memorybudget"
)

// refusal runs a command whose context has ended, so that one which takes its settings goes no further.
func refusal(t *testing.T, args ...string) string {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	root := newRoot()
	root.SetArgs(args)
	root.SetOut(io.Discard)
	if err := root.ExecuteContext(ctx); err != nil {
		return err.Error()
	}
	return ""
}

func TestServeRefusesASettingWhereverItComesFrom(t *testing.T) {
	for _, c := range [][2]string{
		{"erase-within", "-5m"}, {"erase-within", "0s"}, {"erase-within", "1m"},
		{"max-connections", "-1"}, {"max-connections", "2000000000"}, {"memory", "1PiB"},
		{"listen", "7100"}, {"listen", "localhost:"}, {"peer-listen", ":72000"}, {"join", "osaka-1"}, {"join", "osaka-1:0"}, {"join", "https://osaka-1:7200"},
		{"tls-name", "shop.example:443"}, {"tls-name", "https://shop.example"}, {"tls-cert", "chain.pem"},
	} {
		for _, source := range []string{"flag", "file", "environment"} {
			t.Run(c[0]+"="+c[1]+" by "+source, func(t *testing.T) {
				dir := filepath.Join(t.TempDir(), "data")
				args := []string{"serve", "--data", dir}
				switch source {
				case "flag":
					args = append(args, "--"+c[0]+"="+c[1])
				case "file":
					args = append(args, "--config", configFile(t, c[0]+` = "`+c[1]+`"`))
				default:
					t.Setenv("FLETCH_"+strings.ToUpper(strings.ReplaceAll(c[0], "-", "_")), c[1])
				}
				if got := refusal(t, args...); !strings.Contains(got, "--"+c[0]) {
					t.Errorf("it ends with %q", got)
				}
				if _, err := os.Stat(dir); err == nil {
					t.Error("it has made a data folder")
				}
			})
		}
	}
	for _, text := range []string{`name = ["a", "b"]`, `data = {path = "x"}`} {
		if got := refusal(t, "serve", "--config", configFile(t, text)); !strings.Contains(got, "takes no such value") {
			t.Errorf("%s ends with %q", text, got)
		}
	}
}

func configFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "fletch.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestInitRecordsOnlyWhatCanWork(t *testing.T) {
	for flags, complaint := range map[string]string{
		"--advertise-addr 0.0.0.0:7200":               "--advertise-addr",
		"--advertise-addr [::]:7200":                  "--advertise-addr",
		"--advertise-addr [::ffff:0.0.0.0]:7200":      "--advertise-addr",
		"--advertise-addr 224.0.0.1:7200":             "--advertise-addr",
		"--advertise-addr 10.0.0.256:7200":            "--advertise-addr",
		"--advertise-addr osaka-1:":                   "--advertise-addr",
		"--advertise-addr osaka-1:72000":              "--advertise-addr",
		"--advertise-addr https://osaka-1":            "--advertise-addr",
		"--advertise-url https://0.0.0.0:7100":        "--advertise-url",
		"--advertise-url https://:7100":               "--advertise-url",
		"--advertise-url https://osaka-1:0":           "--advertise-url",
		"--advertise-url https://ann:sesame@osaka-1":  "no password",
		"--advertise-url http://osaka-1:7100":         "in the clear",
		"--advertise-url http://osaka-1 --listen :80": "in the clear",
		"--listen :0":      "--advertise-url",
		"--peer-listen :0": "--advertise-addr",
		"--listen :0 --peer-listen :0 --advertise-addr osaka-1:7200 --advertise-url https://osaka-1": "",
		"--listen :https --advertise-url https://osaka-1":                                            "",
		"--advertise-addr 10-0-0-1:7200":                                                             "",
		"--advertise-addr osaka-1:7100":                                                              "a port each",
		"--listen :7000 --peer-listen 127.0.0.1:7000":                                                "a port each",
		"--listen localhost":                                                                         "--listen",
		"--receipts 1s":                                                                              "--receipts",
		"--receipts 2500000h":                                                                        "--receipts",
		"--replace-after 500ms":                                                                      "--replace-after",
		"--replace-after 2m":                                                                         "--retire-after",
		"--advertise-addr [fd00::1]:7200 --receipts 2h":                                              "",
		"--advertise-addr fletch_1.example.net.:7200":                                                "",
		"--plain-http --advertise-url https://shop.example/fletch":                                   "",
		"--advertise-url http://balancer:8080 --listen :7100":                                        "",
		"--listen 10.0.0.1:7000 --peer-listen 10.0.0.2:7000 --receipts 5s":                           "",
	} {
		dir := filepath.Join(t.TempDir(), "data")
		got := refusal(t, append([]string{"init", "--name", "osaka-1", "--region", "osaka", "--data", dir}, strings.Fields(flags)...)...)
		_, noFolder := os.Stat(dir)
		if !strings.Contains(got, complaint) || (got == "") != (complaint == "") || (noFolder == nil) != (complaint == "") {
			t.Errorf("%s ends with %q, and its folder with %v", flags, got, noFolder)
		}
	}
}

func TestNoBudgetExceedsTheMemoryThatThereIs(t *testing.T) {
	for _, c := range []struct{ given, there, want memorybudget.Budget }{
		{0, 256 << 20, 0}, {0, 512 << 20, 512 << 20}, {0, 4 << 30, 3 << 30}, {4 << 30, 4 << 30, 4 << 30}, {4 << 30, 2 << 30, 0},
	} {
		if got, err := fitMemory(c.given, 1, uint64(c.there)); got != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("%+v gives %d, with %v", c, got, err)
		}
	}
}
