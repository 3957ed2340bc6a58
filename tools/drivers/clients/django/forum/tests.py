"""What Django's test runner runs, in a database that it makes and drops."""

from django.contrib.auth.models import User
from django.contrib.postgres.aggregates import ArrayAgg
from django.db import IntegrityError, transaction
from django.db.models import Count, Exists, F, OuterRef, Sum, Window
from django.test import TestCase, TransactionTestCase

from .models import Comment, Story, Tag


class Site(TestCase):
    @classmethod
    def setUpTestData(cls):
        cls.ann = User.objects.create_superuser("ann", password="secret")
        for n in range(3):
            story = Story.objects.create(author=cls.ann, title=f"Story {n}", score=n, extra={"n": n}, words=[f"w{n}"])
            Comment.objects.bulk_create(Comment(story=story, address="10.0.0.1") for _ in range(n))

    def test_the_admin_lists_adds_and_deletes(self):
        self.assertTrue(self.client.login(username="ann", password="secret"))
        for page in ["", "auth/user/", "auth/group/add/", "forum/comment/", "forum/story/?_facets=1"]:
            self.assertEqual(self.client.get(f"/admin/{page}").status_code, 200)
        tag = Tag.objects.create(name="rust")
        self.client.post("/admin/forum/story/add/", {"author": self.ann.pk, "title": "Été", "score": 1, "tags": tag.pk, "extra": "[1]"})
        self.assertContains(self.client.get("/admin/forum/story/?q=éTÉ"), "1 result")
        self.client.post(f"/admin/forum/story/{tag.story_set.get().pk}/delete/", {"post": "yes"})
        self.assertEqual(Story.objects.count(), 3)

    def test_queries(self):
        stories = Story.objects.order_by("title")

        def values(expression):
            return list(stories.annotate(value=expression).values_list("value", flat=True))

        self.assertEqual(values(Count("comments")), [0, 1, 2])
        self.assertEqual(values(Window(Sum("score"), order_by="title")), [0, 1, 3])
        self.assertEqual(values(Exists(Comment.objects.filter(story=OuterRef("pk")))), [False, True, True])
        self.assertEqual(stories.get(extra__n__gt=1, extra__has_key="n", words__overlap=["w2"]).size, 6)
        self.assertEqual(stories.aggregate(all=ArrayAgg("score", order_by="-score")), {"all": [2, 1, 0]})

    def test_constraints(self):
        for bad in [{"title": "STORY 1"}, {"title": "new", "score": -1}]:
            with self.assertRaises(IntegrityError), transaction.atomic():
                Story.objects.create(author=self.ann, **bad)


class Commits(TransactionTestCase):
    reset_sequences = True

    def test_a_missing_row_is_found_at_the_commit(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            Story.objects.create(author_id=99, title="orphan")

    def test_locks_and_upserts(self):
        story = Story.objects.create(author=User.objects.create(username="bob"), title="first")
        with transaction.atomic():
            Story.objects.select_for_update().get(pk=1)
            Story.objects.update(score=F("score") + 1)
        story.title = "second"
        Story.objects.bulk_create([story], update_conflicts=True, unique_fields=["id"], update_fields=["title"])
        self.assertEqual(list(Story.objects.values_list("title", "score")), [("second", 1)])
