use lantern_api::Language::{self, *};
use proptest::prelude::*;

use super::AnalyzerVersion::{V1, V2, V3, V4};
use super::*;
use crate::text::{Bm25Scorer, FieldStatistics, ParsedQuery, SpanFinder};

const ALL_MODES: [MatchMode; 3] = [MatchMode::Any, MatchMode::All, MatchMode::Phrase];
/// Dense in the characters that have rules of their own.
const MIXED_TEXT: &str = "([aIsC2 \n+#²é¨ʼˆİßﬁ向⼈ก-ํក-៓က-ှ\u{2}\u{ad}\u{200b}\u{200d}\u{301}\u{640}\u{fe0f}\u{3164}-]|[a \n+-]|the|\\PC){0,60}";

fn is_match(fields: &[(Analyzer, &str)], query: &str, mode: MatchMode) -> bool {
    let analyzers: Vec<_> = fields.iter().map(|(analyzer, _)| (*analyzer, 1.0)).collect();
    let texts: Vec<_> = fields.iter().map(|(analyzer, text)| analyzer.analyze(text)).collect();
    let query = ParsedQuery::new(query, &analyzers, mode);
    let statistics = vec![FieldStatistics { row_count: 1, total_length: 1 }; fields.len()];
    let scorer = Bm25Scorer::new(&query, &statistics, &vec![1; query.get_clauses().len()]);
    scorer.score_row(&texts.iter().map(Some).collect::<Vec<_>>()).is_some()
}

fn has_phrase(language: Language, text: &str, phrase: &str) -> bool {
    is_match(&[(Analyzer::new(language, V2), text)], phrase, MatchMode::Phrase)
}

fn get_tokens(analyzer: Analyzer, text: &str) -> Vec<Token> {
    let mut tokens = Vec::new();
    analyzer.visit_tokens(text, |token| tokens.push(token));
    tokens
}

fn get_stems(analyzer: Analyzer, text: &str) -> Vec<String> {
    let tokens = get_tokens(analyzer, text);
    tokens.iter().map(|token| analyzer.get_token_text(text, token).stem).collect()
}

fn get_highlights(text: &str, query: &str) -> Vec<String> {
    let spans = SpanFinder::new(Analyzer::new(English, V2), query, MatchMode::Any).find_spans(text);
    spans.iter().map(|&[start, end]| text.chars().take(end).skip(start).collect()).collect()
}

#[test]
fn version_1_keeps_the_terms_of_release_0_1() {
    let text = "Sealing of the photo\u{ad}graphs, naïve C++ re-\nport ภาษาไทย ＧＰＵ 向\n量";
    let stems =
        ["seal", "", "", "photo", "graph", "naïv", "c", "re", "port", "ภาษาไทย", "gpu", "向", "量"];
    let expected: Vec<_> = (stems.iter().zip(0..).filter(|(stem, _)| !stem.is_empty()))
        .map(|(stem, position)| (twox_hash::XxHash3_64::oneshot(stem.as_bytes()), position))
        .collect();
    // Version 2 runs first, so that the stem cache holds its terms.
    Analyzer::new(English, V2).analyze(text);
    let tokens = get_tokens(Analyzer::new(English, V1), text);
    assert_eq!(Vec::from_iter(tokens.iter().map(|token| (token.term, token.position))), expected);
}

#[test]
fn cached_stems_are_separate_for_each_language() {
    for (language, stem) in [(German, "automat"), (English, "automaten")] {
        let analyzer = Analyzer::new(language, V2);
        assert_eq!(get_tokens(analyzer, "Automaten")[0].term, analyzer.hash_term(stem.as_bytes()));
    }
    assert!(Algorithm::all().len() <= 128, "a cache key has 7 bits for the algorithm");
}

