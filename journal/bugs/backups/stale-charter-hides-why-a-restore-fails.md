# A stale charter hides why a restore fails

`stale-charter-hides-why-a-restore-fails`. A model tester of the operator's tools gave it as a lead.

**How it showed.** A center grew, and then lost all its machines before the operator's folder had fetched the new charter. `restore` for the new replica said only "'replica' must be from 0 to 2".

**Cause and fix.** The message blamed the setting, which was right. It now also names the charter's file as possibly out of date.

**Test.** `Config.EachMistakeIsNamedWithItsFileAndLine` demands the new words. The tester's case was not run again.
