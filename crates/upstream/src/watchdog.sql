-- Drops Weir's slot once the upstream has written `max_wal_size` since Weir last advanced it, and ends with that slot.
-- Until the first copy has ended, the process that holds its snapshot counts as that. A slot that is in use stays.
DO $$
DECLARE
    last_used pg_lsn := pg_current_wal_lsn();
    last_confirmed pg_lsn;
    confirmed pg_lsn;
    is_used bool;
BEGIN
    LOOP
        SELECT active, confirmed_flush_lsn INTO is_used, confirmed FROM pg_replication_slots WHERE slot_name = :slot;
        EXIT WHEN NOT FOUND OR current_setting('max_slot_wal_keep_size') <> '-1';
        IF confirmed IS DISTINCT FROM last_confirmed OR EXISTS (SELECT FROM pg_stat_get_activity(:copier)) THEN
            last_used := pg_current_wal_lsn();
            last_confirmed := confirmed;
        ELSIF is_used THEN
            NULL;
        ELSIF pg_current_wal_lsn() - last_used > pg_size_bytes(current_setting('max_wal_size')) OR EXISTS (
            -- Whoever drops, renames or copies the database is waiting for this session to end.
            SELECT FROM pg_locks JOIN pg_database d ON (classid, objid) = (d.tableoid, d.oid)
            WHERE datname = current_database() AND mode IN ('ShareLock', 'AccessExclusiveLock'))
        THEN
            BEGIN
                PERFORM pg_drop_replication_slot(:slot);
            EXCEPTION WHEN object_in_use THEN
            END;
        ELSIF has_function_privilege('pg_read_file(text)', 'EXECUTE') THEN
            -- So is a smart shutdown.
            EXIT WHEN pg_read_file('postmaster.pid') ~ '\nstopping';
        END IF;
        PERFORM pg_sleep(0.05);
        -- It must keep no snapshot.
        COMMIT;
    END LOOP;
END $$