#[test]
fn equivalent_spellings_match_each_other() {
    for (language, left, right) in [
        (English, "photo\u{ad}synthesis", "photosynthesis"),
        (English, "photo\u{200b}synthesis", "photosynthesis"),
        (English, "\u{feff}pho\u{200c}to\u{200d}syn\u{2060}thesis\u{200e}", "photosynthesis"),
        (English, "photosyn-\nthesis", "photosynthesis"),
        (English, "pho\u{2010} \r\n  tosyn\u{ad}\nthesis", "photosynthesis"),
        (English, "photo\u{2}syn\u{fffe}thesis", "photosynthesis"),
        (English, "eﬃcient ﬁle", "efficient file"),
        (English, "ＧＰＵ", "gpu"),
        (English, "user’s", "user's"),
        (English, "userʼs", "user's"),
        (English, "naïve", "naive"),
        (English, "nai\u{308}ve", "naive"),
        (English, "na¨ıve", "naïve"),
        (English, "résumés", "resume"),
        (English, "Łódź Ørsted İzmir Việt", "lodz orsted izmir viet"),
        (English, "encyclopædia", "encyclopaedia"),
        (English, "H₂O m²", "h2o m2"),
        (English, "Ｃ＋＋ F♯", "c++ f#"),
        (Turkish, "İzmir", "izmir"),
        (Turkish, "I\u{307}ZMI\u{307}R", "izmir"),
        (Turkish, "IŞIK", "ışık"),
        (Turkish, "IRMAK", "ırmak"),
        (Turkish, "kâğıt", "kağıt"),
        (German, "STRASSE", "Straße"),
        (German, "Müller", "Mueller"),
        (French, "ÉLÈVE créée", "eleve creee"),
        (French, "aimées", "aimer"),
        (Spanish, "información", "informacion"),
        (Portuguese, "informação", "informacao"),
        (Portuguese, "informação", "informações"),
        (Romanian, "ştiinţă", "știință"),
        (Greek, "ΟΔΟΣ", "οδός"),
        (Russian, "ёлка доро\u{301}га", "елка дорога"),
        (Language::None, "كِتـــاب", "كتاب"),
        (Language::None, "שָׁלוֹם", "שלום"),
        (Language::None, "CAFÉ", "cafe\u{301}"),
        (Language::None, "ｶﾞｽ", "ガス"),
        (Language::None, "\u{2f08}\u{2f2f}智能", "人工智能"),
        (Language::None, "葛\u{e0100}城", "葛城"),
        (Language::None, "向量检\n索", "向量检索"),
        (Language::None, "\u{1112}\u{1161}\u{11ab}\u{1100}\u{1173}\u{11af}", "한글"),
        (Language::None, "ท\u{e4d}\u{e32}งาน", "ทำงาน"),
    ] {
        let [left, right] = [left, right].map(|text| format!("x {text} y"));
        for (text, query) in [(&left, &right), (&right, &left)] {
            for mode in ALL_MODES {
                let fields = [(Analyzer::new(language, V2), text.as_str())];
                assert!(is_match(&fields, query, mode), "{query:?} in {text:?}, {mode:?}");
            }
        }
    }
}

#[test]
fn distinct_words_do_not_match() {
    for (language, left, right) in [
        (Spanish, "peña", "pena"),
        (Swedish, "får", "far"),
        (Finnish, "sää", "saa"),
        (Danish, "søn", "son"),
        (Turkish, "KIR", "kir"),
        (Polish, "łaska", "laska"),
        (Language::None, "мой", "мои"),
        (Hindi, "कुल", "कल"),
        (Language::None, "ข้าว", "ขาว"),
        (Language::None, "ガス", "カス"),
        (English, "C++", "C"),
        (English, "C#", "C"),
        (English, "C++", "C#"),
        (English, "willing", "will"),
        (English, "thé", "the"),
        (English, "10-\n20", "1020"),
        (English, "re-sign", "resign"),
    ] {
        assert!(has_phrase(language, left, left) && has_phrase(language, right, right), "{left}");
        assert!(!has_phrase(language, left, right) && !has_phrase(language, right, left), "{left}");
    }
}

#[test]
fn symbols_belong_only_to_names() {
    let text = "C/C++17, (F#) x+y i++j page#2 p#top 1++ count++";
    let expected = "c c++ 17 f# x y i j page 2 p top 1 count++ count";
    assert_eq!(get_stems(Analyzer::new(English, V2), text).join(" "), expected);
}

#[test]
fn phrase_requires_its_stop_words() {
    assert!(has_phrase(English, "on vitamin A deficiencies", "vitamin A deficiency"));
    assert!(!has_phrase(English, "a vitamin D deficiency", "vitamin A deficiency"));
    assert!(!has_phrase(English, "a vitamin D deficiency", "vitamin A"));
    assert!(has_phrase(English, "To be, or not to be", "to be or not to be"));
    assert!(!has_phrase(English, "not to be or to be", "to be or not to be"));
}

#[test]
fn hyphen_at_a_line_end_matches_as_one_word_or_two() {
    for text in ["a non-\nlinear model", "a non- linear model", "a non\u{200b}linear model"] {
        for phrase in
            ["a nonlinear model", "a non-linear model", "non linear", "a non", "linear model"]
        {
            assert!(has_phrase(English, text, phrase), "{phrase:?} in {text:?}");
        }
        for phrase in ["a linear model", "non model", "linear non", "nonlinear linear"] {
            assert!(!has_phrase(English, text, phrase), "{phrase:?} in {text:?}");
        }
        assert_eq!(Analyzer::new(English, V2).analyze(text).get_length(), 2);
    }
    assert!(has_phrase(English, "pre and post", "pre- and post"));
}

