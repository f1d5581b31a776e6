//! Where the objects live: in memory, or in one file each with a journal that maps keys to files.
//!
//! A body is written to `objects/<number>` before its PUT takes effect, so that taking effect is
//! one appended line. Start-up replays the journal, rewrites it and deletes unreferenced files.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::SystemTime,
};

use bytes::Bytes;
use lantern_bucket::{
    Etag,
    simulated::{Persistence, StoredObject},
};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

pub(crate) type Objects = BTreeMap<String, StoredObject<Body>>;

/// The content of an object.
#[derive(Clone)]
pub(crate) enum Body {
    Memory(Bytes),
    File(Arc<BodyFile>),
}

impl Body {
    pub(crate) async fn read_range(self, range: Range<u64>) -> io::Result<Bytes> {
        let read_file = move |file: Arc<BodyFile>| {
            let mut buffer = vec![0; (range.end - range.start) as usize];
            File::open(&file.path)?.read_exact_at(&mut buffer, range.start)?;
            Ok(buffer.into())
        };
        match self {
            Self::Memory(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            Self::File(file) => spawn_blocking(move || read_file(file)).await?,
        }
    }
}

/// A file that is deleted with its last reference, unless the journal needs it.
pub(crate) struct BodyFile {
    number: u64,
    path: PathBuf,
    is_in_journal: AtomicBool,
}

impl Drop for BodyFile {
    fn drop(&mut self) {
        // A file that is left behind here is deleted at the next start.
        if !*self.is_in_journal.get_mut()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let path = std::mem::take(&mut self.path);
            runtime.spawn_blocking(|| fs::remove_file(path));
        }
    }
}

/// One line of the journal; an entry without an object is a delete.
#[derive(Serialize, Deserialize)]
struct JournalEntry {
    key: String,
    object: Option<JournalObject>,
}

#[derive(Serialize, Deserialize)]
struct JournalObject {
    file_number: u64,
    etag: String,
    size: u64,
    modification_time: SystemTime,
}

/// Keeps objects in a data directory or, by default, in memory.
#[derive(Default)]
pub(crate) struct Storage(Option<Arc<Directory>>);

struct Directory {
    objects_path: PathBuf,
    /// The open directory `objects_path`, locked against a second simulator.
    objects_directory: File,
    journal: File,
    is_synced: bool,
    next_file_number: AtomicU64,
    recorded_count: AtomicU64,
    /// The number of journal entries that are durable. Holding the lock groups concurrent syncs.
    synced_count: tokio::sync::Mutex<u64>,
}

impl Storage {
    /// Opens or creates a data directory and returns the objects in it.
    pub(crate) fn open(path: &Path, is_synced: bool) -> io::Result<(Self, Objects)> {
        let objects_path = path.join("objects");
        fs::create_dir_all(&objects_path)?;
        let objects_directory = File::open(&objects_path)?;
        objects_directory.try_lock().map_err(|error| {
            io::Error::other(format!("another simulator may be using it: {error}"))
        })?;
        let journal_path = path.join("journal");
        let objects = replay_journal(&journal_path, &objects_path)?;

        let new_journal_path = path.join("journal.new");
        let mut writer = BufWriter::new(File::create(&new_journal_path)?);
        for (key, object) in &objects {
            writer.write_all(&encode_entry(key, Some(object))?)?;
        }
        let journal = writer.into_inner()?;
        journal.sync_all()?;
        fs::rename(new_journal_path, journal_path)?;
        File::open(path)?.sync_all()?;

        let numbers: HashSet<_> =
            objects.values().filter_map(get_file).map(|file| file.number).collect();
        for entry in fs::read_dir(&objects_path)? {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if number.is_some_and(|number| !numbers.contains(&number)) {
                fs::remove_file(entry.path())?;
            }
        }
        let directory = Directory {
            objects_path,
            objects_directory,
            journal,
            is_synced,
            next_file_number: AtomicU64::new(numbers.iter().max().map_or(0, |number| number + 1)),
            recorded_count: AtomicU64::new(0),
            synced_count: Default::default(),
        };
        Ok((Self(Some(Arc::new(directory))), objects))
    }

