package baselines

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/lab/workload"
)

//go:embed shop.sql
var schema string

// settings suit short transactions by primary key, on data that fits in memory, and keep checkpoints
// out of a run. Commits are synchronous, except on connections that ask otherwise: see standby.
var settings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "max_connections=500",
	"synchronous_standby_names=*", "synchronous_commit=on", "wal_keep_size=4GB", "ssl=on",
	"max_wal_size=16GB", "checkpoint_timeout=30min",
	"jit=off", "enable_seqscan=off", "plan_cache_mode=force_generic_plan",
}

// FindPostgres returns the folder of PostgreSQL's server programs.
func FindPostgres() (string, error) {
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		return filepath.Dir(debian[len(debian)-1]), nil
	}
	initdb, err := exec.LookPath("initdb")
	if err != nil {
		return "", errors.New("PostgreSQL is not installed: try apt-get install postgresql")
	}
	return filepath.Dir(initdb), nil
}

// installer sets up pairs of a primary and its standby.
type installer struct {
	*site
	Config
	user      *syscall.Credential
	password  string
	identity  identity
	primaries int
}

// startPostgres starts a primary in each of the regions, with a synchronous
// standby in the nearest other region.
func startPostgres(ctx context.Context, site *site, config Config, regions []int) (database, error) {
	in := &installer{site: site, Config: config, password: rand.Text(), primaries: len(regions)}
	if err := in.makeTemplate(ctx); err != nil {
		return nil, err
	}
	db := &postgres{primaries: make([]*primary, len(regions)), onSale: map[int]bool{}, shop: compile(config.Layout), plain: config.Layout.Plain}
	for _, phase := range config.Layout.Phases {
		for _, sale := range phase.Sales {
			db.onSale[sale.Event%config.Layout.Events] = true
		}
	}
	var all errgroup.Group
	for i, region := range regions {
		all.Go(func() (err error) {
			db.primaries[i], err = in.startPair(ctx, region)
			return err
		})
	}
	return db, all.Wait()
}

func (in *installer) makeTemplate(ctx context.Context) (err error) {
	if in.identity, err = in.authority.issue("postgres"); err != nil {
		return err
	}
	passwordFile := filepath.Join(in.dir, "password")
	if err := os.WriteFile(passwordFile, []byte(in.password), 0o644); err != nil { // the folder is private
		return err
	}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		nobody, err := user.Lookup("nobody")
		if err != nil {
			return err
		}
		uid, _ := strconv.Atoi(nobody.Uid)
		gid, _ := strconv.Atoi(nobody.Gid)
		if err := errors.Join(os.Chown(in.dir, uid, gid), os.Chown(in.identity.keyFile, uid, gid)); err != nil {
			return err
		}
		in.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	return in.run(ctx, filepath.Join(in.Postgres, "initdb"), "--pgdata=template", "--no-sync", "--locale=C", "--encoding=UTF8",
		"--username=shop", "--auth=scram-sha-256", "--pwfile="+passwordFile)
}

func (in *installer) run(ctx context.Context, argv ...string) error {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir = in.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: in.user}
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", argv[0], err, output)
	}
	return nil
}

func (in *installer) url(address string) string {
	return "postgres://shop:" + in.password + "@" + address + "/postgres?sslmode=verify-full&sslrootcert=" + url.QueryEscape(in.authority.certFile)
}

func (in *installer) startPair(ctx context.Context, region int) (*primary, error) {
	name := workload.RegionName(region)
	address, err := in.startServer(ctx, name+"-primary", "")
	if err != nil {
		return nil, err
	}
	relay, err := in.relay()
	if err != nil {
		return nil, err
	}
	commit := commitTime(region, in.Layout.Regions)
	go relay.serve(address, func([]byte) (time.Duration, bool) { return commit, true })
	if _, err := in.startServer(ctx, name+"-standby", relay.Addr().String()); err != nil {
		return nil, err
	}
	if err := in.await(ctx, name+"'s standby", func() error { return createShop(ctx, in.url(address)) }); err != nil {
		return nil, err
	}
	// Reads and writes wait for no other region, and have connections enough to take 5 ms each. A flush
	// keeps its connection until the standby answers.
	size := min(max(int(in.demand(region)/200), 8), 96)
	readers, err1 := in.connect(ctx, in.url(address), size)
	writers, err2 := in.connect(ctx, in.url(address)+"&synchronous_commit=off", size)
	flushers, err3 := in.connect(ctx, in.url(address), int(commit/batchGap)+16)
	return &primary{region: region, readers: readers, writers: writers, standby: newStandby(flushers)}, errors.Join(err1, err2, err3)
}

// startServer starts a primary, or with upstream its standby.
func (in *installer) startServer(ctx context.Context, name, upstream string) (address string, err error) {
	if address, err = in.address(); err != nil {
		return "", err
	}
	if err := in.run(ctx, "cp", "-a", "template", name); err != nil {
		return "", err
	}
	if upstream != "" {
		err1 := os.WriteFile(filepath.Join(in.dir, name, "standby.signal"), nil, 0o666)
		// It has no certificate of its own, and might not be allowed to look for one in the home folder.
		setting := "primary_conninfo = '" + in.url(upstream) + "&sslcert=none'\n"
		err2 := os.WriteFile(filepath.Join(in.dir, name, "postgresql.auto.conf"), []byte(setting), 0o600)
		if err := errors.Join(err1, err2); err != nil {
			return "", err
		}
	}
	_, port, _ := net.SplitHostPort(address)
	buffersMB := 128 + in.Layout.Objects()/in.primaries/500
	argv := []string{
		filepath.Join(in.Postgres, "postgres"), "-D", name, "-p", port, fmt.Sprintf("--shared_buffers=%dMB", buffersMB),
		"--ssl_cert_file=" + in.identity.certFile, "--ssl_key_file=" + in.identity.keyFile,
	}
	for _, setting := range settings {
		argv = append(argv, "--"+setting)
	}
	return address, in.launch(name, in.user, syscall.SIGQUIT, argv...)
}

// createShop fails until the primary has a synchronous standby.
func createShop(ctx context.Context, server string) error {
	connection, err := pgx.Connect(ctx, server)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	if err := connection.QueryRow(ctx, "SELECT FROM pg_stat_replication WHERE sync_state = 'sync'").Scan(); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, schema)
	return err
}

// demand is the most operations a second that come to a region's primary.
func (in *installer) demand(home int) (rate float64) {
	for region := range in.Layout.Regions {
		if region == home || in.primaries == 1 {
			usual, sales := in.Layout.Demand(region)
			for _, sale := range sales {
				rate += usual + sale
			}
		}
	}
	return rate
}

// connect opens all the connections of a pool, and keeps them.
func (in *installer) connect(ctx context.Context, server string, size int) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(server)
	if err != nil {
		return nil, err
	}
	config.MinConns, config.MaxConns, config.MaxConnLifetime = int32(size), int32(size), 24*time.Hour
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	pool, err := pgxpool.NewWithConfig(context.WithoutCancel(ctx), config)
	if err != nil {
		return nil, err
	}
	in.onClose(pool.Close)
	return pool, in.await(ctx, "connections", func() error {
		if idle := int(pool.Stat().IdleConns()); idle < size {
			return fmt.Errorf("%d of %d are open", idle, size)
		}
		return nil
	})
}
