package sheaf

import (
	"context"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestALookupWaitsInGoWhileOthersAreHeldUpInC(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	client, err := Connect(ctx, os.Getenv("CLUSTER"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for range cap(inC) {
		inC <- struct{}{}
	}
	done := make(chan error, 1)
	go func() {
		_, err := client.Lookup(ctx, Request{}, Output{})
		done <- err
	}()
	stacks := make([]byte, 16<<20)
	for len(done) == 0 && !strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "sheaf.briefly") {
		runtime.Gosched()
	}
	if len(done) > 0 {
		t.Error("the lookup went into C")
	}
	for range cap(inC) {
		<-inC
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}
