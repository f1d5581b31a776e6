-- {schema} and {dimension_count} are replaced before this runs.
CREATE SCHEMA {schema};

-- A row stays in its heap page, which saves compression and TOAST writes.
CREATE TABLE {schema}.chunks (
    tenant int,
    id text COLLATE "C",
    attributes jsonb,
    body text,
    embedding vector({dimension_count}) STORAGE PLAIN,
    PRIMARY KEY (tenant, id)
) WITH (toast_tuple_target = 8160);
CREATE INDEX ON {schema}.chunks USING gin (to_tsvector('english', body));

CREATE TABLE {schema}.edges (
    tenant int,
    source text COLLATE "C",
    label text COLLATE "C",
    target text COLLATE "C",
    fields jsonb,
    PRIMARY KEY (tenant, source, label, target)
);
CREATE INDEX ON {schema}.edges (tenant, target, label, source);

-- Functions make a commit one round trip. Unlike the parts of one WITH statement, their edge
-- statements take a snapshot after the row lock, so concurrent overwrites leave no stale edges.
CREATE FUNCTION {schema}.put_chunk(
    int, text, jsonb, text, vector, replaces_edges bool, labels text[], targets text[], jsonb[]
) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO {schema}.chunks VALUES ($1, $2, $3, $4, $5)
        ON CONFLICT (tenant, id) DO UPDATE SET attributes = $3, body = $4, embedding = $5;
    IF replaces_edges THEN
        DELETE FROM {schema}.edges WHERE tenant = $1 AND source = $2;
    END IF;
    INSERT INTO {schema}.edges SELECT $1, $2, * FROM unnest(labels, targets, $9)
        ON CONFLICT (tenant, source, label, target) DO UPDATE SET fields = excluded.fields;
END $$;

CREATE FUNCTION {schema}.delete_chunk(int, text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    DELETE FROM {schema}.chunks WHERE tenant = $1 AND id = $2;
    DELETE FROM {schema}.edges WHERE tenant = $1 AND source = $2;
    DELETE FROM {schema}.edges WHERE tenant = $1 AND target = $2;
END $$;
