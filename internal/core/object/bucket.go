package object

import (
	"cmp"
	"strconv"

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

// Bucket is the bucket that owns k.
func (k Key) Bucket() BucketID {
	region := k.Region()
	return BucketID{region, uint16(xxhash.Sum64String(string(k)) % uint64(BucketCount(region)))}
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
