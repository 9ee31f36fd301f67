// tests/interfaces/test_java_and_go.py runs these, and describes their cluster.
package sheaf_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sheaf"
)

const manyCalls = 1000

var one = features(sheaf.Feature{Table: "plain", IDs: []uint64{7}})

func features(list ...sheaf.Feature) sheaf.Request { return sheaf.Request{Features: list} }

func room() sheaf.Output { return sheaf.Output{Rows: make([]byte, 64), Vectors: make([]float32, 32)} }

// patient's deadline is long enough for any machine.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func failure[T any](_ T, err error) error { return err }

func equal(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, not %v", got, want)
	}
}

func is(t *testing.T, err error, anyOf ...error) {
	t.Helper()
	for _, want := range anyOf {
		if errors.Is(err, want) {
			return
		}
	}
	t.Errorf("got %v, not one of %v", err, anyOf)
}

func connect(t *testing.T) *sheaf.Client {
	client := must(sheaf.Connect(patient(t), os.Getenv("CLUSTER"), sheaf.Options{}))
	t.Cleanup(func() { client.Close() })
	return client
}

func shell(name string) { must(exec.Command("sh", "-ec", os.Getenv(name)).Output()) }

func pause(t *testing.T) {
	t.Cleanup(func() { shell("RESUME") })
	shell("PAUSE")
}

// several starts goroutines, and returns the function that waits for them.
func several(count int, work func()) func() {
	var group sync.WaitGroup
	group.Add(count)
	for range count {
		go func() {
			defer group.Done()
			work()
		}()
	}
	return group.Wait
}

func fewThreads(t *testing.T) {
	t.Helper()
	if threads := pprof.Lookup("threadcreate").Count(); threads > manyCalls/2 {
		t.Error(threads, "threads")
	}
}

func TestRowsLandInTheCallersBuffer(t *testing.T) {
	client, rows := connect(t), bytes.Repeat([]byte{9}, 45)
	result := must(client.Lookup(patient(t), features(
		sheaf.Feature{Table: "plain", IDs: []uint64{0, 1 << 63}},
		sheaf.Feature{Table: "plain"},
		sheaf.Feature{Table: "int8", IDs: []uint64{2}},
	), sheaf.Output{Rows: rows}))
	plain := []byte{0, 0, 0, 0, 0, 0, 0x80, 0x3f, 0, 0, 0, 0x40, 0, 0, 0x40, 0x40}
	packed := []byte{0, 2, 4, 6, 0, 0, 0, 0x3f, 0, 0, 0, 0x40}
	equal(t, rows, bytes.Join([][]byte{plain, make([]byte, 16), packed, {9}}, nil))
	equal(t, result.Features[0].Statuses, []sheaf.Status{sheaf.Found, sheaf.Missing})
	equal(t, result.Features[2].Rows, packed)
	equal(t, result.Features[2].Shape, sheaf.Shape{Dim: 4, Type: sheaf.Int8Rowwise, RowBytes: 12})
	equal(t, *result, sheaf.Result{Version: client.Floor(), Complete: true, Features: result.Features})
	equal(t, must(client.Lookup(patient(t), sheaf.Request{}, sheaf.Output{})).Version, result.Version)
}

func TestOneLookupMixesPooledAndUnpooledFeaturesOfEveryType(t *testing.T) {
	client := connect(t)
	for _, table := range []string{"plain", "int8", "int4"} {
		ids := []uint64{1, 3, 500}
		found := must(client.Lookup(patient(t), features(
			sheaf.Feature{Table: table, IDs: ids, Pool: sheaf.Mean, Bags: []uint32{2, 1}},
			sheaf.Feature{Table: table, IDs: ids[1:]},
			sheaf.Feature{Table: table, IDs: ids, Pool: sheaf.Sum, Bags: []uint32{3}, Weights: []float32{2, 1, 5}},
		), room())).Features
		equal(t, found[0].Vectors, []float32{2, 3, 4, 5, 0, 0, 0, 0})
		equal(t, found[0].BagStatuses, []sheaf.Status{sheaf.Found, sheaf.Missing})
		equal(t, found[2].Vectors, []float32{5, 8, 11, 14})
		values := make([]float32, 8)
		is(t, found[1].Dequantize(values[:7]), sheaf.ErrInvalidArgument)
		is(t, found[1].Dequantize(nil), sheaf.ErrInvalidArgument)
		is(t, found[1].Dequantize(values), nil)
		equal(t, values, []float32{3, 4, 5, 6, 0, 0, 0, 0})
	}
}

