#!/usr/bin/env python3
"""A code forge's issue tracker: 216 views, one for each scope, filter and panel of its lists. All are over filtered joins."""

import sys
from datetime import datetime, timedelta
from itertools import product
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from driver import (
    Database,
    Dice,
    Operations,
    Sizes,
    Tables,
    Values,
    Workload,
    main,
    rank,
    zipf,
)

# Whose issues a page has: its weight, its variable, the key, and what that takes beyond the issue `i` and its repository `r`.
SCOPES = {
    "repo": (8, "repo", "i.repo_id", ""),
    "org": (1, "org", "r.org_id", ""),
    "poster": (2, "member", "i.poster_id", ""),
    "milestone": (1, "milestone", "i.milestone_id", ""),
    "label": (2, "label", "l.label_id", "JOIN issue_labels l ON l.issue_id = i.id"),
    "assignee": (3, "member", "a.member_id", "JOIN assignees a ON a.issue_id = i.id"),
}
FILTERS = {
    "open": (8, "NOT i.is_closed AND NOT i.is_pull AND NOT r.is_archived"),
    "closed": (2, "i.is_closed AND NOT i.is_pull"),
    "pulls": (5, "NOT i.is_closed AND i.is_pull AND NOT r.is_archived"),
    "merged": (1, "i.is_closed AND i.is_pull"),
    "urgent": (1, "NOT i.is_closed AND i.priority >= 2"),
    "public": (2, "NOT i.is_closed AND NOT r.is_private AND NOT r.is_archived"),
}
# Its weight, its columns, its further joins, what it groups by beside the key (None if it is a list), and how it is read.
PANELS = {
    "list": (6, "i.id, i.title, i.updated_at, r.name AS repo, m.name AS poster", "JOIN members m ON m.id = i.poster_id AND m.is_active", None,
             "ORDER BY updated_at DESC, id DESC LIMIT 20"),
    "count": (8, "count(*) AS issues, max(i.updated_at) AS updated_at", "", "", ""),
    "priorities": (2, "i.priority, count(*) AS issues", "", ", i.priority", "ORDER BY priority"),
    "talk": (2, "count(*) AS comments", "JOIN comments c ON c.issue_id = i.id AND NOT c.is_review", "", ""),
    "time": (1, "sum(t.seconds) AS seconds", "JOIN tracked_times t ON t.issue_id = i.id AND NOT t.is_deleted", "", ""),
    "voices": (1, "c.poster_id AS member_id, count(*) AS comments", "JOIN comments c ON c.issue_id = i.id", ", c.poster_id",
               "ORDER BY comments DESC, member_id LIMIT 5"),
}
# pgbench takes 128 scripts. So a script is a page, which reads a list or a count and then one of the other panels.
PAGES = [("list", "voices"), ("count", "priorities"), ("talk", "time")]


def view(scope: str, filter_: str, panel: str) -> str:
    (_, _, key, through), (_, test), (_, columns, joins, groups, _) = SCOPES[scope], FILTERS[filter_], PANELS[panel]
    name, grouping = f"{scope}_{filter_}_{panel}", "" if groups is None else f"GROUP BY {key}{groups}"
    return f"""CREATE MATERIALIZED VIEW {name} AS SELECT {key} AS scope_id, {columns}
        FROM issues i JOIN repos r ON r.id = i.repo_id {through} {joins} WHERE {test} {grouping};
        CREATE INDEX ON {name} (scope_id);"""


def page(scope: str, filter_: str, panels: tuple[str, ...]) -> tuple[int, str]:
    reads = [f"SELECT * FROM {scope}_{filter_}_{panel} WHERE scope_id = :{SCOPES[scope][1]} {PANELS[panel][4]}" for panel in panels]
    return SCOPES[scope][0] * FILTERS[filter_][0] * PANELS[panels[0]][0], ";".join(reads)


VIEWS = "\n".join(view(*parts) for parts in product(SCOPES, FILTERS, PANELS))
READS: Operations = {f"{scope}_{filter_}_{panels[0]}": page(scope, filter_, panels) for scope, filter_, panels in product(SCOPES, FILTERS, PAGES)}

