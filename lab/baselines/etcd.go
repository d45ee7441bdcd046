package baselines

import (
	"context"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// etcd is the shop on etcd. The application runs beside the leader, so that an
// operation crosses the world once however often it reads and tries.
type etcd struct {
	region  int
	clients []pb.KVClient
	gate    gate
}

func newEtcd(site *site, leader member) (*etcd, error) {
	const connections = 8 // each has one goroutine that writes, on either side
	e := &etcd{region: leader.region}
	for range connections {
		connection, err := dialEtcd(site, leader.client)
		if err != nil {
			return nil, err
		}
		e.clients = append(e.clients, pb.NewKVClient(connection))
	}
	return e, nil
}

func (e *etcd) loaded(context.Context) error { return nil }

func (e *etcd) serve(from int, op *workload.Op) object.Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
	defer cancel()
	kv := e.clients[rand.IntN(len(e.clients))]
	return travel(from, e.region, func() object.Outcome {
		if op.IsRead() {
			return readEtcd(ctx, kv, op.Keys[0])
		}
		return e.gate.pass(op.Keys[:op.Writes], func() object.Outcome { return writeEtcd(ctx, kv, &op.Operation) })
	})
}

// readEtcd is linearizable, for which the leader asks a quorum.
func readEtcd(ctx context.Context, kv pb.KVClient, key object.Key) object.Outcome {
	response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte(key)})
	if err != nil {
		return unknown(err)
	}
	return object.Outcome{Got: []object.Value{valueOf(only(response))}}
}

// writeEtcd reads the objects and the receipt, and commits the effects if none
// of them has changed. The first read need not be linearizable, since it is
// compared; a failed comparison reads again in the same request.
func writeEtcd(ctx context.Context, kv pb.KVClient, op *object.Operation) object.Outcome {
	keys := make([][]byte, 0, len(op.Keys)+1)
	for _, key := range op.Keys {
		keys = append(keys, []byte(key))
	}
	keys = append(keys, append([]byte("!receipt/"), op.ID[:]...))
	var reads []*pb.RequestOp
	for _, key := range keys {
		reads = append(reads, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, Serializable: true}}})
	}
	response, err := kv.Txn(ctx, &pb.TxnRequest{Success: reads})
	for err == nil {
		found := make([]*mvccpb.KeyValue, len(keys))
		for i, read := range response.Responses {
			found[i] = only(read.GetResponseRange())
		}
		if receipt := found[len(op.Keys)].Value; receipt != nil {
			var outcome object.Outcome
			if _, err := outcome.UnmarshalMsg(receipt); err != nil {
				return unknown(err)
			}
			return outcome
		}
		outcome, txn := propose(op, keys, found)
		txn.Failure = reads
		if response, err = kv.Txn(ctx, txn); err == nil && response.Succeeded {
			return outcome
		}
	}
	return unknown(err)
}

// propose runs an operation on what was found at its keys and at its receipt's.
func propose(op *object.Operation, keys [][]byte, found []*mvccpb.KeyValue) (object.Outcome, *pb.TxnRequest) {
	txn := &pb.TxnRequest{}
	for i, key := range keys {
		txn.Compare = append(txn.Compare, &pb.Compare{
			Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: found[i].ModRevision},
		})
	}
	values, versions := make([]object.Value, len(op.Keys)), make([]object.Version, len(op.Keys))
	for i := range values {
		values[i] = valueOf(found[i])
		versions[i] = values[i].Version
	}
	var effects object.Effects
	if op.Call != nil {
		effects = callShop(object.Context{}, op, values)
	} else {
		effects = op.Txn.Run(op.Keys, values)
	}
	for _, put := range effects.Puts {
		txn.Success = append(txn.Success, store(keys[put.Key], put.Value))
		versions[put.Key]++
		if len(put.Value) == 0 {
			versions[put.Key] = 0
		}
	}
	effects.Outcome.Versions = versions
	receipt, _ := effects.Outcome.MarshalMsg(nil) // appending cannot fail
	txn.Success = append(txn.Success, store(keys[len(op.Keys)], receipt))
	return effects.Outcome, txn
}

func store(key, value []byte) *pb.RequestOp {
	if len(value) == 0 {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

// only is the one key in a response, or all zeros if it is absent.
func only(response *pb.RangeResponse) *mvccpb.KeyValue {
	if len(response.Kvs) == 0 {
		return &mvccpb.KeyValue{}
	}
	return response.Kvs[0]
}

func valueOf(kv *mvccpb.KeyValue) object.Value {
	return object.Value{Version: object.Version(kv.Version), JSON: kv.Value}
}
