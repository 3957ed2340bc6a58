"""A small discussion site on Weir, with Flask and psycopg as they come.

It has no cache and no counters to keep in step: writes go to tables, and pages are read from views.
"""

import json
import os
import secrets
import time
from collections.abc import Iterator

import psycopg
from flask import Flask, Response, abort, redirect, render_template, request, session, url_for
from psycopg.rows import dict_row
from psycopg_pool import ConnectionPool

# Name several workers, as in "host=w1,w2,w3 ...", and connections spread over those that are up.
DATABASE = os.environ.get("DATABASE", "host=127.0.0.1 port=5455 user=weir dbname=weir")
# While Weir only follows a PostgreSQL, writes still go there.
WRITES = os.environ.get("WRITES")
ATTEMPTS = 5
STORY = "SELECT * FROM story WHERE id = %s"
THREAD = "SELECT * FROM thread WHERE story_id = %s ORDER BY id LIMIT 200"

app = Flask(__name__)
app.secret_key = secrets.token_bytes()


def pool(consistency):
    settings = {
        "autocommit": True,
        "row_factory": dict_row,
        "load_balance_hosts": "random",
        "options": f"-c weir.consistency={consistency}",
    }
    return ConnectionPool(DATABASE, kwargs=settings, open=True)


# Most pages may be a moment behind, and never more than a second. The page after a visitor's own
# write must show it, whichever connection it comes by, and pays a round trip to the log for that.
relaxed, strict = pool("bounded"), pool("strict")
writers = ConnectionPool(WRITES, kwargs={"autocommit": True, "row_factory": dict_row}, open=True) if WRITES else relaxed


def run(connections, statement, values, *, harmless_twice):
    """Runs a statement, and again if that is safe. 57P03 means that it had no effect. After 40003
    or a lost connection, nobody knows whether it had."""
    for attempt in range(1, ATTEMPTS + 1):
        try:
            with connections.connection() as connection:
                cursor = connection.execute(statement, values)
                return cursor.fetchall() if cursor.description else None
        except psycopg.OperationalError as error:
            is_unknown = error.sqlstate in (None, "40003")
            is_safe = error.sqlstate == "57P03" or (is_unknown and harmless_twice)
            if not is_safe or attempt == ATTEMPTS:
                raise
            time.sleep(0.05 * attempt)


def read(query, *values):
    return run(strict if session.get("wrote") else relaxed, query, values, harmless_twice=True)


def write(statement, *values, harmless_twice=False):
    session["wrote"] = True
    return run(writers, statement, values, harmless_twice=harmless_twice)


def page(template, **contents):
    session.pop("wrote", None)
    return render_template(template, **contents)


def visitor():
    return session.setdefault("name", f"visitor-{secrets.token_hex(2)}")


@app.get("/")
def front_page():
    return page("front.html", stories=read("SELECT * FROM front_page ORDER BY votes DESC, id DESC"))


@app.get("/stories/<int:id>")
def story(id):
    [found] = read(STORY, id) or abort(404)
    thread = read(THREAD, id)
    return page("story.html", story=found, thread=thread)


@app.get("/stories/<int:id>/changes")
def changes(id: int) -> Response:
    """Sends the browser each change to the story and to its thread, as a server-sent event."""

    def events() -> Iterator[str]:
        queries = {"story": STORY, "thread": THREAD}
        with psycopg.connect(DATABASE, autocommit=True, load_balance_hosts="random") as connection:
            connection.execute("LISTEN page")
            cursor, names = psycopg.ClientCursor(connection), {}
            for name, query in queries.items():
                [[watch]] = cursor.execute("SELECT weir_watch('page', %s)", [cursor.mogrify(query, [id])])
                names[watch] = name
            while True:
                for change in connection.notifies(timeout=15):
                    news = json.loads(change.payload)
                    if "error" in news:
                        return  # The watch has ended. The browser connects again by itself.
                    yield f"event: {names[news['watch']]}\ndata: {change.payload}\n\n"
                yield ":\n\n"  # Only a write shows that the browser has gone.

    return Response(events(), mimetype="text/event-stream")


@app.post("/stories")
def post():
    [posted] = write("INSERT INTO stories (title) VALUES (%s) RETURNING id", request.form["title"])
    return redirect(url_for("story", id=posted["id"]), 303)


@app.post("/stories/<int:id>/votes")
def vote(id):
    statement = "INSERT INTO votes VALUES (%s, %s) ON CONFLICT DO NOTHING"
    write(statement, id, visitor(), harmless_twice=True)
    return redirect(url_for("front_page"), 303)


@app.post("/stories/<int:id>/comments")
def comment(id):
    statement = "INSERT INTO comments (story_id, author, body) VALUES (%s, %s, %s)"
    write(statement, id, visitor(), request.form["body"])
    return redirect(url_for("story", id=id), 303)


@app.errorhandler(psycopg.IntegrityError)
def refused(error):
    return error.diag.message_primary, 400, {"Content-Type": "text/plain"}