#[test]
fn highlights_cover_the_original_spelling() {
    for (text, query, expected) in [
        ("😀 ﬁne photo\u{ad}synthesis\u{ad}.", "photosynthesis", "photo\u{ad}synthesis"),
        ("ﬁne photo-\r\nsynthesis.", "photo photosynthesis", "photo-\r\nsynthesis"),
        ("a well-\nknown fact", "known", "known"),
        ("İ cafe\u{301}!", "cafe", "cafe\u{301}"),
        ("the results¹² show", "result", "results"),
        ("C, C# and C++.", "c++", "C++"),
        ("ฉันท\u{e4d}\u{e32}งานที่โรง\u{ad}เรียนทุกวัน", "โรงเรียน", "โรง\u{ad}เรียน"),
        ("ผมใช้GPUทุกวัน", "gpu", "GPU"),
        ("ຂ້ອຍຮຽນພາສາລາວ", "ພາສາ", "ພາສາ"),
        ("ខ្ញុំចូលចិត្តសៀវភៅនេះ", "សៀវភៅ", "សៀវភៅ"),
        ("ကျွန်တော်စာအုပ်ဖတ်တယ်", "စာအုပ်", "စာအုပ်"),
    ] {
        assert_eq!(get_highlights(text, query), [expected], "{text:?}");
    }
}

#[test]
fn segmenter_windows_do_not_split_words() {
    let (analyzer, sentence) = (Analyzer::new(English, V2), "ฉันชอบอ่านหนังสือที่มหาวิทยาลัย");
    let words = get_stems(analyzer, sentence);
    assert!(words.len() > 4, "{words:?}");
    assert_eq!(get_stems(analyzer, &sentence.repeat(200)), vec![words; 200].concat());
}

#[test]
fn cjk_text_matches_words_of_any_length() {
    for analyzer in [V1, V2].map(|version| Analyzer::new(English, version)) {
        let text = analyzer.analyze("GPU加速向量检索");
        assert_eq!(text.get_length(), 7);
        for (query, position) in [("gpu", 0), ("向量", 3), ("检索", 5), ("速", 2)] {
            let words = analyzer.analyze_query(query, MatchMode::Any);
            assert_eq!(words.len(), 1);
            assert_eq!(text.get_positions(words[0].terms[0]), [position], "{query}");
        }
    }
}

#[test]
fn query_words_align_across_analyzer_versions() {
    let [old, new] = [V1, V2].map(|version| Analyzer::new(English, version));
    let query = "photo\u{ad}synthesis rate";
    assert!(is_match(&[(old, "rate"), (new, "photosynthesis")], query, MatchMode::All));
    assert!(!is_match(&[(old, "synthesis"), (new, "photosynthesis")], query, MatchMode::All));
}

#[test]
fn token_text_has_the_surface_form_and_the_stem() {
    let (analyzer, text) = (Analyzer::new(English, V2), "Naïve\u{ad}LY");
    let expected = TokenText { surface_form: "naively".into(), stem: "naiv".into() };
    assert_eq!(analyzer.get_token_text(text, get_tokens(analyzer, text).last().unwrap()), expected);
}

