package timed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/workload"
)

// authenticated returns what the API would hand the core: a user's operation has her claims, and a caller of her own.
func authenticated(op *workload.Op) *object.Operation {
	if op.User == nil {
		return op.AsSent(&op.Operation)
	}
	request, subject := *op.Running(), op.User.Subject
	hash := sha256.Sum256([]byte(subject))
	request.Caller = object.Caller(binary.BigEndian.Uint32(hash[:]))
	if op.IsRead() {
		return &request
	}
	request.User = &object.User{Subject: subject}
	claims := workload.Claims(subject)
	claims["iss"] = issuer.ID
	for _, name := range slices.Sorted(maps.Keys(claims)) {
		request.User.Claims = append(request.User.Claims, object.Claim{Name: name, Value: fmt.Sprint(claims[name])})
	}
	return &request
}

// identify charges for a user's token. A process checks the signature only the first time.
func (k *gatekeeper) identify(request *object.Operation) {
	if request.User == nil {
		return
	}
	cost := tokenCost
	if !k.known[request.Caller] {
		k.known[request.Caller] = true
		k.process.member.usage.signatures++
		cost += signatureCost
	}
	k.process.processor.inShell(inRequests, cost)
}
