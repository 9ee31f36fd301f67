// Usage: main CLUSTER CALL NAME. See test_every_call.py.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"sheaf"
)

func isInDoubt(ctx context.Context, client *sheaf.Client, call, name string) (bool, error) {
	switch call {
	case "version":
		version, err := client.Version(ctx)
		return version.InDoubt, err
	case "table":
		table, err := client.Table(ctx, name)
		return table.InDoubt, err
	case "metadata":
		metadata, err := client.Metadata(ctx, name)
		return metadata.InDoubt, err
	}
	request := sheaf.Request{Features: []sheaf.Feature{{Table: name, IDs: []uint64{1}}}}
	result, err := client.Lookup(ctx, request, sheaf.Output{Rows: make([]byte, 16)})
	return err == nil && result.InDoubt, err
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	client, err := sheaf.Connect(ctx, os.Args[1], sheaf.Options{})
	if err != nil {
		panic(err)
	}
	inDoubt, err := isInDoubt(ctx, client, os.Args[2], os.Args[3])
	outcome := map[bool]string{true: "doubt", false: "sure"}[inDoubt]
	switch {
	case errors.Is(err, sheaf.ErrUnknownTable):
		outcome = "unknown_table"
	case errors.Is(err, sheaf.ErrNotFound):
		outcome = "not_found"
	case errors.Is(err, sheaf.ErrUnavailable):
		outcome = "unavailable"
	case err != nil:
		panic(err)
	}
	fmt.Println(outcome, client.Floor())
}