proptest! {
    #[test]
    fn letter_table_equals_full_normalization(
        word in "[a-zA-ZÀ-ſ]{0,3}[\0-\u{2100}]{0,3}",
        language in prop::sample::select(&[English, Turkish]),
    ) {
        let analyzer = Analyzer::new(language, V2);
        prop_assert_eq!(analyzer.normalize_word(&word), analyzer.fold_word(&word));
    }

    #[test]
    fn words_equal_a_plain_split(
        text in "([a-zA-Z0-9яЖ]{0,20}[ -\"$-*,./:-@\\[-`{-~—]){0,8}([a-z]{1,3}[ -]){0,70}[a-z]{0,17}",
        version in prop::sample::select(&[V1, V2]),
    ) {
        let analyzer = Analyzer::new(Language::None, version);
        let words = text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
        let expected = words.map(|word| analyzer.hash_term(word.to_lowercase().as_bytes())).zip(0..);
        let tokens = get_tokens(analyzer, &text);
        prop_assert!(tokens.iter().map(|token| (token.term, token.position)).eq(expected));
    }

    #[test]
    fn english_terms_equal_those_of_single_words(
        text in "([a-zA-Z0-9]{1,17}(ing|ed|s|ER|ll|é)?[ ,.]{1,3}|the | {60,70}|[a-z]{60,70} ){0,80}",
    ) {
        let analyzer = Analyzer::new(English, V1);
        let words = text.split([' ', ',', '.']).filter(|word| !word.is_empty());
        let terms = words.map(|word| analyzer.get_term(&analyzer.normalize_word(word))).zip(0..);
        let expected = terms.filter(|(term, _)| *term != terms::OMITTED_TERM);
        let tokens = get_tokens(analyzer, &text);
        prop_assert!(tokens.iter().map(|token| (token.term, token.position)).eq(expected));
    }

    #[test]
    fn spans_are_ordered_and_give_the_text_of_their_terms(
        text in MIXED_TEXT,
        algorithm in prop::option::of(prop::sample::select(Algorithm::all())),
        version in prop::sample::select(&[V1, V2, V3, V4]),
    ) {
        let analyzer = Analyzer { algorithm, version };
        let tokens = get_tokens(analyzer, &text);
        prop_assert!(tokens.is_sorted_by_key(|token| token.span.start));
        for token in tokens {
            prop_assert!(!text[token.span.clone()].is_empty());
            let stem = analyzer.get_token_text(&text, &token).stem;
            let expected = match analyzer.is_stop_term(token.term) {
                true => analyzer.get_term(&stem),
                false => analyzer.hash_term(stem.as_bytes()),
            };
            prop_assert_eq!(token.term, expected, "{:?}", token);
        }
    }
}

#[test]
fn version_3_matches_arabic_variants_and_scripts_in_markup() {
    let cases = [
        (Arabic, "المدرسة", "المدرسه"),
        (Arabic, "إلى", "إلي"),
        (English, "the CO<sub>2</sub> flux", "the CO2 flux"),
        (English, "CO$_2$ flux", "co2 flux"),
        (English, "C$_{6}$H<sub>12</sub>O$_6$", "C6H12O6"),
        (English, "10 m<sup>2</sup>", "10 m²"),
    ];
    for (language, left, right) in cases {
        for (text, query) in [(left, right), (right, left)] {
            let matches = [V2, V3].map(|version| {
                is_match(&[(Analyzer::new(language, version), text)], query, MatchMode::Phrase)
            });
            assert_eq!(matches, [false, true], "{query} in {text}");
        }
    }
    let text = "a result<sup>12</sup> of $5 <sub>x";
    let expected = ["a", "result12", "result", "12", "of", "5", "sub", "x"];
    assert_eq!(get_stems(Analyzer::new(English, V3), text), expected);
}

#[test]
fn version_4_changes_only_its_own_matches() {
    for (text, phrase, expected) in [
        ("low- mid- or high", "low mid or high", [false, true]),
        ("low- mid- or high", "low mid", [false, true]),
        ("low- mid- or high", "mid or high", [true, true]),
        ("low- mid- or high", "low or high", [true, false]),
        ("vis-à-vis", "vis a vis", [false, true]),
        ("a priori", "à priori", [false, true]),
        ("Ly$_α$ forest", "Lyα forest", [false, true]),
        ("in $Al_2O_{3}$ films", "in Al2O3 films", [false, true]),
        (r"$\mathrm{CO}_2$ and $H_2$O", "CO2 and H2O", [false, true]),
        ("$x_i + y^2$.", "x i y 2", [true, true]),
    ] {
        let matches = [V3, V4].map(|version| {
            is_match(&[(Analyzer::new(English, version), text)], phrase, MatchMode::Phrase)
        });
        assert_eq!(matches, expected, "{phrase} in {text}");
    }
}

#[test]
fn underscore_outside_a_formula_separates_words() {
    for text in
        ["max_rows", "$5 for max_rows and $6", "$HOME_DIR/$FILE", r"$a$, max_rows ($\beta$)"]
    {
        let [old, new] = [V3, V4].map(|version| get_tokens(Analyzer::new(English, version), text));
        assert_eq!(old, new, "{text}");
    }
}

#[test]
fn phrase_matches_any_number_of_fragments_in_order() {
    let words = Vec::from_iter((0..200).map(|index| format!("w{index}")));
    let text = words.join("\u{200b}");
    let fields = [(Analyzer::new(English, V4), text.as_str())];
    assert!(is_match(&fields, &words.join(" "), MatchMode::Phrase));
    for [first, second, third] in words.array_windows() {
        assert!(is_match(&fields, &format!("{first} {second} {third}"), MatchMode::Phrase));
        assert!(!is_match(&fields, &format!("{first} {third}"), MatchMode::Phrase));
    }
}
