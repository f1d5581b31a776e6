//! PostgreSQL with pgvector: one transaction for each commit, on the tables of `tables.sql`.

use anyhow::{Context, Result};
use deadpool_postgres::{GenericClient, Manager, Pool, QueueMode};
use pgvector::Vector;
use serde_json::Value;
use tokio_postgres::NoTls;
use tokio_postgres::types::ToSql;

use crate::chunk::{Change, Chunk, DIMENSION_COUNT};
use crate::server::Peer;

#[derive(clap::Args)]
pub struct PostgresArguments {
    /// The connection string of an empty database on this machine
    #[arg(long, env = "POSTGRES")]
    connection: String,
    #[arg(long, default_value_t = 32)]
    connection_count: usize,
    #[arg(long, value_enum)]
    vector_index: Option<VectorIndex>,
    /// Gives each tenant its own tables and indexes
    #[arg(long)]
    tables_per_tenant: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum VectorIndex {
    Hnsw,
    /// HNSW over 16-bit floats
    HnswHalf,
}

pub struct Postgres {
    arguments: PostgresArguments,
    pool: Pool,
    postmaster_id: u32,
}

pub struct Tenant {
    index: i32,
    schema: String,
}

impl Postgres {
    pub async fn connect(arguments: PostgresArguments) -> Result<Self> {
        // LIFO reuses the connections whose statement and catalog caches are warm.
        let pool = Pool::builder(Manager::new(arguments.connection.parse()?, NoTls))
            .max_size(arguments.connection_count)
            .queue_mode(QueueMode::Lifo)
            .build()?;
        let client = pool.get().await?;
        client.batch_execute("CREATE EXTENSION vector").await?;
        let query = r"SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)::int";
        let postmaster_id = client.query_one(query, &[]).await?.get::<_, i32>(0).try_into()?;
        let postgres = Self { arguments, pool, postmaster_id };
        postgres.create_tables("shared").await?;
        Ok(postgres)
    }

    async fn create_tables(&self, schema: &str) -> Result<()> {
        let mut script = include_str!("tables.sql").to_owned();
        if let Some(vector_index) = self.arguments.vector_index {
            let key = match vector_index {
                VectorIndex::Hnsw => "embedding vector_cosine_ops",
                VectorIndex::HnswHalf => {
                    "(embedding::halfvec({dimension_count})) halfvec_cosine_ops"
                }
            };
            script += &format!("CREATE INDEX ON {schema}.chunks USING hnsw ({key});");
        }
        let script = (script.replace("{schema}", schema))
            .replace("{dimension_count}", &DIMENSION_COUNT.to_string());
        Ok(self.pool.get().await?.batch_execute(&script).await?)
    }
}

impl Peer for Postgres {
    type Tenant = Tenant;

    async fn create_tenant(&self, index: u64) -> Result<Tenant> {
        let mut schema = "shared".to_owned();
        if self.arguments.tables_per_tenant {
            schema = format!("tenant_{index}");
            self.create_tables(&schema).await?;
        }
        Ok(Tenant { index: index.try_into()?, schema })
    }

    async fn commit_changes(&self, tenant: &Tenant, changes: Vec<Change>) -> Result<()> {
        let mut client = self.pool.get().await?;
        match <[Change; 1]>::try_from(changes) {
            // A single statement is a transaction, without round trips for BEGIN and COMMIT.
            Ok([change]) => apply_change(&client, tenant, change).await,
            Err(changes) => {
                let transaction = client.transaction().await?;
                for change in changes {
                    apply_change(&transaction, tenant, change).await?;
                }
                Ok(transaction.commit().await?)
            }
        }
    }

    fn read_server_cpu_seconds(&self) -> Result<Option<f64>> {
        let id = self.postmaster_id;
        let mut ticks = read_cpu_ticks(&id.to_string())?;
        let children = std::fs::read_to_string(format!("/proc/{id}/task/{id}/children"))?;
        // A child that exits now is included in the postmaster's time at the next call.
        ticks += children.split_whitespace().flat_map(read_cpu_ticks).sum::<u64>();
        Ok(Some(ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
    }
}

async fn apply_change(client: &impl GenericClient, tenant: &Tenant, change: Change) -> Result<()> {
    let Tenant { index, schema } = tenant;
    match change {
        Change::Put(Chunk { id, attributes, text, vector, replaces_edges, edges }) => {
            let query = format!("SELECT {schema}.put_chunk($1, $2, $3, $4, $5, $6, $7, $8, $9)");
            let (labels, targets, fields): (Vec<_>, Vec<_>, Vec<_>) = (edges.into_iter())
                .map(|edge| (edge.label, edge.target, Value::from(edge.fields)))
                .collect();
            let (statement, vector) = (client.prepare_cached(&query).await?, Vector::from(vector));
            let parameters: [&(dyn ToSql + Sync); _] = [
                index,
                &id,
                &attributes,
                &text,
                &vector,
                &replaces_edges,
                &labels,
                &targets,
                &fields,
            ];
            client.execute(&statement, &parameters).await?;
        }
        Change::Delete(id) => {
            let query = format!("SELECT {schema}.delete_chunk($1, $2)");
            client.execute(&client.prepare_cached(&query).await?, &[index, &id]).await?;
        }
    }
    Ok(())
}

/// The user and system time of a process and of its terminated children.
fn read_cpu_ticks(process_id: &str) -> Result<u64> {
    let path = format!("/proc/{process_id}/stat");
    let status = std::fs::read_to_string(&path)?;
    let (_, fields) = status.rsplit_once(") ").with_context(|| format!("cannot parse {path}"))?;
    fields.split(' ').skip(11).take(4).map(|ticks| Ok(ticks.parse::<u64>()?)).sum()
}
