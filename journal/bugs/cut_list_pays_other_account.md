# cut_list_pays_other_account

**Found by** a model tester of the operator's tools with several regions.

**How it showed.** A list in `accounts/` lost its tail within an account's number. `export --accounts` paid account 1978 for 19785's box, with status 0.

**Cause.** The lists, which are the only record of whom to pay, had no checksum, and a last line without its end was taken as a row.

**Fix.** A new list's name has a checksum of its rows, and nothing of a list is used until that matches. It is in the name because a cut takes a trailer with it, and what is left would pass for a list of 0.7.0.
It is over the rows and not the bytes, so a list that an editor has only saved again still opens. An id that is given out twice no longer overwrites the first list either.

A list of 0.7.0 opens as it is, and is refused if it does not end with a whole line. One that is cut exactly between rows cannot be told from a whole one.
It pays no wrong account: `export` counts the missing boxes as having none.

**Cost.** One list at a time is held in memory. Commands of 0.7.0 do not see the new lists.

**Test.** `AccountFilesTest`, which cuts both kinds at every byte.
