# An area's import mishandled overload management at a tie

`area-import-mishandles-overload-management-at-a-tie`. A model that tested 0.9.0 found it.

**How it showed.** A system that watched the center's own end of an arriving tie got the whole file refused. One that watched
abroad vanished unlisted.

**Cause.** Arriving ties are turned, and the scheme's end was not. Dropping a foreign branch dropped its scheme before the list
was made.

**Fix.** Schemes are sorted before the cut, by the bus at their watched end. One at home follows its tie's turn, and one abroad
that acts here is listed.

**Test.** `test_overload_management_stays_if_it_watches_an_own_end_and_is_listed_otherwise`.
