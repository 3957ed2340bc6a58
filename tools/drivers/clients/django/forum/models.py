"""A forum's models, as they are at first and, with LATER set, after a week's changes."""

import os
import uuid

from django.contrib.auth.models import User
from django.contrib.postgres.fields import ArrayField
from django.contrib.postgres.indexes import GinIndex, HashIndex
from django.db import models
from django.db.models.functions import Length, Lower, Now

LATER = "LATER" in os.environ


class Tag(models.Model):
    name = models.SlugField(unique=True)


class Story(models.Model):
    author = models.ForeignKey(User, models.CASCADE)
    title = models.CharField(max_length=200 if LATER else 80, db_index=True)
    score = models.DecimalField(max_digits=8, decimal_places=2, default=0) if LATER else models.IntegerField(default=0)
    posted = models.DateTimeField(db_default=Now(), editable=False)
    extra = models.JSONField(default=dict, blank=True)
    words = ArrayField(models.CharField(max_length=20), default=list, blank=True)
    note = models.TextField(default="unread", blank=True)
    tags = models.ManyToManyField(Tag, blank=True)
    if LATER:
        token = models.UUIDField(default=uuid.uuid4, editable=False, db_comment="For links")
        size = models.GeneratedField(expression=Length("note"), output_field=models.IntegerField(), db_persist=True)

    class Meta:
        if LATER:
            indexes = (
                models.Index(fields=["author", "-posted"]),
                HashIndex(fields=["title"]),
                GinIndex(fields=["extra"]),
                GinIndex(fields=["words"]),
            )
            constraints = (
                models.UniqueConstraint(Lower("title"), name="one_title"),
                models.CheckConstraint(condition=models.Q(score__gte=0), name="no_debt"),
            )


class Comment(models.Model):
    id = (models.BigAutoField if LATER else models.AutoField)(primary_key=True)
    story = models.ForeignKey(Story, models.CASCADE, related_name="comments")
    parent = models.ForeignKey("self", models.CASCADE, null=True, blank=True)
    address = models.GenericIPAddressField(null=True, blank=True)
    text = models.TextField(null=not LATER, default="")
