// pgx: cached prepared statements, batches, binary COPY, transactions, cancelling and database/sql.
package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	_ "github.com/jackc/pgx/v5/stdlib"
)

type score struct {
	ID    int64
	Title string
	Score int64
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func state(err error) string {
	var refusal *pgconn.PgError
	if !errors.As(err, &refusal) {
		panic(err)
	}
	return refusal.Code + " " + refusal.ConstraintName
}

func main() {
	ctx := context.Background()
	if len(os.Args) > 1 && os.Args[1] == "write" {
		write(ctx)
	}
	db := must(pgx.Connect(ctx, ""))
	must(db.Exec(ctx, os.Getenv("SCHEMA")))

	var id int64
	check(db.QueryRow(ctx,
		"INSERT INTO stories (title, price, tags, details, token, picture, posted) VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING id",
		"first", 1.5, []string{"a", "b"}, map[string]int{"k": 1}, [16]byte{7}, []byte{0, 255}, time.Unix(1720000000, 5000),
	).Scan(&id))
	fmt.Println(must(pgx.CollectRows(must(db.Query(ctx, "SELECT * FROM stories")), pgx.RowToMap)))

	batch := &pgx.Batch{}
	for voter := 0; voter < 10; voter++ {
		batch.Queue("INSERT INTO votes VALUES ($1, $2)", id, voter)
	}
	batch.Queue("SELECT * FROM scores WHERE id = $1", id).Query(func(rows pgx.Rows) error {
		fmt.Println(pgx.CollectRows(rows, pgx.RowToStructByName[score]))
		return nil
	})
	check(db.SendBatch(ctx, batch).Close())

	// A batch that fails leaves nothing behind.
	batch = &pgx.Batch{}
	batch.Queue("INSERT INTO votes VALUES ($1, $2)", id, -1)
	batch.Queue("INSERT INTO votes VALUES ($1, $2)", id, 0)
	fmt.Println(state(db.SendBatch(ctx, batch).Close()))

	votes := pgx.CopyFromSlice(500, func(n int) ([]any, error) { return []any{id, n + 10}, nil })
	fmt.Println(db.CopyFrom(ctx, pgx.Identifier{"public", "votes"}, []string{"story_id", "voter"}, votes))

	check(pgx.BeginTxFunc(ctx, db, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx pgx.Tx) error {
		fmt.Println(tx.Exec(ctx, "DELETE FROM votes WHERE voter = ANY($1)", []int32{1, 2, 3}))
		fmt.Println(state(pgx.BeginFunc(ctx, tx, func(inner pgx.Tx) error {
			_, err := inner.Exec(ctx, "UPDATE stories SET title = $1", "")
			return err
		})))
		return nil
	}))

	pool := must(sql.Open("pgx", ""))
	var total int
	reader := must(pool.Begin())
	check(reader.QueryRow("SELECT votes FROM totals").Scan(&total))
	check(reader.Commit())
	fmt.Println(total)

	outcome := make(chan error)
	go func() {
		_, err := db.Exec(ctx, "SELECT count(*) FROM (SELECT generate_series(1, 100000000000)) AS endless")
		outcome <- err
	}()
	for {
		select {
		case err := <-outcome:
			fmt.Println(state(err))
			return
		case <-time.After(50 * time.Millisecond):
			check(db.PgConn().CancelRequest(ctx))
		}
	}
}
