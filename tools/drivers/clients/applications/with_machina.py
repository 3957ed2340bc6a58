"""Installs the forum django-machina, posts to it through its forms, and fetches its main pages."""

import os

import django
import machina
from django.conf import settings
from django.contrib import admin
from django.contrib.auth import get_user_model
from django.core.management import call_command
from django.test import Client
from django.urls import include, path

PARTS = ["", "_conversation", "_conversation.forum_attachments", "_conversation.forum_polls", "_feeds"]
PARTS += ["_moderation", "_search", "_tracking", "_member", "_permission"]
PROCESSORS = [
    "django.template.context_processors.request",
    "django.contrib.auth.context_processors.auth",
    "django.contrib.messages.context_processors.messages",
    "machina.core.context_processors.metadata",
]
CACHE = {"BACKEND": "django.core.cache.backends.locmem.LocMemCache"}
settings.configure(
    SECRET_KEY="not a secret",
    ALLOWED_HOSTS=["testserver"],
    ROOT_URLCONF=__name__,
    STATIC_URL="static/",
    MEDIA_ROOT=os.environ["SCRATCH"],
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "site"}},
    CACHES={"default": CACHE, "machina_attachments": CACHE},
    HAYSTACK_CONNECTIONS={"default": {"ENGINE": "haystack.backends.simple_backend.SimpleEngine"}},
    INSTALLED_APPS=[
        *(f"django.contrib.{app}" for app in ["admin", "auth", "contenttypes", "sessions", "messages"]),
        *("mptt", "haystack", "widget_tweaks", "machina"),
        *(f"machina.apps.forum{part}" for part in PARTS),
    ],
    MIDDLEWARE=[
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
        "machina.apps.forum_permission.middleware.ForumPermissionMiddleware",
    ],
    TEMPLATES=[
        {
            "BACKEND": "django.template.backends.django.DjangoTemplates",
            "DIRS": [machina.MACHINA_MAIN_TEMPLATE_DIR],
            "APP_DIRS": True,
            "OPTIONS": {"context_processors": PROCESSORS},
        }
    ],
)
django.setup()
urlpatterns = [path("admin/", admin.site.urls), path("", include("machina.urls"))]
call_command("migrate")
client = Client()
client.force_login(get_user_model().objects.create_superuser("ann"))


def visit(page, **form):
    response = (client.post if form else client.get)(page, form, follow=True)
    assert response.status_code == 200, (page, response.status_code)
    assert not form or response.redirect_chain, f"{page} refused its form"
    print(page, response.content.count(b"Leaks"))


empty = {f"{part}-{count}_FORMS": 0 for part in ["attachment", "poll"] for count in ["TOTAL", "INITIAL"]}
topic = "/forum/rivers-1/topic/leaks-1/"
visit("/admin/forum/forum/add/", name="Rivers", type=0)
visit("/forum/rivers-1/topic/create/", subject="Leaks", content="The weir **leaks**", topic_type=0, **empty)
visit(f"{topic}post/create/", subject="Re: Leaks", content="Since Tuesday", **empty)
for page in ["/", "/forum/rivers-1/", topic, "/member/profile/1/", "/member/profile/1/posts/", "/feeds/topics/"]:
    visit(page)
for page in ["/tracking/unread-topics/", "/moderation/queue/", "/admin/forum_conversation/post/"]:
    visit(page)
