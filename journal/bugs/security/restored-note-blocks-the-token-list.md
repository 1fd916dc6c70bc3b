# A restored note blocks the list of tokens

`restored-note-blocks-the-token-list`. Found by a model tester of the operator's tools.

**How it showed.** A token was added while one replica was down. The center later restored a backup, became healthy at
all three replicas, and added the token anew. With one replica down again, the two healthy ones answered `GET
/v1/tokens` with 503, saying that they had not caught up. The old token got 503 and not 401.

**Cause.** The backup has the note that the token exists, but not the token. `Access::look_for_missing` marks the note
as gone only if somebody asks while every sibling answers.

**Fix.** While a replica has such a note, it asks its siblings at each periodic comparison of lists, and when a new token
has reached them all.

**Test.** `tests/api/test_tokens_after_a_restore.py`.
