package object

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// The set of name buckets is fixed for the life of a cluster.
const (
	bucketsPerRegion     = 128
	bucketsWithoutRegion = 1024
)

// BucketID names the owner of a share of all possible keys.
type BucketID struct {
	Region string // "" for keys that name no region
	Number uint16
}

// reservedBase is that of the number in a reserved name.
const reservedBase = 36

// Bucket is the bucket that owns k. A reserved name is not hashed, so that a shelf can choose its bucket.
func (k Key) Bucket() BucketID {
	name, region, _ := strings.Cut(string(k), "@")
	sum := xxhash.Sum64String(string(k))
	if k.Reserved() {
		sum, _ = strconv.ParseUint(name[len(ReservedPrefix):], reservedBase, 64) // any result will do for an imported name
	}
	return BucketID{region, uint16(sum % uint64(BucketCount(region)))}
}

// ReservedName makes one of the bucket's reserved names from a random number.
func (b BucketID) ReservedName(random uint64) Key {
	number := random - random%uint64(BucketCount(b.Region)) + uint64(b.Number)
	name := ReservedPrefix + strconv.FormatUint(number, reservedBase)
	if b.Region != "" {
		name += "@" + b.Region
	}
	return Key(name)
}

// BucketCount is the number of buckets that share a region's keys.
func BucketCount(region string) int {
	if region == "" {
		return bucketsWithoutRegion
	}
	return bucketsPerRegion
}

func (b BucketID) String() string { return "#" + strconv.Itoa(int(b.Number)) + "@" + b.Region }

// Compare orders buckets.
func (b BucketID) Compare(other BucketID) int {
	return cmp.Or(cmp.Compare(b.Region, other.Region), cmp.Compare(b.Number, other.Number))
}
