//! PostgreSQL with an HNSW index, through one connection with a prepared statement.

use postgres::binary_copy::BinaryCopyInWriter;
use postgres::types::Type;
use postgres::{Client, NoTls};
use serde_json::json;

use crate::dataset::{DIMENSION_COUNT, LIMIT};
use crate::report::{Reporter, get_process_cpu_time};

/// Loads the table `table` unless it has its index already, since a large build takes minutes.
pub fn run_benchmark(reporter: &Reporter, connection: &str, table: &str) -> anyhow::Result<()> {
    let mut client = Client::connect(connection, NoTls)?;
    let has_index =
        client.query_one("SELECT to_regclass($1) IS NOT NULL", &[&format!("{table}_index")])?;
    if !has_index.get::<_, bool>(0) {
        load_table(reporter, &mut client, table)?;
    }
    let process_id = client.query_one("SELECT pg_backend_pid()", &[])?.get::<_, i32>(0) as u32;
    client.batch_execute("SET enable_seqscan = off")?;
    // The vectors are normalized, so the inner product, which is cheaper, ranks like the cosine.
    let statement =
        format!("SELECT id FROM {table} ORDER BY embedding <#> $1::real[]::vector LIMIT {LIMIT}");
    let statement = client.prepare(&statement)?;
    for ef_search in [10, 20, 40, 80, 160, 320, 640] {
        client.batch_execute(&format!("SET hnsw.ef_search = {ef_search}"))?;
        let case = format!("Vector, ef_search {ef_search}");
        reporter.measure(
            &case,
            Some(0),
            || get_process_cpu_time(process_id),
            |query| {
                let rows = client.query(&statement, &[&&query.vector[..]])?;
                Ok(rows.iter().map(|row| row.get::<_, i32>(0) as usize).collect())
            },
        )?;
    }
    Ok(())
}

fn load_table(reporter: &Reporter, client: &mut Client, table: &str) -> anyhow::Result<()> {
    client.batch_execute(&format!(
        "CREATE EXTENSION IF NOT EXISTS vector;
         DROP TABLE IF EXISTS {table};
         CREATE UNLOGGED TABLE {table} (id int, embedding vector({DIMENSION_COUNT}) STORAGE PLAIN)"
    ))?;
    let copy = client.copy_in(&format!("COPY {table} FROM STDIN BINARY"))?;
    let mut writer = BinaryCopyInWriter::new(copy, &[Type::INT4, Type::BYTEA]);
    for (vector, id) in reporter.dataset.vectors.iter().zip(0i32..) {
        // pgvector's wire format: the dimension count, a zero and the values, all big-endian.
        let mut bytes = ((DIMENSION_COUNT as u32) << 16).to_be_bytes().to_vec();
        bytes.extend(vector.iter().flat_map(|value| value.to_be_bytes()));
        writer.write(&[&id, &bytes])?;
    }
    writer.finish()?;
    let start = std::time::Instant::now();
    client.batch_execute(&format!(
        "CREATE INDEX {table}_index ON {table} USING hnsw (embedding vector_ip_ops)"
    ))?;
    reporter.print_line("Load", json!({"index_seconds": start.elapsed().as_secs()}));
    Ok(client.batch_execute(&format!("VACUUM ANALYZE {table}"))?)
}
