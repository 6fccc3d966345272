# JN14. `PUT /v1/position` ignores a misspelt `from`

**Status:** fixed. **Found by:** a reading of the journal, and an outside tester of 0.6.0 showed it.

**How it showed.** `{"height": 10, "form": 1}` got 204, and named only height 10. A chain whose heights are not named can end in `busy`.

**Cause.** The body took unknown fields, and `from` is optional.

**Fix.** An unknown field gets 400 `bad_body`. `GET /v1/deliveries` had the same mistake: a misspelt `after` replayed the whole log. It now gets 400 `bad_query`. All other bodies and queries with an optional field were strict already. Bodies whose fields are all required still take further ones, since a misspelling there is a missing field.

**Test.** `a_misspelt_option_is_refused_and_changes_nothing` in `crates/rhizome/tests/processes/plain_answers.rs`.

**Cost.** A program that sends undocumented fields in those two requests must drop them.
