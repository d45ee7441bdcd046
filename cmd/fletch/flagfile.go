package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/internal/shell/plaintext"
)

const configFlag = "config"

// configAsRead is the variable in which a proxy that executes itself anew passes on the text of its config file, which may have changed since.
const configAsRead = "FLETCH_CONFIG_AS_READ"

// fillFlags sets the flags that the command line left out, from the environment
// and then from the config file. The file may also name any of the known flags,
// so that one file serves both fletch init and fletch serve. It returns the file's text.
func fillFlags(flags, known *pflag.FlagSet) (text string, err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "FLETCH_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed && err == nil {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	path := flags.Lookup(configFlag).Value.String()
	if err != nil || path == "" {
		return "", err
	}
	text, passedOn := os.LookupEnv(configAsRead)
	if !passedOn {
		read, err := plaintext.ReadFile(path)
		if err != nil {
			return "", err
		}
		text = string(read)
	}
	var file map[string]any
	if err := toml.Unmarshal([]byte(text), &file); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	for name, value := range file {
		if known.Lookup(name) == nil {
			return "", fmt.Errorf("%s: fletch serve has no flag %q", path, name)
		}
		switch value.(type) {
		case string, bool, int64, float64:
		default: // a list or a table would become text
			if _, isList := value.([]any); !isList || known.Lookup(name).Value.Type() != "stringSlice" {
				return "", fmt.Errorf("%s: %s takes no such value as %v", path, name, value)
			}
		}
		if flag := flags.Lookup(name); flag != nil && !flag.Changed {
			if err := flags.Set(name, flagText(value)); err != nil {
				return "", fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return text, nil
}

func flagText(value any) string {
	list, isList := value.([]any)
	if !isList {
		return fmt.Sprint(value)
	}
	var items []string
	for _, item := range list {
		items = append(items, fmt.Sprint(item))
	}
	return strings.Join(items, ",")
}
