package baselines

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/workload"
)

// BuildEtcd returns the path of bin/etcd in the repository that the working
// folder is in, building it if need be. etcd's server has a module of its own, to
// keep its dependencies out of Fletch's.
func BuildEtcd(ctx context.Context) (string, error) {
	gomod, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("building etcd needs Go: %w", err)
	}
	root := filepath.Dir(string(bytes.TrimSpace(gomod)))
	program := filepath.Join(root, "bin", "etcd")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	build := exec.CommandContext(ctx, "go", "build", "-C", filepath.Join(root, "tools", "etcd"), "-o", program, "go.etcd.io/etcd/server/v3")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building etcd, which works only inside Fletch's repository: %w\n%s", err, output)
	}
	return program, nil
}

// member is one etcd server. The others reach it through its relay.
type member struct {
	region       int
	client, peer string
	relay        relay
	identity     identity
}

func (m member) name() string       { return "etcd-" + workload.RegionName(m.region) }
func (m member) advertised() string { return "https://" + m.relay.Addr().String() }

// startEtcd starts members in the leader's region and the two nearest to it: the
// fewest that outlive any region, and they commit in the least time that allows.
func startEtcd(ctx context.Context, site *site, config Config) (database, error) {
	regions := append([]int{config.Leader}, world.ByDistance(config.Leader, config.Layout.Regions)[:2]...)
	members := make([]member, len(regions))
	for i, region := range regions {
		client, err1 := site.address()
		peer, err2 := site.address()
		relay, err3 := site.relay()
		if err := errors.Join(err1, err2, err3); err != nil {
			return nil, err
		}
		m := member{region: region, client: client, peer: peer, relay: relay}
		var err error
		if m.identity, err = site.authority.issue(m.name()); err != nil {
			return nil, err
		}
		members[i] = m
	}
	var connections []*grpc.ClientConn
	for _, m := range members {
		go m.relay.serve(m.peer, m.distance(members))
		if err := site.launch(m.name(), nil, syscall.SIGKILL, m.argv(config.Etcd, site.authority, members)...); err != nil {
			return nil, err
		}
		connection, err := dialEtcd(site, m.client)
		if err != nil {
			return nil, err
		}
		connections = append(connections, connection)
	}
	if err := site.await(ctx, "etcd's leader", func() error { return leadFromFirst(ctx, connections) }); err != nil {
		return nil, err
	}
	return newEtcd(site, members[0], compile(config.Layout))
}

func (m member) argv(program string, trusted *authority, all []member) []string {
	var cluster []string
	for _, other := range all {
		cluster = append(cluster, other.name()+"="+other.advertised())
	}
	return []string{
		program, "--name", m.name(), "--data-dir", m.name(), "--log-level", "error",
		"--listen-client-urls", "https://" + m.client, "--advertise-client-urls", "https://" + m.client,
		"--listen-peer-urls", "https://" + m.peer, "--initial-advertise-peer-urls", m.advertised(),
		"--initial-cluster", strings.Join(cluster, ","),
		"--cert-file", m.identity.certFile, "--key-file", m.identity.keyFile,
		"--peer-cert-file", m.identity.certFile, "--peer-key-file", m.identity.keyFile,
		"--peer-client-cert-auth", "--peer-trusted-ca-file", trusted.certFile,
		"--tls-max-version", "TLS1.2", // see distance
		"--max-txn-ops", "100000", "--max-request-bytes", "10485760",
		"--election-timeout", "5000", // load alone must not move the leader
		"--quota-backend-bytes", "8589934592", "--auto-compaction-retention", "5m",
	}
}

// distance recognises another member by its certificate, which TLS 1.2 sends in the clear.
func (m member) distance(all []member) roundTrip {
	return func(sent []byte) (time.Duration, bool) {
		i := slices.IndexFunc(all, func(from member) bool {
			return from.region != m.region && bytes.Contains(sent, from.identity.certificate.Raw)
		})
		if i < 0 {
			return world.RTT(all[0].region, all[1].region), false
		}
		return world.RTT(all[i].region, m.region), true
	}
}

func dialEtcd(site *site, address string) (*grpc.ClientConn, error) {
	trusted := x509.NewCertPool()
	trusted.AddCert(site.authority.certificate)
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewClientTLSFromCert(trusted, "")),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err == nil {
		site.onClose(func() { _ = connection.Close() })
		connection.Connect()
	}
	return connection, err
}

// leadFromFirst succeeds if the first member leads, and otherwise asks for that.
func leadFromFirst(ctx context.Context, members []*grpc.ClientConn) error {
	var first uint64
	for i, connection := range members {
		maintenance := pb.NewMaintenanceClient(connection)
		status, err := maintenance.Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return err
		}
		if i == 0 {
			first = status.Header.MemberId
		}
		if status.Leader != status.Header.MemberId {
			continue
		}
		if i == 0 {
			return nil
		}
		_, err = maintenance.MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: first})
		return errors.Join(errors.New("another member leads"), err)
	}
	return errors.New("no member leads")
}
