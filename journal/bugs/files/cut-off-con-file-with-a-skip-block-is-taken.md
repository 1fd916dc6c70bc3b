# A cut-off .con file with a SKIP block was taken

`cut-off-con-file-with-a-skip-block-is-taken`. A model that tested 0.9.0 found it.

**How it showed.** One of three outages was studied, with no remark.

**Cause.** The check for the closing END counted only outages as blocks, so a SKIP block's END made up the number.

**Fix.** SKIP blocks count too.

**Test.** `test_a_con_file_is_taken_whole_or_not_at_all[cut after a skip]`.
