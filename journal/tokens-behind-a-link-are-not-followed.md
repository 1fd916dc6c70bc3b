# Dropped tokens went on working behind a symbolic link

Bug `tokens-behind-a-link-are-not-followed`. A model tester of the operator's tools found it.

**How it showed.** `keys` was a link, as deployment tools make it. After it was switched to a folder with new tokens, the old ones worked and the new did not.

**Cause.** The settings' paths were resolved once, at the start, so the replica followed the files in the old folder.

**Fix.** The tokens' paths keep their links. They are the only files of the settings that a running replica follows.

**Test.** `test_tokens_are_followed_through_a_link_that_is_switched`, in `tests/bugs/test_old_tokens_work_until_a_restart.py`.
