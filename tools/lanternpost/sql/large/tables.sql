-- The large site's further tables. The comments say how rows are made: see src/tables.rs.
-- A `version` column makes updates commute, and harmless to repeat.

-- rows: 1; writes: update 3
CREATE TABLE profiles (
    id           bigint PRIMARY KEY,    -- accounts
    bio          text NOT NULL,         -- words, changes
    country      text NOT NULL,         -- br|de|fr|in|jp|ke|nz|uk|us
    joined_at    timestamptz NOT NULL,  -- time
    reputation   integer NOT NULL,      -- 0..5000, changes
    is_moderator boolean NOT NULL,      -- f|f|f|f|f|f|f|f|f|f|f|t
    inviter_id   bigint,                -- popular accounts, or null
    settings     jsonb NOT NULL,        -- {"theme": "dark", "digest": true}|{"theme": "light"}|{}, changes
    version      bigint NOT NULL        -- version
);

-- Only tips change a wallet.
-- rows: 1
CREATE TABLE wallets (
    id      bigint PRIMARY KEY,  -- accounts
    balance bigint NOT NULL      -- 1000
);

-- A tip under load is a transaction, in which its state goes from pending to paid.
-- rows: 0.3
CREATE TABLE tips (
    id           bigint PRIMARY KEY,  -- id
    sender_id    bigint NOT NULL,     -- accounts
    recipient_id bigint NOT NULL,     -- popular accounts
    story_id     bigint NOT NULL,     -- popular stories
    amount       integer NOT NULL,    -- 1..50
    state        text NOT NULL        -- card
);

-- rows: 0.02; writes: update 0.1
CREATE TABLE domains (
    id      bigint PRIMARY KEY,  -- id
    host    text NOT NULL,       -- word
    trust   integer NOT NULL,    -- 0..9, changes
    version bigint NOT NULL      -- version
);

-- rows: 1; writes: update 2
CREATE TABLE story_details (
    id         bigint PRIMARY KEY,    -- stories
    domain_id  bigint,                -- popular domains, or null
    kind       text NOT NULL,         -- link|link|link|ask|show|video, changes
    status     text NOT NULL,         -- live|live|live|live|live|live|locked|removed, changes
    language   text NOT NULL,         -- en|en|en|de|ja|pt
    word_count integer NOT NULL,      -- 50..6000
    posted_at  timestamptz NOT NULL,  -- time
    version    bigint NOT NULL        -- version
);

-- The hot rows: a popular story's is rewritten all the time.
-- rows: 1; writes: update 15
CREATE TABLE story_stats (
    id          bigint PRIMARY KEY,  -- stories
    impressions integer NOT NULL,    -- 1000..90000, changes
    clicks      integer NOT NULL,    -- 0..999, changes
    version     bigint NOT NULL      -- version
);

-- rows: 0.3; writes: insert 1
CREATE TABLE revisions (
    id        bigint PRIMARY KEY,   -- id
    story_id  bigint NOT NULL,      -- stories
    editor_id bigint NOT NULL,      -- popular accounts
    summary   text NOT NULL,        -- words
    delta     integer NOT NULL,     -- -200..400
    edited_at timestamptz NOT NULL  -- time
);

-- A popular tag's row appears under thousands of stories.
-- rows: 0.01; writes: update 0.05
CREATE TABLE tags (
    id       bigint PRIMARY KEY,  -- id
    label    text NOT NULL,       -- word, changes
    category text NOT NULL,       -- culture|format|language|science|tools
    version  bigint NOT NULL      -- version
);

-- rows: 2; writes: insert 3, delete 1
CREATE TABLE taggings (
    id        bigint PRIMARY KEY,  -- id
    story_id  bigint NOT NULL,     -- stories
    tag_id    bigint NOT NULL,     -- popular tags
    tagger_id bigint NOT NULL      -- accounts
);

-- rows: 1; writes: insert 1, update 0.5, delete 0.5
CREATE TABLE subscriptions (
    id         bigint PRIMARY KEY,  -- id
    account_id bigint NOT NULL,     -- accounts
    tag_id     bigint NOT NULL,     -- tags
    muted      boolean NOT NULL,    -- f|f|f|t, changes
    version    bigint NOT NULL      -- version
);

-- rows: 0.01; writes: update 0.05
CREATE TABLE communities (
    id         bigint PRIMARY KEY,  -- id
    slug       text NOT NULL,       -- word
    motto      text NOT NULL,       -- words, changes
    founder_id bigint NOT NULL,     -- accounts
    is_private boolean NOT NULL,    -- f|f|f|f|t
    version    bigint NOT NULL      -- version
);

