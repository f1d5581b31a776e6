//! Tantivy in this process, in its best case: one segment in memory, without deletions.

use tantivy::collector::TopDocs;
use tantivy::query::{BooleanQuery, Occur, PhraseQuery, Query, TermQuery};
use tantivy::schema::{IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::tokenizer::{
    Language, LowerCaser, SimpleTokenizer, Stemmer, StopWordFilter, TextAnalyzer,
};
use tantivy::{Index, IndexWriter, Term, doc};

use crate::dataset::LIMIT;
use crate::report::{Reporter, get_own_cpu_time};
use crate::requests::Kind;

pub fn run_benchmark(reporter: &Reporter) -> anyhow::Result<()> {
    let indexing = TextFieldIndexing::default()
        .set_tokenizer("english")
        .set_index_option(IndexRecordOption::WithFreqsAndPositions);
    let mut schema = Schema::builder();
    let field =
        schema.add_text_field("body", TextOptions::default().set_indexing_options(indexing));
    let index = Index::create_in_ram(schema.build());
    let mut analyzer = TextAnalyzer::builder(SimpleTokenizer::default())
        .filter(LowerCaser)
        .filter(StopWordFilter::new(Language::English).expect("English has stop words"))
        .filter(Stemmer::new(Language::English))
        .build();
    index.tokenizers().register("english", analyzer.clone());
    let mut writer: IndexWriter = index.writer_with_num_threads(4, 4 << 30)?;
    writer.set_merge_policy(Box::new(tantivy::merge_policy::NoMergePolicy));
    for row in 0..reporter.dataset.vectors.len() {
        writer.add_document(doc!(field => reporter.dataset.generate_body(row)))?;
    }
    writer.commit()?;
    writer.merge(&index.searchable_segment_ids()?).wait()?;
    writer.wait_merging_threads()?;
    let searcher = index.reader()?.searcher();

    for kind in [Kind::Text, Kind::AllTerms, Kind::Phrase] {
        reporter.measure(&format!("{kind:?}, filter None"), None, get_own_cpu_time, |query| {
            let mut terms = Vec::new();
            analyzer.token_stream(&query.text).process(&mut |token| {
                terms.push((token.position, Term::from_field_text(field, &token.text)));
            });
            let query: Box<dyn Query> = if kind == Kind::Phrase && terms.len() > 1 {
                Box::new(PhraseQuery::new_with_offset(terms))
            } else {
                let occur = if kind == Kind::Text { Occur::Should } else { Occur::Must };
                let create_clause = |(_, term)| -> (_, Box<dyn Query>) {
                    (occur, Box::new(TermQuery::new(term, IndexRecordOption::WithFreqs)))
                };
                Box::new(BooleanQuery::new(terms.into_iter().map(create_clause).collect()))
            };
            let hits = searcher.search(&query, &TopDocs::with_limit(LIMIT).order_by_score())?;
            Ok(hits.iter().map(|(_, address)| address.doc_id as usize).collect())
        })?;
    }
    Ok(())
}
