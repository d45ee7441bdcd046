package baselines

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// etcd is the shop on etcd. The application runs beside the leader, so that an operation
// crosses the world once however often it reads and tries. It batches both reads and writes.
type etcd struct {
	region  int
	shop    procedures
	clients []pb.KVClient
	reads   *batcher[*etcdRead]
	writes  *writeQueue
}

type etcdRead struct {
	key object.Key
	got object.Value
}

func newEtcd(site *site, leader member, shop procedures) (*etcd, error) {
	const connections = 8 // each has one goroutine that writes, on either side
	e := &etcd{region: leader.region, shop: shop}
	e.reads = newBatcher(e.read)
	e.writes = newWriteQueue(e.write)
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
	return travel(from, e.region, func() object.Outcome {
		if !op.IsRead() {
			return e.writes.do(&op.Operation)
		}
		read := &etcdRead{key: op.Keys[0]}
		if err := e.reads.do(read); err != nil {
			return unknown(err)
		}
		return object.Outcome{Got: []object.Value{read.got}}
	})
}

func (e *etcd) txn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
	defer cancel()
	return e.clients[rand.IntN(len(e.clients))].Txn(ctx, request)
}

// read is linearizable, for which the leader asks a quorum.
func (e *etcd) read(reads []*etcdRead) error {
	rows := newRows()
	for _, r := range reads {
		rows.need(r.key)
	}
	response, err := e.txn(&pb.TxnRequest{Success: rows.ranges(false)})
	if err != nil {
		return err
	}
	rows.fill(response)
	for _, r := range reads {
		r.got = rows.byKey[r.key].Value
	}
	return nil
}

// write reads the operations' objects and receipts, runs them in turn, and commits the effects if
// nothing that it read has changed. The first read need not be linearizable, since it is compared.
func (e *etcd) write(ops []*object.Operation) []object.Outcome {
	rows := newRows()
	for _, op := range ops {
		rows.need(op.Keys...)
		rows.need(receiptKey(op))
		if expires(op) {
			rows.need(timerKey(op.ID))
		}
	}
	for {
		outcomes, committed, err := e.try(rows, ops)
		if err != nil {
			return slices.Repeat([]object.Outcome{unknown(err)}, len(ops))
		}
		if committed {
			return outcomes
		}
	}
}

func (e *etcd) try(rows *rows, ops []*object.Operation) (outcomes []object.Outcome, committed bool, err error) {
	response, err := e.txn(&pb.TxnRequest{Success: rows.ranges(true)})
	if err != nil {
		return nil, false, err
	}
	rows.fill(response)
	outcomes = make([]object.Outcome, len(ops))
	for i, op := range ops {
		if outcomes[i], err = rows.run(e.shop, op); err != nil {
			return nil, false, err
		}
	}
	response, err = e.txn(rows.commit())
	return outcomes, response.GetSucceeded(), err
}

func receiptKey(op *object.Operation) object.Key { return "!receipt/" + object.Key(op.ID[:]) }

func timerKey(id object.OpID) object.Key { return "!timer/" + object.Key(id[:]) }

// rows is the application's copy of the keys in one batch.
type rows struct {
	list  []*row
	byKey map[object.Key]*row
}

// row is stored as its version and then its bytes. etcd's own versions would count transactions, not writes.
type row struct {
	key []byte
	object.Value
	revision int64 // etcd's, as read
	written  bool
}

func newRows() *rows { return &rows{byKey: map[object.Key]*row{}} }

func (rs *rows) need(keys ...object.Key) {
	for _, key := range keys {
		if rs.byKey[key] == nil {
			rs.byKey[key] = &row{key: []byte(key)}
			rs.list = append(rs.list, rs.byKey[key])
		}
	}
}

func (rs *rows) ranges(mayBeStale bool) (ranges []*pb.RequestOp) {
	for _, r := range rs.list {
		ranges = append(ranges, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: r.key, Serializable: mayBeStale}}})
	}
	return ranges
}

// fill takes the answer to ranges.
func (rs *rows) fill(response *pb.TxnResponse) {
	for i, r := range rs.list {
		*r = row{key: r.key}
		for _, found := range response.Responses[i].GetResponseRange().Kvs {
			version, length := binary.Uvarint(found.Value)
			r.Value = object.Value{Version: object.Version(version), JSON: found.Value[length:]}
			r.revision = found.ModRevision
		}
	}
}

// run applies an operation to the rows, unless they have its receipt.
func (rs *rows) run(procedures procedures, op *object.Operation) (outcome object.Outcome, err error) {
	receipt := rs.byKey[receiptKey(op)]
	if receipt.Version != 0 {
		_, err := outcome.UnmarshalMsg(receipt.JSON)
		return outcome, err
	}
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		values[i] = rs.byKey[key].Value
	}
	var effects object.Effects
	if op.Call != nil {
		effects = procedures.call(contextOf(op), op, values)
		err = rs.keepTimers(op, effects.Outcome.FollowUps)
	} else {
		effects = op.Txn.Run(op.Keys, values)
	}
	if err != nil {
		return outcome, err
	}
	for _, put := range effects.Puts {
		rs.byKey[op.Keys[put.Key]].set(put.Value)
	}
	outcome = effects.Outcome
	outcome.Versions = make([]object.Version, len(op.Keys))
	for i, key := range op.Keys {
		outcome.Versions[i] = rs.byKey[key].Version
	}
	encoded, err := outcome.MarshalMsg(nil)
	receipt.set(encoded)
	return outcome, err
}

// keepTimers stores the timers that a call has made, and drops its own.
func (rs *rows) keepTimers(op *object.Operation, made []*object.FollowUp) error {
	if expires(op) {
		rs.byKey[timerKey(op.ID)].set(nil)
	}
	for _, f := range made {
		encoded, err := f.MarshalMsg(nil)
		if err != nil {
			return err
		}
		rs.need(timerKey(f.ID))
		rs.byKey[timerKey(f.ID)].set(encoded)
	}
	return nil
}

// set writes the row, or with no bytes deletes it.
func (r *row) set(value []byte) {
	r.written = true
	if len(value) == 0 {
		r.Value = object.Value{}
	} else {
		r.Value = object.Value{Version: r.Version + 1, JSON: value}
	}
}

// commit is the transaction that stores the written rows, if no row has changed since it was read.
func (rs *rows) commit() *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for _, r := range rs.list {
		txn.Compare = append(txn.Compare, &pb.Compare{Key: r.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: r.revision}})
		if r.written {
			txn.Success = append(txn.Success, r.store())
		}
	}
	return txn
}

func (r *row) store() *pb.RequestOp {
	if r.Version == 0 {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: r.key}}}
	}
	value := append(binary.AppendUvarint(nil, uint64(r.Version)), r.JSON...)
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: r.key, Value: value}}}
}