-- rows: 1.5; writes: insert 2, update 0.5, delete 1
CREATE TABLE memberships (
    id           bigint PRIMARY KEY,    -- id
    account_id   bigint NOT NULL,       -- accounts
    community_id bigint NOT NULL,       -- popular communities
    role         text NOT NULL,         -- member|member|member|member|member|member|helper|admin, changes
    since        timestamptz NOT NULL,  -- time
    version      bigint NOT NULL        -- version
);

-- rows: 0.5; writes: insert 1, update 0.3, delete 0.2
CREATE TABLE crossposts (
    id           bigint PRIMARY KEY,  -- id
    story_id     bigint NOT NULL,     -- stories
    community_id bigint NOT NULL,     -- communities
    poster_id    bigint NOT NULL,     -- accounts
    pinned       boolean NOT NULL,    -- f|f|f|f|f|f|f|t, changes
    version      bigint NOT NULL      -- version
);

-- rows: 3; writes: insert 14, update 2, delete 2
CREATE TABLE ratings (
    id         bigint PRIMARY KEY,  -- id
    comment_id bigint NOT NULL,     -- comments, hot
    account_id bigint NOT NULL,     -- accounts
    points     integer NOT NULL,    -- 1|1|1|1|-1, changes
    version    bigint NOT NULL      -- version
);

-- rows: 2; writes: insert 8, delete 2
CREATE TABLE reactions (
    id         bigint PRIMARY KEY,  -- id
    story_id   bigint NOT NULL,     -- stories, hot
    account_id bigint NOT NULL,     -- accounts
    emoji      text NOT NULL        -- heart|heart|laugh|party|sad|think
);

-- rows: 2; writes: insert 4, update 1, delete 2
CREATE TABLE bookmarks (
    id         bigint PRIMARY KEY,    -- id
    account_id bigint NOT NULL,       -- accounts
    story_id   bigint NOT NULL,       -- popular stories
    folder     text NOT NULL,         -- later|later|work|fun|archive, changes
    note       text,                  -- words, or null, changes
    saved_at   timestamptz NOT NULL,  -- time
    version    bigint NOT NULL        -- version
);

-- rows: 0.2; writes: update 0.3
CREATE TABLE collections (
    id         bigint PRIMARY KEY,  -- id
    account_id bigint NOT NULL,     -- accounts
    heading    text NOT NULL,       -- words, changes
    is_public  boolean NOT NULL,    -- t|t|f, changes
    version    bigint NOT NULL      -- version
);

-- rows: 1; writes: insert 1, update 0.5, delete 0.5
CREATE TABLE picks (
    id            bigint PRIMARY KEY,  -- id
    collection_id bigint NOT NULL,     -- collections
    story_id      bigint NOT NULL,     -- stories
    slot          integer NOT NULL,    -- 1..100, changes
    version       bigint NOT NULL      -- version
);

-- rows: 2; writes: insert 4, update 3, delete 1
CREATE TABLE messages (
    id           bigint PRIMARY KEY,    -- id
    recipient_id bigint NOT NULL,       -- accounts
    sender_id    bigint NOT NULL,       -- accounts
    subject      text NOT NULL,         -- words
    state        text NOT NULL,         -- new|read|read|starred|archived, changes
    sent_at      timestamptz NOT NULL,  -- time
    version      bigint NOT NULL        -- version
);

-- rows: 3; writes: insert 6, update 4, delete 2
CREATE TABLE notifications (
    id         bigint PRIMARY KEY,  -- id
    account_id bigint NOT NULL,     -- accounts
    actor_id   bigint NOT NULL,     -- popular accounts
    story_id   bigint NOT NULL,     -- stories
    kind       text NOT NULL,       -- reply|reply|mention|vote|follow
    seen       boolean NOT NULL,    -- t|t|f, changes
    version    bigint NOT NULL      -- version
);

-- rows: 0.3; writes: insert 0.3, delete 0.2
CREATE TABLE blocks (
    id         bigint PRIMARY KEY,  -- id
    account_id bigint NOT NULL,     -- accounts
    blocked_id bigint NOT NULL      -- popular accounts
);

