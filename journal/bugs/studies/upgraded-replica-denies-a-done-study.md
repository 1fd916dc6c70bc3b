# A restart in a mixed center lost a study

Bug `upgraded-replica-denies-a-done-study`, found by a model tester of the services while 0.8.0 was being made.

**How it showed.** A study that 0.7.0 had conducted was 404 at an upgraded sibling after its restart.

**Cause.** The outcome had no tag, and got a random one each time that it was fetched. The register kept the first.

**Fix.** An outcome that comes from a sibling without a tag gets one from its digest.

**Test.** `tests/cluster/test_studies_in_an_upgrade.py`.