    /// Stores the body of a PUT that has not taken effect yet.
    pub(crate) async fn write_body(&self, content: Bytes) -> io::Result<Body> {
        let Some(directory) = self.0.clone() else { return Ok(Body::Memory(content)) };
        let write_file = move || {
            let number = directory.next_file_number.fetch_add(1, SeqCst);
            let path = directory.objects_path.join(number.to_string());
            let body = Arc::new(BodyFile { number, path, is_in_journal: AtomicBool::new(false) });
            let mut file = File::create(&body.path)?;
            file.write_all(&content)?;
            if directory.is_synced {
                file.sync_data()?;
            }
            Ok(Body::File(body))
        };
        spawn_blocking(write_file).await?
    }
}

impl Persistence for Storage {
    type Body = Body;

    const STREAMS_BODIES: bool = true;

    fn record_change(&self, key: &str, object: Option<&StoredObject<Body>>) -> io::Result<()> {
        let Some(directory) = &self.0 else { return Ok(()) };
        (&directory.journal).write_all(&encode_entry(key, object)?)?;
        object.and_then(get_file).inspect(|file| file.is_in_journal.store(true, SeqCst));
        directory.recorded_count.fetch_add(1, SeqCst);
        Ok(())
    }

    async fn flush(&self, replaced: Vec<Body>) -> io::Result<()> {
        if let Some(directory) = self.0.as_ref().filter(|directory| directory.is_synced) {
            let required_count = directory.recorded_count.load(SeqCst);
            let mut synced_count = directory.synced_count.lock().await;
            if *synced_count < required_count {
                let recorded_count = directory.recorded_count.load(SeqCst);
                let directory = directory.clone();
                let sync = move || {
                    directory.objects_directory.sync_all()?;
                    directory.journal.sync_data()
                };
                spawn_blocking(sync).await??;
                *synced_count = recorded_count;
            }
        }
        for body in replaced {
            if let Body::File(file) = body {
                file.is_in_journal.store(false, SeqCst);
            }
        }
        Ok(())
    }
}

fn get_file(object: &StoredObject<Body>) -> Option<&BodyFile> {
    match &object.body {
        Body::File(file) => Some(file),
        Body::Memory(_) => None,
    }
}

/// Each entry starts a new line, so one that a full disk cut short does not damage the next.
fn encode_entry(key: &str, object: Option<&StoredObject<Body>>) -> io::Result<Vec<u8>> {
    let object = object.and_then(|object| {
        Some(JournalObject {
            file_number: get_file(object)?.number,
            etag: object.etag.as_str().to_owned(),
            size: object.size,
            modification_time: object.modification_time,
        })
    });
    let mut line = vec![b'\n'];
    serde_json::to_writer(&mut line, &JournalEntry { key: key.to_owned(), object })?;
    Ok(line)
}

/// Skips incomplete entries and those without their file: such a write was either replaced later
/// or never acknowledged.
fn replay_journal(journal_path: &Path, objects_path: &Path) -> io::Result<Objects> {
    let journal = File::options().read(true).append(true).create(true).open(journal_path)?;
    let mut objects = Objects::new();
    for line in BufReader::new(journal).split(b'\n') {
        let Ok(JournalEntry { key, object }) = serde_json::from_slice(&line?) else { continue };
        let Some(JournalObject { file_number, etag, size, modification_time }) = object else {
            objects.remove(&key);
            continue;
        };
        let path = objects_path.join(file_number.to_string());
        if fs::metadata(&path).is_ok_and(|metadata| metadata.len() == size) {
            let file = BodyFile { number: file_number, path, is_in_journal: AtomicBool::new(true) };
            let body = Body::File(Arc::new(file));
            objects
                .insert(key, StoredObject { body, etag: Etag::new(etag), size, modification_time });
        }
    }
    Ok(objects)
}
