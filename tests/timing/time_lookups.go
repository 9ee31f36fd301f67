// The Go side of compare_interfaces.py, run as time_lookups.cc is. Each lookup makes its context.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"sheaf"
)

const rowBytes = 64

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	file := must(os.ReadFile(os.Args[3]))
	tables, idsPerTable := must(strconv.Atoi(os.Args[4])), must(strconv.Atoi(os.Args[5]))
	var requests []sheaf.Request
	for ids := unsafe.Slice((*uint64)(unsafe.Pointer(&file[0])), len(file)/8); len(ids) > 0; {
		features := make([]sheaf.Feature, tables)
		for i := range features {
			features[i], ids = sheaf.Feature{Table: fmt.Sprint("t", i), IDs: ids[:idsPerTable]}, ids[idsPerTable:]
		}
		requests = append(requests, sheaf.Request{Features: features})
	}
	client := must(sheaf.Connect(context.Background(), os.Args[2], sheaf.Options{}))
	defer client.Close()
	output := sheaf.Output{Rows: make([]byte, tables*idsPerTable*rowBytes)}

	for lookups := 0; ; {
		if _, err := fmt.Scan(&lookups); err != nil {
			return
		}
		times := make([]time.Duration, lookups)
		for i := range times {
			start := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			must(client.Lookup(ctx, requests[i%len(requests)], output))
			cancel()
			times[i] = time.Since(start)
		}
		slices.Sort(times)
		fmt.Println(times[lookups/2].Seconds() * 1e6)
	}
}
