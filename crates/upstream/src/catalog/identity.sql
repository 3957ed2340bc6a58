-- Which replica identities would let the upstream update the table `r`, once Weir has published it.
SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = r.oid AND indimmediate AND indisvalid
                 AND CASE r.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END) AS has_key,
       count(*) > 0 AS is_shared,
       count(*) FILTER (WHERE has_list) > 0 OR EXISTS (
           SELECT FROM pg_attribute
           WHERE attrelid = r.oid AND NOT attisdropped AND current_setting('server_version_num')::int >= 180000
             AND (attgenerated = 'v' OR attgenerated = 's' AND (count(others.has_list) > 0 OR EXISTS (
                 SELECT FROM pg_publication own WHERE pubname IN (:publications) AND to_jsonb(own) ->> 'pubgencols' = 'n')))) AS refuses_whole_rows
FROM (
    -- The publications of its updates that no Weir manages.
    SELECT l.prattrs IS NOT NULL AS has_list
    FROM (SELECT r.oid UNION SELECT relid FROM pg_partition_ancestors(r.oid)) line JOIN pg_class above USING (oid)
    CROSS JOIN pg_publication o LEFT JOIN pg_publication_rel l ON l.prpubid = o.oid AND l.prrelid = above.oid
    WHERE (o.pubupdate OR o.pubdelete) AND o.pubname NOT IN (:publications)
      AND NOT starts_with(coalesce(obj_description(o.oid, 'pg_publication'), ''), 'Managed by Weir.')
      AND (o.puballtables OR l.oid IS NOT NULL
           OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = o.oid AND pnnspid = above.relnamespace))
) others