WRITES: Operations = {
    "open_issue": (100, """INSERT INTO issues VALUES (:new_id, :repo, :member, NULL, 'It broke', :flag = 1, false, :priority, now());
        INSERT INTO issue_labels VALUES (:new_id, :label)"""),
    "comment": (400, """INSERT INTO comments VALUES (:new_id, :issue, :member, :flag = 1, now());
        UPDATE issues SET updated_at = now() WHERE id = :issue"""),
    "close_or_reopen": (100, "UPDATE issues SET is_closed = NOT is_closed, updated_at = now() WHERE id = :issue"),
    "label": (80, "INSERT INTO issue_labels VALUES (:issue, :label) ON CONFLICT DO NOTHING"),
    "unlabel": (60, "DELETE FROM issue_labels WHERE issue_id = :issue"),
    "assign": (60, "DELETE FROM assignees WHERE issue_id = :issue; INSERT INTO assignees VALUES (:issue, :member) ON CONFLICT DO NOTHING"),
    "triage": (50, "UPDATE issues SET priority = :priority, milestone_id = :milestone WHERE id = :issue"),
    "track_time": (40, "INSERT INTO tracked_times VALUES (:new_id, :issue, :seconds, false)"),
    "rename_member": (3, "UPDATE members SET name = 'Member ' || :seconds WHERE id = :member"),
    "archive_repo": (1, "UPDATE repos SET is_archived = NOT is_archived WHERE id = :any_repo"),
    "transfer_repo": (1, "UPDATE repos SET org_id = :org WHERE id = :any_repo"),
}


def sizes(scale: float) -> Sizes:
    at_scale_one = {"members": 5_000, "orgs": 200, "repos": 1_000, "milestones": 2_000, "labels": 3_000, "issues": 50_000, "comments": 150_000, "times": 20_000}
    return {table: max(20, int(rows * scale)) for table, rows in at_scale_one.items()}


def variables(n: Sizes) -> dict[str, str]:
    return {
        "member": zipf(n["members"], 20),
        "org": zipf(n["orgs"], 10),
        "repo": zipf(n["repos"], 10),
        "any_repo": f"random(1, {n['repos']})",
        "milestone": zipf(n["milestones"], 50),
        "label": zipf(n["labels"], 20),
        "issue": f"greatest(1, {n['issues']} - {rank(n['issues'], 1000)})",
        "flag": "random(1, 4)",
        "priority": "greatest(0, random(-3, 3))",
        "seconds": "random(60, 7200)",
        "new_id": f"random({10**12}, {10**18})",
    }


def generate(n: Sizes, dice: Dice, now: datetime) -> Tables:
    draw = dice.draw

    def ids(table: str) -> range:
        return range(1, n[table] + 1)

    def at(nth: int, table: str) -> datetime:
        return now - timedelta(days=700) * (1 - nth / n[table])

    def issue(i: int) -> tuple[Any, ...]:
        milestone, is_closed = draw("milestone") if i % 3 else None, dice.random() > 0.6 * i / n["issues"]
        return i, draw("repo"), draw("member"), milestone, f"Issue {i}", draw("flag") == 1, is_closed, draw("priority"), at(i, "issues")

    yield "members", ((i, f"Member {i}", i % 30 > 0) for i in ids("members"))
    yield "repos", ((i, draw("org"), f"repo-{i}", i % 3 == 0, i % 17 == 0) for i in ids("repos"))
    yield "issues", map(issue, ids("issues"))
    yield "issue_labels", ((i, label) for i in ids("issues") for label in sorted({draw("label") for _ in range(i % 3)}))
    yield "assignees", ((i, draw("member")) for i in ids("issues") if i % 2)
    yield "comments", ((i, draw("issue"), draw("member"), draw("flag") == 1, at(i, "comments")) for i in ids("comments"))
    yield "tracked_times", ((i, draw("issue"), draw("seconds"), i % 10 == 0) for i in ids("times"))


def reach(postgres: Database, _: list[tuple[str, Values]], touched: dict[str, list[Any]]) -> None:
    issues = "SELECT repo_id, poster_id, org_id FROM issues i JOIN repos r ON r.id = repo_id WHERE i.id = ANY(%s) ORDER BY i.id"
    for row in postgres.execute(issues, [touched["issue"]]):
        for name, value in zip(("repo", "member", "org"), row, strict=True):
            touched[name].append(value)


if __name__ == "__main__":
    main(Workload(__doc__, (HERE / "schema.sql").read_text(), VIEWS, READS, WRITES, 20, sizes, variables, generate, reach=reach))
