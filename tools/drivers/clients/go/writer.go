package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// write repeats the statements in $WRITES through a pool, until one fails. See src/migrations.rs.
func write(ctx context.Context) {
	pool := must(pgxpool.New(ctx, ""))
	me := must(strconv.Atoi(os.Getenv("WRITER")))
	parameter := regexp.MustCompile(`:(\w+)`)
	groups := strings.Split(parameter.ReplaceAllString(os.Getenv("WRITES"), "@$1"), "\n\n")
	for round := 1; ; round++ {
		values := pgx.NamedArgs{"me": me, "key": round*100 + me, "text": fmt.Sprint("round ", round)}
		for _, group := range groups {
			if !strings.Contains(group, "\n") {
				must(pool.Exec(ctx, group, values))
				continue
			}
			block := must(pool.Begin(ctx))
			for _, statement := range strings.Split(group, "\n") {
				must(block.Exec(ctx, statement, values))
			}
			check(block.Commit(ctx))
		}
		fmt.Println(round)
	}
}
