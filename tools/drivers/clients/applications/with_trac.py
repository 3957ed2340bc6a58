"""Installs Trac, files a ticket, and fetches its main pages."""

import io
import os
import subprocess
import sys
from pathlib import Path
from wsgiref.util import setup_testing_defaults

from trac.env import Environment
from trac.ticket import Ticket
from trac.web.main import dispatch_request

folder = os.environ["SCRATCH"] + "/site"


def admin(*words):
    command = [Path(sys.executable).with_name("trac-admin"), folder, *words]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def fetch(page):
    path, _, query = page.partition("?")
    request = {"PATH_INFO": path, "QUERY_STRING": query, "SCRIPT_NAME": "", "REMOTE_USER": "ann", "trac.env_path": folder}
    setup_testing_defaults(request)
    body = io.BytesIO()

    def start(status, *_):
        assert status.startswith("200"), (page, status)
        return body.write

    body.writelines(dispatch_request(request, start))
    print(page, body.getvalue().count(b"The weir leaks"))


admin("initenv", "Site", "postgres://weir@{PGHOST}:{PGPORT}/site?schema=trac".format_map(os.environ))
admin("permission", "add", "ann", "TRAC_ADMIN")
ticket = Ticket(Environment(folder))
ticket.populate({"summary": "The weir leaks", "reporter": "ann", "status": "new", "milestone": "milestone1"})
ticket.insert()
ticket["owner"] = "ann"
ticket.save_changes("bob", "Since Tuesday")
admin("milestone", "rename", "milestone1", "spring")
print(admin("milestone", "list"), admin("upgrade"))
for name in ["wiki", "wiki/RecentChanges", "timeline", "roadmap", "milestone/spring", "ticket/1", "newticket", "admin/general/perm"]:
    fetch(f"/{name}")
for page in ["/query?status=!closed&group=owner", "/search?q=LEAKS", *(f"/report/{n}" for n in range(1, 9))]:
    fetch(page)
