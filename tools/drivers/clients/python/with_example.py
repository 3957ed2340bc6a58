"""The example site: two visitors post, vote and comment, and every page that they get is printed."""

import os
import re
import sys
from pathlib import Path

import psycopg

site = Path("../../../examples/site").resolve()
schema = (site / "schema.sql").read_text()
if "MATERIALIZED" not in os.environ["SCHEMA"]:
    schema = re.sub(r"MATERIALIZED |WITH \(key = '\w+'\) ", "", schema)
psycopg.connect(autocommit=True).execute(schema)

os.environ["DATABASE"] = ""
sys.dont_write_bytecode = True
sys.path.insert(0, str(site))
from app import app, relaxed, strict


def send(visitor, path, status=200, **form):
    reply = visitor.post(path, data=form, follow_redirects=True)
    assert reply.status_code == status, reply.text
    print(re.sub(r"visitor-\w+", "somebody", reply.text))
    return reply.request.path


heron, otter = app.test_client(), app.test_client()
weirs = send(heron, "/stories", title="How a weir works")
eels = send(otter, "/stories", title="Eels <counted>")
for visitor, story in [(heron, weirs), (otter, weirs), (otter, weirs), (otter, eels)]:
    send(visitor, f"{story}/votes")
send(heron, f"{eels}/comments", body="How many?")
send(otter, f"{eels}/comments", body="Fewer than yesterday.")
send(otter, f"{eels}/comments", 400, body="")
send(otter, "/stories/0/votes", 400)
assert heron.get("/stories/0").status_code == 404
relaxed.close()
strict.close()
