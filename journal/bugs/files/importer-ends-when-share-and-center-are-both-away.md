# The importer ended if its folder and its center were away together

A model tester, whose part was "clients and connectors", found `importer-ends-when-share-and-center-are-both-away`. It
exited with 2, and stayed away when both had returned.

## Cause

After a failed try it listed the folder again, outside any handler.

## Fix

The loop lists the folder in one place. A fault of the share while a file is read now leaves that file waiting too,
where it used to count as refused.

## Test

`test_the_importer_outlasts_the_loss_of_its_folder_and_its_center_together`, in `tests/importer/test_running_feed.py`.
