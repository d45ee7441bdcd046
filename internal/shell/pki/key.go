package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// KeyFile is the name of a proxy's key in its data folder.
const KeyFile = "proxy.key"

// Key is a private key. A proxy's lives and dies with its disk.
type Key struct {
	private *ecdsa.PrivateKey
	public  []byte
	pem     []byte
}

// NewKey makes a key that is kept nowhere.
func NewKey() (*Key, error) {
	private, err := generate()
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	return parseKey(pem.EncodeToMemory(&pem.Block{Type: pemKey, Bytes: der}))
}

// LoadKey reads the key in a data folder. If there is none it makes one, which
// is safely on disk before anyone can hear of it.
func LoadKey(dir string) (*Key, error) {
	path := filepath.Join(dir, KeyFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createKey(path)
	}
	if err != nil {
		return nil, err
	}
	key, err := parseKey(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged (%w): empty the data folder to join afresh", path, err)
	}
	return key, nil
}

// Public is the key's public half, for atlas.JoinRequest.
func (k *Key) Public() []byte { return k.public }

func parseKey(encoded []byte) (*Key, error) {
	block, _ := pem.Decode(encoded)
	if block == nil {
		return nil, errors.New("not a PEM file")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	private, ok := parsed.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("not an ECDSA key")
	}
	public, err := x509.MarshalPKIXPublicKey(private.Public())
	if err != nil {
		return nil, err
	}
	return &Key{private, public, encoded}, nil
}

func createKey(path string) (*Key, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	if err := writeDurably(path, key.pem, 0o600); err != nil {
		return nil, fmt.Errorf("saving the proxy's key: %w", err)
	}
	return key, nil
}

// MoveKey durably replaces a folder's key with that of another, and erases the old one's certificates.
func MoveKey(from, to string) error {
	if err := erase(filepath.Join(to, certificatesFile)); err != nil {
		return err
	}
	path := filepath.Join(to, KeyFile)
	if err := os.Rename(filepath.Join(from, KeyFile), path); err != nil {
		return err
	}
	return syncFolderOf(path)
}
