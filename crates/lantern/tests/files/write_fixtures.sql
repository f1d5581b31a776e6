set timezone = 'UTC';
create temporary table papers (
    id int, body text, groups text[], is_public boolean, year int, time timestamptz, v real[]
);
insert into papers values
    (1, E'"Quoted" a\tb\nC:\\new', array['staff', 'lab a', 'it''s', 'a,"b"'], true, 2024, '2024-03-04 05:06:07Z', '{1,0.5}'),
    (2, 'a 5" disk', '{}', false, null, '2024-03-04 05:06:07.5Z', '{0.25,2}');
\copy papers to 'fixtures/papers/postgresql.csv' with (format csv, header)
\copy papers to 'fixtures/papers/postgresql.tsv' with (format text, header)
