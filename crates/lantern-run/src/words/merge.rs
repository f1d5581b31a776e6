//! Merges stored word segments into one, a block of each at a time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::codec::Reader;
use lantern_index::text::{Vocabulary, WordSegmentWriter, append_word_postings};
use lantern_scheduler::yield_if_due;

use super::StoredSegment;
use crate::{BlockList, BlockStream, Run, RunError, RunWriter};

pub(super) struct SegmentInput<'a> {
    pub run: &'a Run,
    pub segment: StoredSegment,
    pub new_ordinals: &'a [u32],
}

struct ListReader<'a> {
    input: &'a SegmentInput<'a>,
    blocks: BlockStream,
    block: Bytes,
    offset: usize,
}

impl ListReader<'_> {
    async fn append_next_list(&mut self, postings: &mut Vec<u64>) -> Result<(), RunError> {
        if self.offset == self.block.len() {
            (self.block, self.offset) = (self.blocks.read_next().await?.unwrap_or_default(), 0);
            yield_if_due().await;
        }
        let mut reader = Reader::new(&self.block[self.offset..]);
        (reader
            .read_bytes()
            .and_then(|list| append_word_postings(list, self.input.new_ordinals, postings)))
        .map_err(|cause| self.input.run.report_corruption(cause))?;
        self.offset = self.block.len() - reader.get_remaining().len();
        Ok(())
    }
}

pub(super) async fn merge_segments(
    inputs: &[SegmentInput<'_>],
    options: ReadOptions,
    writer: &mut RunWriter,
) -> Result<StoredSegment, RunError> {
    let (mut vocabularies, mut readers) = (Vec::new(), Vec::new());
    for input @ SegmentInput { run, segment, .. } in inputs {
        let vocabulary = Vocabulary::decode(run.read_block(segment.vocabulary, options).await?);
        vocabularies.push(vocabulary.map_err(|cause| run.report_corruption(cause))?);
        let blocks = BlockStream::new(run, segment.blocks.to_vec(), options);
        readers.push(ListReader { input, blocks, block: Bytes::new(), offset: 0 });
    }
    let mut words = Vec::from_iter(vocabularies.iter().map(Vocabulary::iterate_words));
    let mut read_word = |index: usize| Some(Reverse((words[index].next()?, index)));
    let mut queue = BinaryHeap::from_iter((0..inputs.len()).filter_map(&mut read_word));
    let (mut segment, mut blocks, mut postings) =
        (WordSegmentWriter::default(), BlockList::default(), Vec::new());
    while let Some(Reverse((word, index))) = queue.pop() {
        readers[index].append_next_list(&mut postings).await?;
        queue.extend(read_word(index));
        if !postings.is_empty()
            && queue.peek().is_none_or(|Reverse((next_word, _))| *next_word != word)
        {
            if let Some(block) = segment.add_postings(&word, &mut postings) {
                blocks.0.push(writer.write_block(&block).await?);
            }
            postings.clear();
        }
    }
    let (vocabulary, last_block) = segment.finish();
    blocks.0.push(writer.write_block(&last_block).await?);
    Ok(StoredSegment { vocabulary: writer.write_block(&vocabulary).await?, blocks })
}
