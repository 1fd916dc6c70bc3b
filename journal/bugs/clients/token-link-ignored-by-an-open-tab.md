# A link with a token does nothing in a tab that is already open

`token-link-ignored-by-an-open-tab`. A model tester of the clients gave it as a lead.

**How it showed.** `URL/#token=...` in a tab at the sign-in form did not sign in, and left the token in the address bar.

**Cause and fix.** A browser does not reload for a change after the `#`, and the console read that only as it loaded. It now also does on `hashchange`.

**Test.** `test_a_link_with_a_token_signs_in_a_tab_that_is_already_open`, which failed without the fix.
