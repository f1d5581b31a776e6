# The LangChain and LlamaIndex stores guessed, and gave four wrong answers

All four were known issues with expected-failure tests. Each guess is now an error that names the remedy.

| Wrong answer | The guess | Now |
|---|---|---|
| A LangChain deletion removed another store's documents of 0.4.0 | An unmarked row without vectors was the caller's, unless it had the metadata field or the tenant had dropped a field. An export omits the drops | A filter that matches a row with neither a mark nor the store's vector is refused, until `mark_documents` |
| A graph search skipped an entity whose vector was dropped | An entity of 0.4.0 never had a vector, unless the tenant had dropped a field | Every unmarked entity without a vector is an error, until `mark_entities` |
| `as_retriever()` returned only a node that had reused an image's id | A text node in the document store meant that the index records all text nodes | Only `store_nodes_override` means that. An index that is loaded without it records no new nodes, so its error is no false one |
| `not` with `contains` omitted a node with an inner list | Excluded rows were not checked | They are, with a nested `$elemMatch`. The node reads the excluded rows for that |

Refusing every deletion until a migration was rejected. A row with the store's own vector is its row without any guess, so a tenant with one store of 0.4.0 needs no step.

**Tests.** The four expected failures pass. Four other tests required a guess, and now require the error and then the same result after the remedy.