-- rows: 1; writes: insert 1, update 3, delete 1
CREATE TABLE logins (
    id         bigint PRIMARY KEY,    -- id
    account_id bigint NOT NULL,       -- accounts
    device     text NOT NULL,         -- phone|phone|laptop|tablet
    seen_at    timestamptz NOT NULL,  -- time, changes
    expires_at timestamptz NOT NULL,  -- deadline, changes
    version    bigint NOT NULL        -- version
);

-- rows: 0.002
CREATE TABLE badges (
    id    bigint PRIMARY KEY,  -- id
    label text NOT NULL,       -- word
    tier  text NOT NULL,       -- bronze|bronze|silver|gold
    worth integer NOT NULL     -- 1..100
);

-- rows: 1; writes: insert 0.5
CREATE TABLE awards (
    id         bigint PRIMARY KEY,   -- id
    account_id bigint NOT NULL,      -- accounts
    badge_id   bigint NOT NULL,      -- popular badges
    awarded_at timestamptz NOT NULL  -- time
);

-- rows: 0.3; writes: insert 1, update 1, delete 0.2
CREATE TABLE flags (
    id          bigint PRIMARY KEY,    -- id
    story_id    bigint NOT NULL,       -- stories
    reporter_id bigint NOT NULL,       -- popular accounts
    reason      text NOT NULL,         -- spam|spam|abuse|duplicate|offtopic
    state       text NOT NULL,         -- open|upheld|dismissed, changes
    raised_at   timestamptz NOT NULL,  -- time
    version     bigint NOT NULL        -- version
);

-- rows: 0.2; writes: insert 0.5
CREATE TABLE rulings (
    id           bigint PRIMARY KEY,   -- id
    story_id     bigint NOT NULL,      -- stories
    moderator_id bigint NOT NULL,      -- popular accounts
    action       text NOT NULL,        -- retitle|lock|remove|restore|merge
    ruled_at     timestamptz NOT NULL  -- time
);

-- rows: 0.05; writes: insert 0.1, update 0.1, delete 0.05
CREATE TABLE bans (
    id           bigint PRIMARY KEY,    -- id
    account_id   bigint NOT NULL,       -- accounts
    community_id bigint,                -- communities, or null
    moderator_id bigint NOT NULL,       -- popular accounts
    expires_at   timestamptz NOT NULL,  -- deadline, changes
    version      bigint NOT NULL        -- version
);

-- rows: 0.05; writes: update 0.05
CREATE TABLE polls (
    id        bigint PRIMARY KEY,    -- id
    story_id  bigint NOT NULL,       -- stories
    question  text NOT NULL,         -- words
    closes_at timestamptz NOT NULL,  -- deadline, changes
    version   bigint NOT NULL        -- version
);

-- rows: 1; writes: insert 3, update 0.5
CREATE TABLE ballots (
    id         bigint PRIMARY KEY,  -- id
    poll_id    bigint NOT NULL,     -- polls, hot
    account_id bigint NOT NULL,     -- accounts
    choice     integer NOT NULL,    -- 1..4, changes
    version    bigint NOT NULL      -- version
);

-- rows: 0.02; writes: update 0.05
CREATE TABLE meetups (
    id           bigint PRIMARY KEY,    -- id
    community_id bigint NOT NULL,       -- communities
    host_id      bigint NOT NULL,       -- accounts
    city         text NOT NULL,         -- Berlin|Kyoto|Lagos|Lima|Oslo|Pune
    seats        integer NOT NULL,      -- 5..60, changes
    starts_at    timestamptz NOT NULL,  -- deadline
    version      bigint NOT NULL        -- version
);

-- rows: 0.5; writes: insert 0.5, update 0.3, delete 0.2
CREATE TABLE rsvps (
    id         bigint PRIMARY KEY,  -- id
    meetup_id  bigint NOT NULL,     -- meetups
    account_id bigint NOT NULL,     -- accounts
    answer     text NOT NULL,       -- yes|yes|maybe|no, changes
    guests     integer NOT NULL,    -- 0..3
    version    bigint NOT NULL      -- version
);

-- rows: 0.05; writes: insert 0.1, update 0.1, delete 0.05
CREATE TABLE jobs (
    id        bigint PRIMARY KEY,    -- id
    poster_id bigint NOT NULL,       -- accounts
    tag_id    bigint NOT NULL,       -- popular tags
    position  text NOT NULL,         -- words
    salary    numeric(9, 2),         -- 30000..250000, or null, changes
    is_remote boolean NOT NULL,      -- t|f
    closes_at timestamptz NOT NULL,  -- deadline
    version   bigint NOT NULL        -- version
);