func TestBuffersMayShareAStructureWithPointers(t *testing.T) {
	state := &struct {
		client *sheaf.Client
		rows   [16]byte
		values [4]float32
	}{client: connect(t)}
	result := must(state.client.Lookup(patient(t), one, sheaf.Output{Rows: state.rows[:]}))
	is(t, result.Features[0].Dequantize(state.values[:]), nil)
	equal(t, state.values, [4]float32{7, 8, 9, 10})
}

func TestTimingNamesThePeer(t *testing.T) {
	request := features(sheaf.Feature{Table: "plain", IDs: []uint64{98765}})
	request.Timing = true
	timing := must(connect(t).Lookup(patient(t), request, room())).Timing
	if timing.SlowestPeer == "" || timing.Total <= timing.Queued || timing.CachedIDs != 0 {
		t.Error(timing)
	}
}

func TestDescriptionsSnapshotsAndOptions(t *testing.T) {
	client, ctx := connect(t), patient(t)
	version := must(client.Version(ctx))
	equal(t, version.InDoubt, false)
	equal(t, must(client.Table(ctx, "int4")),
		sheaf.Table{Shape: sheaf.Shape{Dim: 4, Type: sheaf.Int4Rowwise, RowBytes: 6}, Rows: 100})
	equal(t, must(client.Metadata(ctx, "crop")), sheaf.Metadata{Value: "é🌾", Version: version.Number})
	is(t, failure(client.Metadata(ctx, "none")), sheaf.ErrNotFound)

	older := must(client.Snapshot(version.Number-1).Lookup(ctx, features(sheaf.Feature{Table: "int8"}), room()))
	equal(t, []uint64{older.Version, client.Floor()}, []uint64{version.Number - 1, version.Number})
	fresh := connect(t)
	must(fresh.Snapshot(version.Number).Lookup(ctx, one, room()))
	must(fresh.Snapshot(version.Number).Version(ctx))
	equal(t, fresh.Floor(), uint64(0))
	is(t, fresh.RequireSource(ctx, must(client.SourceFloor(ctx))), nil)
	equal(t, must(fresh.Lookup(ctx, one, room())).Version, version.Number)
	is(t, fresh.RequireSource(ctx, "elsewhere:1"), nil)
	is(t, failure(fresh.Lookup(ctx, one, room())), sheaf.ErrVersionUnavailable)
	is(t, fresh.RequireSource(ctx, "1"), sheaf.ErrInvalidArgument)
	is(t, failure(client.Snapshot(0).Lookup(ctx, one, room())), sheaf.ErrInvalidArgument)
	is(t, failure(client.Lookup(ctx, sheaf.Request{MinVersion: 999}, room())), sheaf.ErrVersionUnavailable)

	other := must(sheaf.Connect(ctx, os.Getenv("CLUSTER"), sheaf.Options{Model: "none", Direct: true}))
	defer other.Close()
	is(t, failure(other.Lookup(ctx, one, room())), sheaf.ErrNotFound)
	is(t, failure(sheaf.Connect(ctx, os.Getenv("CLUSTER"), sheaf.Options{Threads: 1 << 31})),
		sheaf.ErrInvalidArgument)
}

func TestBadInputIsAnErrorAndWritesNothing(t *testing.T) {
	client, ids, output := connect(t), []uint64{1, 2}, room()
	for _, feature := range []sheaf.Feature{
		{Table: "plain\x00x", IDs: ids},
		{Table: "plain", IDs: []uint64{1, 2, 3, 4, 5}},
		{Table: "plain", IDs: ids, Bags: []uint32{2}},
		{Table: "plain", IDs: ids, Pool: 9, Bags: []uint32{2}},
		{Table: "plain", IDs: ids, Pool: sheaf.Sum},
		{Table: "plain", IDs: ids, Pool: sheaf.Sum, Bags: []uint32{1<<32 - 1, 3}},
		{Table: "plain", IDs: ids, Pool: sheaf.Sum, Bags: []uint32{0: 2, 8: 0}},
		{Table: "plain", IDs: ids, Pool: sheaf.Sum, Bags: []uint32{2}, Weights: []float32{1}},
	} {
		is(t, failure(client.Lookup(patient(t), features(feature), output)), sheaf.ErrInvalidArgument)
	}
	is(t, failure(client.Lookup(patient(t), one, sheaf.Output{Rows: output.Rows[:15]})), sheaf.ErrInvalidArgument)
	is(t, failure(client.Lookup(patient(t), one, sheaf.Output{})), sheaf.ErrInvalidArgument)
	is(t, failure(client.Lookup(patient(t), features(sheaf.Feature{Table: "none"}), output)), sheaf.ErrUnknownTable)
	huge := features(sheaf.Feature{Table: "plain", IDs: make([]uint64, 500_001)})
	is(t, failure(client.Lookup(patient(t), huge, output)), sheaf.ErrTooLarge)
	equal(t, output, room())
}

