// Prints some rows. Usage: lookup CLUSTER TABLE ID...
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"sheaf"
)

func lookUp(ctx context.Context, cluster, name string, ids []uint64) error {
	client, err := sheaf.Connect(ctx, cluster, sheaf.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	table, err := client.Table(ctx, name)
	if err != nil {
		return err
	}

	// A server makes its buffers once, and uses them again.
	output := sheaf.Output{Rows: make([]byte, len(ids)*table.RowBytes)}
	result, err := client.Lookup(ctx, sheaf.Request{Features: []sheaf.Feature{{Table: name, IDs: ids}}}, output)
	if err != nil {
		return err
	}
	feature := result.Features[0]
	values := make([]float32, len(ids)*feature.Dim)
	if err := feature.Dequantize(values); err != nil {
		return err
	}

	fmt.Print("version ", result.Version)
	if result.InDoubt {
		fmt.Print(", in doubt")
	}
	fmt.Println()
	for i, id := range ids {
		row := "missing"
		if feature.Statuses[i] == sheaf.Found {
			row = strings.Trim(fmt.Sprint(values[i*feature.Dim:][:feature.Dim]), "[]")
		}
		fmt.Printf("%d: %s\n", id, row)
	}
	return nil
}

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: lookup CLUSTER TABLE ID...")
	}
	var ids []uint64
	for _, word := range os.Args[3:] {
		id, err := strconv.ParseUint(word, 10, 64)
		if err != nil {
			log.Fatal(err)
		}
		ids = append(ids, id)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	if err := lookUp(ctx, os.Args[1], os.Args[2], ids); err != nil {
		log.Fatal(err)
	}
}
