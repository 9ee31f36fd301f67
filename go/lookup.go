package sheaf

/*
#include <errno.h>
#include <sheaf/sheaf.h>
#include <stdlib.h>
#include <unistd.h>

typedef struct {
  sheaf_request request;
  sheaf_output output;
  sheaf_pooling pooling;
  sheaf_timing timing;
  sheaf_outcome outcome;
  sheaf_error error;
  uint64_t ticket;
  int finished;
} lookup;

static void finish(void* context, const sheaf_outcome* outcome, const sheaf_error* error) {
  lookup* call = context;
  if (outcome) call->outcome = *outcome;
  if (error) call->error = *error;
  const uint64_t ticket = call->ticket;
  while (write(call->finished, &ticket, sizeof ticket) < 0 && errno == EINTR) {
  }
}

static void start(sheaf_client* client, lookup* call) {
  sheaf_lookup_async(client, &call->request, &call->output, finish, call);
}
*/
import "C"

import (
	"cmp"
	"context"
	"runtime"
	"runtime/cgo"
	"sync/atomic"
	"time"
	"unsafe"
)

// A Pool says how a bag's rows become one float32 vector. Missing IDs are left out.
type Pool uint8

const (
	Unpooled Pool = iota
	Sum
	Mean
)

var poolModes = [...]C.uint8_t{Unpooled: C.SHEAF_POOL_NONE, Sum: C.SHEAF_POOL_SUM, Mean: C.SHEAF_POOL_MEAN}

// A Feature is a table's name and some IDs. Tables and IDs may repeat.
type Feature struct {
	Table string
	IDs   []uint64

	Pool    Pool
	Bags    []uint32  // if pooled: how many of the IDs each bag holds
	Weights []float32 // if pooled: one for each ID, or nil
}

// A Request is answered from one version.
type Request struct {
	Features     []Feature
	MinVersion   uint64 // applies on top of the client's floor
	AllowPartial bool   // at the deadline, mark unanswered IDs Unavailable rather than fail
	Timing       bool   // fill [Result.Timing]
}

// Output is the caller's memory for an answer, in request order and without padding. It is written only if
// the lookup succeeds, and never after that has returned.
type Output struct {
	Rows    []byte    // a row for each ID of the unpooled features
	Vectors []float32 // Dim floats for each bag of the pooled ones
}

// Lookup gives every ID its row from one version, or fails. Its deadline is that of ctx, up to an hour, or
// 100 ms if that has none. Give the one that you really have: batching, hedging and early refusal scale with it.
func (r *Reader) Lookup(ctx context.Context, request Request, output Output) (*Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	size, err := measure(request.Features)
	if err != nil {
		return nil, err
	}
	var call *C.lookup
	var canceller *C.sheaf_canceller
	briefly(func() { call, canceller = flatten(request.Features, size), C.sheaf_canceller_new() })
	defer briefly(func() {
		C.sheaf_canceller_free(canceller)
		C.free(unsafe.Pointer(call))
	})
	if call == nil || canceller == nil {
		return nil, outOfMemory()
	}
	call.request.min_version = C.uint64_t(request.MinVersion)
	call.request.allow_partial = C.bool(request.AllowPartial)
	call.request.canceller = canceller
	if request.Timing {
		call.output.timing = &call.timing
	}

	var pinner runtime.Pinner
	defer pinner.Unpin()
	statuses, bagStatuses := make([]Status, size.ids), make([]Status, size.bags)
	call.output.rows, call.output.rows_capacity = pin(&pinner, output.Rows), C.size_t(len(output.Rows))
	call.output.statuses = (*C.uint8_t)(pin(&pinner, statuses))
	call.pooling.vectors = (*C.float)(pin(&pinner, output.Vectors))
	call.pooling.capacity = C.size_t(len(output.Vectors))
	call.pooling.bag_statuses = (*C.uint8_t)(pin(&pinner, bagStatuses))

	if err := r.run(ctx, call); err != nil {
		return nil, err
	}
	if r.exact == nil {
		r.connection.raiseFloor(uint64(call.outcome.version))
	}
	return resultOf(call, request.Features, output, statuses, bagStatuses), nil
}

// Of all clients, since they share the scheduler.
var lookupsInFlight atomic.Int64

// run returns once the library has finished with the call and its buffers, whatever becomes of ctx.
//
// Waiting in C is quickest, but holds a thread, and a processor until the scheduler takes that back. So it is
// done only while few lookups are in flight (journal/java-and-go.md).
func (r *Reader) run(ctx context.Context, call *C.lookup) error {
	defer watch(ctx, call.request.canceller)()
	wait := r.park
	if lookupsInFlight.Add(1) <= r.connection.maxBlocking {
		wait = r.block
	}
	defer lookupsInFlight.Add(-1)
	if err := wait(ctx, call); err != nil {
		return err
	}
	if call.error.code == C.SHEAF_CANCELLED {
		return cmp.Or(ctx.Err(), ErrClosed)
	}
	return errorOf(&call.error)
}

// setDeadline comes last before the call, which may have waited for its turn.
func setDeadline(ctx context.Context, call *C.lookup) {
	left, _ := timeLeft(ctx, time.Microsecond)
	call.request.deadline_us = C.uint64_t(min(left, time.Hour.Microseconds()))
}

func (r *Reader) block(ctx context.Context, call *C.lookup) error {
	defer watch(r.connection.open, call.request.canceller)()
	return r.use(func(handle *C.sheaf_client) {
		setDeadline(ctx, call)
		C.sheaf_lookup(handle, &call.request, &call.output, &call.outcome, &call.error)
	})
}

