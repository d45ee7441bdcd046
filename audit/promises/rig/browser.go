package rig

import (
	"os/exec"
	"syscall"
)

// Chromium is its program, or nothing.
func Chromium() string {
	program, _ := exec.LookPath("chromium")
	return program
}

// Browse opens a page in a browser that keeps its files in some folder, and can reach only this machine.
func Browse(program, dir, url string) (quit func(), _ error) {
	cmd := exec.Command(program, "--headless", "--no-sandbox", "--disable-gpu", "--disable-popup-blocking", "--disable-background-networking",
		"--disable-component-update", "--no-first-run", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--user-data-dir="+dir, url)
	cmd.Env = append(Environment(), "HOME="+dir)
	if err := Spawn(cmd); err != nil {
		return nil, err
	}
	return func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
	}, nil
}
