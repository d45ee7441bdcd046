package client_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/halden-market/fletch/client"
)

func Example() {
	urls, token := cluster() // such as https://osaka-1.example.com:7101, nearest first
	c, err := client.New(client.Config{URLs: urls, Token: token})
	if err != nil {
		panic(err)
	}
	defer c.Close()

	ctx := context.Background()
	if _, err := c.Put(ctx, "greeting@osaka", map[string]string{"text": "hello"}); err != nil {
		panic(err)
	}
	o, err := c.Get(ctx, "greeting@osaka")
	if err != nil {
		panic(err)
	}
	fmt.Println(o.Exists(), string(o.Value))
	// Output: true {"text":"hello"}
}

// Version 0 means absent, so only the first of these writes succeeds.
func ExampleIfVersion() {
	c, ctx := connect(), context.Background()
	for _, name := range []string{"Aiko", "Ben"} {
		_, err := c.Put(ctx, "seat/12A", name, client.IfVersion(0))
		switch {
		case err == nil:
			fmt.Println(name, "has the seat")
		case client.OutcomeOf(err) == client.Rejected:
			fmt.Println(name, "is too late")
		default:
			panic(err)
		}
	}
	// Output:
	// Aiko has the seat
	// Ben is too late
}

// A transaction changes all of its objects or none, wherever they are.
func ExampleClient_Txn() {
	c, ctx := connect(), context.Background()
	version, err := c.Put(ctx, "account/aiko", 100)
	if err != nil {
		panic(err)
	}
	_, err = c.Txn(ctx, client.Txn{
		If:  map[string]uint64{"account/aiko": version, "account/ben": 0},
		Put: map[string]any{"account/aiko": 70, "account/ben": 30},
	})
	if err != nil {
		panic(err)
	}
	for o, err := range c.Objects(ctx, "account/") {
		if err != nil {
			panic(err)
		}
		fmt.Println(o.Key, string(o.Value))
	}
	// Output:
	// account/aiko 70
	// account/ben 30
}

// A procedure runs where its objects are, so it needs no loop of reading and retrying.
func ExampleClient_Call() {
	c, ctx := connect(), context.Background()
	_, err := c.Deploy(ctx, "stock", `
def sell(objects, args):
    sold = (objects[0].value or 0) + args["count"]
    if sold > 3:
        reject("sold out")
    objects[0].value = sold
    return sold
`)
	if err != nil {
		panic(err)
	}
	for range 2 {
		answer, err := c.Call(ctx, "stock.sell", client.Call{Write: []string{"sold"}, Args: map[string]int{"count": 2}})
		if e, ok := errors.AsType[*client.Error](err); ok {
			fmt.Println(e.Outcome, "because", e.Detail)
			continue
		}
		fmt.Println("sold", string(answer.Result))
	}
	// Output:
	// sold 2
	// rejected because sold out
}

// A caller that stores the ID first can repeat a write after its own crash, or after an
// Unknown outcome. The write takes effect once.
func ExampleWithID() {
	c, ctx := connect(), context.Background()
	id := client.NewID()
	first, err := c.Put(ctx, "order/7", "paid", client.WithID(id))
	if err != nil {
		panic(err)
	}
	second, err := c.Put(ctx, "order/7", "paid", client.WithID(id))
	if err != nil {
		panic(err)
	}
	fmt.Println("the same version:", first == second)
	// Output: the same version: true
}