func (r *Reader) park(ctx context.Context, call *C.lookup) error {
	defer runtime.KeepAlive(r.connection) // The collector would close its pipe.
	done := make(chan struct{})
	ticket := cgo.NewHandle(done)
	defer ticket.Delete()
	call.ticket, call.finished = C.uint64_t(ticket), r.connection.finishedFD
	err := r.use(func(handle *C.sheaf_client) {
		briefly(func() {
			setDeadline(ctx, call)
			C.start(handle, call)
		})
	})
	if err == nil {
		<-done
	}
	return err
}

type requestSize struct {
	nameBytes, ids, bags int
	pooled, weighted     bool
}

func measure(features []Feature) (size requestSize, err error) {
	for i := range features {
		feature := &features[i]
		switch {
		case int(feature.Pool) >= len(poolModes):
			err = invalid("feature %d has the unknown Pool %d", i, feature.Pool)
		case feature.Pool == Unpooled && len(feature.Bags)+len(feature.Weights) > 0:
			err = invalid("feature %d has bags or weights, but is not pooled", i)
		case feature.Weights != nil && len(feature.Weights) != len(feature.IDs):
			err = invalid("feature %d has %d weights for %d IDs", i, len(feature.Weights), len(feature.IDs))
		default:
			err = checkNames(feature.Table)
		}
		if err != nil {
			return size, err
		}
		size.nameBytes += len(feature.Table) + 1
		size.ids += len(feature.IDs)
		size.bags += len(feature.Bags)
		size.pooled = size.pooled || feature.Pool != Unpooled
		size.weighted = size.weighted || feature.Weights != nil
	}
	return size, nil
}

// flatten copies the features into one block of C's memory, which begins with the call. Nil if there is none.
func flatten(features []Feature, size requestSize) *C.lookup {
	count, weightCount := len(features), 0
	if size.weighted {
		weightCount = size.ids
	}
	const featureBytes = 8 + 4 + C.sizeof_sheaf_shape + C.sizeof_sheaf_pooled_feature
	bytes := C.sizeof_lookup + count*featureBytes + 8*size.ids + 4*(size.bags+weightCount) + size.nameBytes
	start := C.calloc(1, C.size_t(bytes))
	if start == nil {
		return nil
	}
	// In falling order of alignment.
	block := unsafe.Slice((*byte)(start), bytes)
	call := &carve[C.lookup](&block, 1)[0]
	ids, tables := carve[uint64](&block, size.ids), carve[*C.char](&block, count)
	lengths, shapes := carve[C.uint32_t](&block, count), carve[C.sheaf_shape](&block, count)
	pooled, bags := carve[C.sheaf_pooled_feature](&block, count), carve[uint32](&block, size.bags)
	weights := carve[float32](&block, weightCount)

	call.request.feature_count, call.request.id_count = C.size_t(count), C.size_t(size.ids)
	call.request.tables, call.request.lengths = unsafe.SliceData(tables), unsafe.SliceData(lengths)
	call.request.ids = (*C.uint64_t)(unsafe.SliceData(ids))
	call.output.shapes = unsafe.SliceData(shapes)
	if size.pooled {
		call.output.pooling = &call.pooling
		call.pooling.features = unsafe.SliceData(pooled)
		call.pooling.bag_count, call.pooling.lengths = C.size_t(size.bags), (*C.uint32_t)(unsafe.SliceData(bags))
		call.pooling.weights = (*C.float)(unsafe.SliceData(weights))
	}

	for i := range weights {
		weights[i] = 1
	}
	for i := range features {
		feature := &features[i]
		name := take(&block, len(feature.Table)+1)
		copy(name, feature.Table)
		tables[i], lengths[i] = (*C.char)(unsafe.Pointer(&name[0])), C.uint32_t(len(feature.IDs))
		pooled[i].bags, pooled[i].mode = C.uint32_t(len(feature.Bags)), poolModes[feature.Pool]
		copy(take(&ids, len(feature.IDs)), feature.IDs)
		copy(take(&bags, len(feature.Bags)), feature.Bags)
		if size.weighted {
			copy(take(&weights, len(feature.IDs)), feature.Weights)
		}
	}
	return call
}

func resultOf(call *C.lookup, asked []Feature, output Output, statuses, bagStatuses []Status) *Result {
	result := &Result{
		Version:  uint64(call.outcome.version),
		Complete: bool(call.outcome.complete),
		InDoubt:  bool(call.outcome.in_doubt),
		Features: make([]FeatureResult, len(asked)),
	}
	for i, shape := range unsafe.Slice(call.output.shapes, len(asked)) {
		ids, bags, found := len(asked[i].IDs), len(asked[i].Bags), &result.Features[i]
		found.Shape, found.Statuses = shapeOf(shape), take(&statuses, ids)
		if asked[i].Pool == Unpooled {
			found.Rows = take(&output.Rows, ids*found.RowBytes)
		} else {
			found.Vectors, found.BagStatuses = take(&output.Vectors, bags*found.Dim), take(&bagStatuses, bags)
		}
	}
	if call.output.timing != nil {
		result.Timing = timingOf(&call.timing)
	}
	return result
}

// take cuts the first n elements off rest.
func take[T any](rest *[]T, n int) []T {
	first := (*rest)[:n:n]
	*rest = (*rest)[n:]
	return first
}

// carve cuts room for n elements off block. Nil for none.
func carve[T any](block *[]byte, n int) []T {
	if n == 0 {
		return nil
	}
	var element T
	return unsafe.Slice((*T)(unsafe.Pointer(&take(block, n*int(unsafe.Sizeof(element)))[0])), n)
}

func pin[T any](pinner *runtime.Pinner, buffer []T) unsafe.Pointer {
	if len(buffer) == 0 {
		return nil
	}
	pinner.Pin(&buffer[0])
	return unsafe.Pointer(&buffer[0])
}
