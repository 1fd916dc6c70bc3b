# Dropped tokens went on working behind a symbolic link

Bug `tokens-behind-a-link-are-not-followed`. A model tester of the operator's tools found it.

**How it showed.** `keys` was a link, as deployment tools make it. After it was switched to a folder with new tokens, the old ones worked and the new did not.

**Cause.** The settings' paths were resolved once, at the start, so the replica followed the files in the old folder.

**Fix.** The tokens' paths keep their links. They are the only files of the settings that a running replica follows.
My first fix looked for `outgoing.token` beside a token's link, where it had been beside its target. A model tester of the clients saw the old
token end at once. The link is now resolved at each reading.

**Tests.** The two on links in `tests/node/test_keys_and_tokens.py`.
