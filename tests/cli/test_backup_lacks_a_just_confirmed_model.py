"""O1. A backup has all that its center confirmed before it began."""

from namespaces import in_namespaces
from open_bugs import promised
from tiny import Network
from wide_area import WideArea


@in_namespaces
def test_a_replica_that_the_writer_cannot_reach_is_backed_up_with_the_model(program, tmp_path):
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        writer, excused, _ = federation.centers["area-2"]
        federation.part([writer], [excused])
        for load in range(101, 106):
            version = writer.load_model(writer.model().replace("\t1\t100\t", f"\t1\t{load}\t"))
            backup = tmp_path / f"backup-{load}"
            program.succeed("backup", "--config", excused.settings, backup)
            promised(any(backup.glob(f"blobs/*/{version}*")), f"{backup.name} lacks model {version}")
