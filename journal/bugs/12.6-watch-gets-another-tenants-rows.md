# 12.6 A watch was sent another tenant's rows

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A migration had a watched view read `app.tenant`. All its watchers then got the rows of the first.

**Cause.** Whether sessions could share a watch's plan was decided only once.

**Fix.** It is decided at each binding. Each watch keeps its own settings, and takes a plan of its own when the shared one comes to read any.

**Test.** `crates/weir/tests/sessions/watches.rs`, `a_watch_has_its_own_settings_even_if_its_view_comes_to_read_them_later`.

**Cost.** A few hundred bytes for each watch.
