CREATE TABLE customers (id bigint PRIMARY KEY, org_id int NOT NULL, name text NOT NULL, deleted_at timestamptz);
CREATE INDEX ON customers (org_id, id) WHERE deleted_at IS NULL;

CREATE TABLE wallets (
    customer_id bigint PRIMARY KEY REFERENCES customers,
    balance bigint NOT NULL,
    lock_version int NOT NULL DEFAULT 0,
    updated_at timestamptz NOT NULL
);

CREATE TABLE wallet_entries (
    id bigint PRIMARY KEY,
    customer_id bigint NOT NULL REFERENCES customers,
    amount bigint NOT NULL,
    kind text NOT NULL,
    created_at timestamptz NOT NULL
);
CREATE INDEX ON wallet_entries (customer_id, created_at DESC, id);

CREATE TABLE events (
    id bigint PRIMARY KEY,
    customer_id bigint NOT NULL,
    metric int NOT NULL,
    units int NOT NULL,
    happened_at timestamptz NOT NULL
);
CREATE INDEX ON events (customer_id, metric, happened_at);

-- What has been used since the last invoice.
CREATE TABLE meters (customer_id bigint, metric int, units bigint NOT NULL, PRIMARY KEY (customer_id, metric));

CREATE TABLE invoices (
    id bigint PRIMARY KEY,
    customer_id bigint NOT NULL REFERENCES customers,
    status text NOT NULL,
    total bigint NOT NULL,
    issued_at timestamptz NOT NULL
);
CREATE INDEX ON invoices (customer_id, issued_at);
CREATE INDEX ON invoices (customer_id, issued_at, id) WHERE status = 'open';

CREATE TABLE fees (invoice_id bigint REFERENCES invoices, metric int, amount bigint NOT NULL, PRIMARY KEY (invoice_id, metric));

CREATE TABLE jobs (
    id bigint PRIMARY KEY,
    queue int NOT NULL,
    priority int NOT NULL,
    subject bigint NOT NULL,
    scheduled_at timestamptz NOT NULL,
    finished_at timestamptz
);
CREATE INDEX ON jobs (queue, priority DESC, scheduled_at, id) WHERE finished_at IS NULL;
