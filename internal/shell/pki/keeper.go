package pki

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// AuthorityKeyFile is where a keeper has the authorities' keys. Other data folders have no such file.
const AuthorityKeyFile = "authority.key"

// keptKey is an authority's key on a keeper's disk.
type keptKey struct {
	Authority
	Began atlas.Version `json:"began"`
	// Since is the atlas on whose word the key was got. A proxy may restart with an older
	// one, which must not make it erase the key.
	Since atlas.Version `json:"since"`
}

// Keeper makes a proxy's disk have just the keys that the atlas entrusts to it, which for most
// proxies is none, and signs with them. A key is on the disk before the atlas is told so, and
// is off it before the atlas is told that.
type Keeper struct {
	self    object.ProxyID
	dir     string
	cluster Cluster
	log     *slog.Logger

	mu   sync.Mutex
	keys []keptKey // only Tend replaces it, and nothing changes it in place
}

// KeepFirstKey gives the first proxy of a cluster the key of its first authority.
func KeepFirstKey(dir string, ca Authority) error {
	return saveKeys(dir, []keptKey{{Authority: ca, Began: atlas.FirstAuthority, Since: atlas.FirstAuthority}})
}

// EraseKeys leaves a data folder without any authority's key.
func EraseKeys(dir string) error {
	path := filepath.Join(dir, AuthorityKeyFile)
	return errors.Join(erase(path+draftSuffix), erase(path))
}

func saveKeys(dir string, keys []keptKey) error {
	if len(keys) == 0 {
		return EraseKeys(dir)
	}
	return saveJSON(filepath.Join(dir, AuthorityKeyFile), keys)
}

// NewKeeper reads the keys in a data folder. It takes a damaged one for missing, and will fetch it again.
func NewKeeper(self object.ProxyID, dir string, cluster Cluster, log *slog.Logger) (*Keeper, error) {
	k := &Keeper{self: self, dir: dir, cluster: cluster, log: log}
	var saved []keptKey
	err := loadJSON(filepath.Join(dir, AuthorityKeyFile), &saved)
	if _, unread := errors.AsType[*fs.PathError](err); unread {
		return nil, err // it may be sound, and the last copy
	}
	for _, key := range saved {
		if _, _, damage := key.parse(); damage != nil {
			err = damage
		} else {
			k.keys = append(k.keys, key)
		}
	}
	if err != nil {
		log.Warn("ignoring a damaged key", "file", AuthorityKeyFile, "error", err)
	}
	return k, nil
}

func (k *Keeper) kept() []keptKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.keys
}

func (k *Keeper) key(began atlas.Version) (keptKey, bool) {
	keys := k.kept()
	if at := slices.IndexFunc(keys, func(key keptKey) bool { return key.Began == began }); at >= 0 {
		return keys[at], true
	}
	return keptKey{}, false
}

func (k *Keeper) keep(keys []keptKey) error {
	if err := saveKeys(k.dir, keys); err != nil {
		return fmt.Errorf("saving %s: %w", AuthorityKeyFile, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.keys = keys
	return nil
}

// Tend erases, fetches and makes keys as the atlas says, and reports what the disk has. Call it from
// one goroutine, whenever the authorities have changed, and again after an error.
func (k *Keeper) Tend(ctx context.Context) error {
	a := k.cluster.Atlas()
	if err := k.eraseUnwanted(a); err != nil {
		return err
	}
	var err error
	for i := range a.Authorities {
		err = errors.Join(err, k.tend(ctx, a, &a.Authorities[i]))
	}
	return err
}

func (k *Keeper) eraseUnwanted(a *atlas.Atlas) error {
	unwanted := func(key keptKey) bool {
		ca := a.Authority(key.Began)
		wanted := ca != nil && ca.Entrusts(k.self) && (len(ca.Certificate) == 0 || bytes.Equal(ca.Certificate, key.Certificate))
		return !wanted && a.Version >= key.Since
	}
	before := k.kept()
	after := slices.DeleteFunc(slices.Clone(before), unwanted)
	if len(after) == len(before) {
		return nil
	}
	k.log.Info("erasing a certificate authority's key")
	return k.keep(after)
}

func (k *Keeper) tend(ctx context.Context, a *atlas.Atlas, ca *atlas.Authority) error {
	listed := ca.Keeper(k.self)
	key, has := k.key(ca.Began)
	report := &atlas.KeyReport{Authority: ca.Began, Proxy: k.self}
	switch {
	case listed == nil, has && (listed.State != atlas.Fetching || a.Version < key.Since):
		return nil
	case !has && listed.State != atlas.Fetching:
		// The file may be damaged, or a crash may have left a draft of it.
		if err := k.keep(k.kept()); err != nil {
			return err
		}
		return k.cluster.Report(report)
	case !has:
		got, err := k.obtain(ctx, a, ca)
		if err != nil {
			return err
		}
		key = keptKey{Authority: got, Began: ca.Began, Since: a.Version}
		if err := k.keep(append(slices.Clip(k.kept()), key)); err != nil {
			return err
		}
		k.log.Info("keeping a certificate authority's key", "fingerprint", Fingerprint(key.Certificate))
	}
	report.Certificate = key.Certificate
	return k.cluster.Report(report)
}

func (k *Keeper) obtain(ctx context.Context, a *atlas.Atlas, ca *atlas.Authority) (Authority, error) {
	if len(ca.Certificate) == 0 {
		return NewAuthority()
	}
	got, err := askKeepers(ctx, k.cluster, a, k.self, question{Authority: ca.Began, WantsKey: true})
	if err != nil {
		return Authority{}, err
	}
	fetched := Authority{Certificate: ca.Certificate, Key: got.Key.Key}
	_, _, err = fetched.parse()
	return fetched, err
}

// Answer is the other end of Cluster.Ask. The asker has proved to be a member of that atlas.
func (k *Keeper) Answer(a *atlas.Atlas, asker object.ProxyID, text []byte) []byte {
	var q question
	var got answer
	err := json.Unmarshal(text, &q)
	if err == nil {
		got, err = k.answer(a, asker, q)
	}
	if err != nil {
		got = answer{Error: err.Error()}
	}
	text, _ = json.Marshal(got) // it has only strings and bytes
	return text
}

func (k *Keeper) answer(a *atlas.Atlas, asker object.ProxyID, q question) (answer, error) {
	ca := a.Authority(q.Authority)
	key, has := k.key(q.Authority)
	switch {
	case ca == nil || !has || !bytes.Equal(ca.Certificate, key.Certificate):
		return answer{}, errors.New("it does not have that key")
	case !q.WantsKey:
		certificate, err := key.Certify(a.Proxy(asker), q.Hosts, k.cluster.Now())
		return answer{Certificate: certificate}, err
	case !ca.Entrusts(asker):
		return answer{}, errors.New("its atlas does not name this proxy as a keeper")
	}
	k.log.Info("handing a certificate authority's key to a new keeper", "to", a.Proxy(asker).Name)
	return answer{Key: key.Authority}, nil
}