func TestAContextEndsEveryWaitAndNothingIsWrittenLater(t *testing.T) {
	client, output := connect(t), room()
	pause(t)
	for _, wait := range []func(context.Context) error{
		func(ctx context.Context) error { return failure(client.Lookup(ctx, one, output)) },
		func(ctx context.Context) error { return failure(client.Version(ctx)) },
		func(ctx context.Context) error {
			return failure(sheaf.Connect(ctx, os.Getenv("CLUSTER"), sheaf.Options{}))
		},
	} {
		ctx, cancel := context.WithCancel(patient(t))
		time.AfterFunc(20*time.Millisecond, cancel)
		is(t, wait(ctx), context.Canceled)
		is(t, wait(ctx), context.Canceled)
	}
	shell("RESUME")
	must(client.Lookup(patient(t), one, room()))
	equal(t, output, room())
}

func TestAContextMayOutlastTheLongestLookup(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.Background(), 48*time.Hour)
	defer cancel()
	is(t, failure(connect(t).Lookup(ctx, one, room())), nil)
}

func TestAtTheDeadlineALookupFailsOrIsPartial(t *testing.T) {
	client := connect(t)
	pause(t)
	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Millisecond)
	defer cancel()
	is(t, failure(client.Lookup(ctx, one, room())), context.DeadlineExceeded)
	result := must(client.Lookup(patient(t), sheaf.Request{Features: one.Features, AllowPartial: true}, room()))
	equal(t, []any{result.Complete, result.InDoubt, result.Features[0].Statuses[0]},
		[]any{false, true, sheaf.Unavailable})
}

func TestWaitingLookupsHoldFewThreadsAndCloseEndsThem(t *testing.T) {
	client := connect(t)
	pause(t)
	var started sync.WaitGroup
	started.Add(manyCalls)
	wait := several(manyCalls, func() {
		started.Done()
		is(t, failure(client.Lookup(patient(t), one, room())), sheaf.ErrClosed)
	})
	started.Wait()
	runtime.GC()
	fewThreads(t)
	client.Close()
	wait()
	is(t, failure(client.Snapshot(1).Lookup(patient(t), one, room())), sheaf.ErrClosed)
	is(t, failure(client.Table(patient(t), "plain")), sheaf.ErrClosed)
}

func TestAbandonedDescriptionsDoNotPileUpThreads(t *testing.T) {
	client := connect(t)
	pause(t)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	several(manyCalls, func() { is(t, failure(client.Version(ctx)), context.DeadlineExceeded, sheaf.ErrUnavailable) })()
	fewThreads(t)
	shell("RESUME")
}

func TestClosingAndCancellingRaceWithLookups(t *testing.T) {
	for round := range 20 {
		client, parent := connect(t), patient(t)
		snapshot := client.Snapshot(must(client.Lookup(parent, one, room())).Version)
		wait := several(8, func() {
			for i := 0; ; i++ {
				ctx, cancel := context.WithCancel(parent)
				time.AfterFunc(time.Duration(i%7)*50*time.Microsecond, cancel)
				_, err := []*sheaf.Reader{&client.Reader, snapshot}[i%2].Lookup(ctx, one, room())
				if errors.Is(err, sheaf.ErrClosed) {
					return
				}
				is(t, err, nil, context.Canceled)
			}
		})
		time.Sleep(time.Duration(round) * time.Millisecond)
		several(2, func() { client.Close() })()
		wait()
	}
}

func TestVersionsNeverGoBack(t *testing.T) {
	client, ctx := connect(t), patient(t)
	last := must(client.Version(ctx)).Number + 4
	request := features(sheaf.Feature{Table: "parity", IDs: []uint64{1, 2, 3, 4, 5}, Pool: sheaf.Mean, Bags: []uint32{5}})
	var returned atomic.Uint64
	wait := several(4, func() {
		for client.Floor() < last {
			before := returned.Load()
			result := must(client.Lookup(ctx, request, room()))
			if result.Version < before || result.Features[0].Vectors[0] != float32(result.Version%2) {
				t.Error(result, "after", before)
			}
			returned.Store(result.Version)
		}
	})
	shell("PUBLISH_FOUR_VERSIONS")
	wait()
	client.Close()
	equal(t, client.Floor(), last)
}
