# A voter's farewell outlived a forced recovery on another folder

**Status:** fixed

**How it showed.** B stops by SIGTERM, with C as its witness. It starts on an empty or old folder, cannot reach C, is forced, and commits writes with A. Then it gets its own folder back, A fails, and C is heard again.
C confirmed the token, and B and C went on without those writes. The workers had parted from that log, so nothing could be written either.

**Cause.** A forced voter waited for a token to lapse only if it found that token. One on another folder finds none, and neither it nor A can know whether C holds one.

**Fix.** Every voter of three that is forced past another waits until any token has lapsed. To keep that wait short, a token lasts 15 s instead of a minute.

**Test.** `crates/log/tests/simulation/farewells.rs`, `a_farewell_is_not_trusted_after_a_life_that_was_forced_on_another_disk`.

**Cost.** Such a voter takes part no sooner than 16 s after its start. With one voter away, a planned restart of another must take less than 15 s.
