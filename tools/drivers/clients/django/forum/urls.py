"""The admin, with the forum's models in it."""

from django.contrib import admin
from django.urls import path

from .models import Comment, Story, Tag

admin.site.register([Comment, Tag])
admin.site.register(Story, search_fields=["title"], list_filter=["author", "tags"], date_hierarchy="posted")
urlpatterns = [path("admin/", admin.site.urls)]
