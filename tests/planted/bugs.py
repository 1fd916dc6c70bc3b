"""Bugs to plant, each with the checks that must catch it."""

from __future__ import annotations

import re
import sys
from dataclasses import dataclass


@dataclass(frozen=True)
class Check:
    family: str
    targets: tuple[str, ...]
    command: tuple[str, ...]
    """Run at the root of the tree. It must pass there without the bug. `{new}` stands for a path that is free."""
    alarm: str
    """In its output when it has found something, and not when it merely could not run."""

    @property
    def name(self) -> str:
        return f"{self.family}: {self.command[-1].removeprefix('--gtest_filter=')}"


@dataclass(frozen=True)
class Bug:
    name: str
    file: str
    sound: str
    """Code that occurs once in the file. Spacing and line breaks do not matter."""
    faulty: str
    checks: tuple[Check, ...]

    def plant(self, text: str) -> str:
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.sound)))
        planted, count = re.subn(pattern, lambda _: self.faulty, text)
        if count != 1:
            raise ValueError(f"{self.name}: {self.file} has `{self.sound}` {count} times; update {__file__}")
        return planted


def gtest(family: str, program: str, tests: str, alarm: str = r": Failure\n") -> Check:
    command = (f"build/bin/{program}_test", "--gtest_fail_fast", f"--gtest_filter={tests}")
    return Check(family, (f"{program}_test",), command, alarm)


def simulator(program: str, tests: str) -> Check:
    return gtest("simulator", program, tests)


def ledger(tests: str) -> Check:
    """These tests also fail when a rare path never ran, which shows no harm."""
    return gtest("simulator", "ledger", tests, "decided twice|caught up")


def spin(test: str) -> Check:
    command = ("ctest", "--test-dir", "build", "--output-on-failure", "--no-tests=error", "-R", test)
    return Check("model check", (), command, "assertion violated")


def history(fault: str) -> Check:
    command = (sys.executable, "-m", "history", "run", "{new}", "--seconds", "30", "--faults", fault)
    return Check("history checker", ("tieline",), command, "VIOLATION")


def cluster(test: str) -> Check:
    return Check(
        "real processes", ("tieline",), (sys.executable, "-m", "pytest", f"tests/cluster/{test}"), "AssertionError"
    )


def audit(tests: str) -> Check:
    return gtest("privacy audit", "privacy", tests)


def audited_network(name: str) -> Check:
    command = ("build/bin/solve_study", f"tests/solver/networks/{name}", "--audit", "all")
    return Check("solver", ("solve_study",), command, "FAULT")


STRAY_STORM = gtest("simulator", "round", "RandomFaults.WithStrayDisks*", r"P\d: |a stray disk stopped")

STRAY_FOLDERS = Check(
    "real processes",
    ("tieline",),
    (sys.executable, "-m", "pytest", "-x", "tests/cluster/test_stray_disks.py", "-k", "another_federation_or_center"),
    r"FAILED .*is_refused\[False\]",
)

REAL_AUDIT = Check(
    "privacy audit",
    ("recording_tieline", "marked_study"),
    (sys.executable, "-m", "pytest", "tests/privacy"),
    "a marked value",
)

BUGS = (
    Bug(
        "skipped-pin-check",
        "src/messaging/stamped.hpp",
        "left.pin() == right.pin()",
        "true",
        (simulator("round", "Round.*"),),
    ),
    Bug(
        "skipped-stamp-check",
        "src/messaging/stamped.hpp",
        "!same(expected, received->message.common().stamp())",
        "expected.base().empty() != received->message.common().stamp().base().empty()",
        (simulator("round", "Round.*"),),
    ),
    Bug(
        "ledger-vote-before-sync",
        "src/ledger/acceptor.cpp",
        "context.log.sync([&context, to, reply = std::move(reply)] { context.send(to, reply); });",
        "context.log.sync(); context.send(to, std::move(reply));",
        (ledger("Storm.KeepsEveryPromise"), gtest("simulator", "round", "*WholeSystem*", "P2: two outcomes")),
    ),
    Bug(
        "store-acknowledges-before-sync",
        "src/store/server.cpp",
        "rows_.flush(synced);",
        "rows_.flush([](bool) {}); synced(true);",
        (gtest("simulator", "store", "SeededFaults.*", "Value of: violations_in"), simulator("store", "PowerCut.*")),
    ),
    Bug(
        "store-hears-another-history",
        "src/node/history_check.cpp",
        'events_.counted("sibling_message_refused");',
        "events_.deliver(from, message);",
        (STRAY_STORM, history("passed_over_disks")),
    ),
    Bug(
        "store-trusts-a-longer-history",
        "src/node/history_check.cpp",
        "kinship == ledger::Kinship::prefix ||",
        "kinship != ledger::Kinship::other_history ||",
        (simulator("round", "ALongerHistory.*"),),
    ),
    Bug(
        "stray-hands-out-its-ledger",
        "src/ledger/ledger.cpp",
        "if (corroborated() ||",
        "if (!context_.forked ||",
        (simulator("round", "*StrayDisk.IsNotCopied*"),),
    ),
    Bug(
        "unnamed-folder-is-taken-for-own",
        "src/node/folder_owner.cpp",
        "if (own == false)",
        "if (false)",
        (STRAY_FOLDERS, history("foreign_disks")),
    ),
    Bug(
        "expiry-without-a-majority",
        "src/store/expiry.cpp",
        "majority = context_.center.majority();",
        "majority = 1;",
        (gtest("simulator", "store", "SeededFaults.AMinority*", "Value of: violations_in"),),
    ),
    Bug(
        "skipped-fsync-of-blob",
        "src/store/disk/blob_files.cpp",
        "&& file.sync_and_close()",
        "",
        (gtest("real disk", "store", "Real*"),),
    ),
    Bug(
        "skipped-fsync-of-folder",
        "src/store/disk/blob_files.cpp",
        "&& sync_path(path.parent_path())",
        "",
        (gtest("real disk", "store", "Real*"),),
    ),
    Bug(
        "skipped-fsync-of-rows",
        "src/store/disk/database.cpp",
        "synchronous = FULL",
        "synchronous = NORMAL",
        (gtest("real disk", "store", "Real*"),),
    ),
    Bug(
        "skipped-fsync-at-start",
        "src/store/disk/data_folder.cpp",
        "database->checkpoint();",
        "",
        (gtest("real disk", "store", "Real*"),),
    ),
    Bug(
        "skipped-fsync-at-start-beside-a-reader",
        "src/store/disk/data_folder.cpp",
        "require(!fs::exists(log) || sync_path(log), log);",
        "",
        (gtest("real disk", "store", "Real*"),),
    ),
    Bug(
        "failed-read-of-rows-taken-for-damage",
        "src/store/disk/database.cpp",
        "which_file); cause != 0)",
        "which_file); cause < 0)",
        (gtest("real disk", "store", "RealFaults.*"), history("unreadable_page")),
    ),
    Bug(
        "failed-read-of-a-blob-taken-for-damage",
        "src/store/disk/blob_files.cpp",
        "return {BlobFile::State::unreadable};",
        "return {BlobFile::State::damaged};",
        (gtest("real disk", "store", "RealFaults.*"), history("read_errors")),
    ),
    Bug(
        "mixed-pages-pass-the-check",
        "src/store/disk/data_folder.cpp",
        "database->keep_tally();",
        "",
        (gtest("real disk", "store", "RealFaults.*"), history("hidden_mixture_of_pages")),
    ),
    Bug(
        "damaged-key-taken-for-an-absent-row",
        "src/store/disk/database.cpp",
        "checked_value(before_.get());",
        "",
        (gtest("real disk", "store", "RealFaults.*"),),
    ),
    Bug(
        "lost-files-counted-as-held",
        "src/store/blob_index.cpp",
        "if (digests.empty()) { done();",
        "if (context_.boot != 0) { done();",
        (
            gtest("simulator", "store", "SeededFaults.*LostFiles", "Value of: violations_in"),
            simulator("store", "Lost*"),
        ),
    ),
    Bug(
        "healthy-without-its-archive",
        "src/store/replicated_store.cpp",
        "if (context_.healthy) {\n      repair_.note_loss();",
        "if (context_.healthy) {",
        (simulator("store", "Lost*"), history("lost_archives")),
    ),
    Bug(
        "backup-leaves-out-what-its-replica-lacks",
        "src/store/disk/whole_copy.cpp",
        "return packed.has_value();",
        "return true;",
        (history("backups_at_any_moment"),),
    ),
    Bug(
        "vouching-without-reading",
        "src/store/vouching.cpp",
        "read.blob.has_value()",
        "(read.blob.has_value() || context_.boot != 0)",
        (simulator("store", "Lost*"),),
    ),
    Bug(
        "damaged-page-hides-a-row",
        "src/store/disk/checked_pages.cpp",
        "return known == found;",
        "return true;",
        (gtest("real disk", "store", "RealFaults.*"),),
    ),
    Bug(
        "moved-replica-needs-no-fence",
        "src/store/proof.cpp",
        "if (polled.has_moved && !succeeds_ousted)",
        "if (false)",
        (simulator("store", "Witnessed.*"),),
    ),
    Bug(
        "backup-judged-by-later-rows",
        "src/store/disk/whole_copy.cpp",
        "is_whole(*rows_, entry.second",
        "is_whole(*read_rows(plan_.from.data), entry.second",
        (cluster("test_backup_and_verify.py::test_records_that_arrive_during_a_backup_are_restored"),),
    ),
    Bug(
        "sweep-ignores-the-ledger",
        "src/store/garbage_collector.cpp",
        "!compared_ &&",
        "false &&",
        (simulator("store", "Lost*"),),
    ),
    Bug(
        "no-deadline-for-a-tie",
        "src/store/takeover.cpp",
        "unconfirmed_(snapshot);",
        "",
        (simulator("round", "Refusal.*"),),
    ),
    Bug(
        "model-skips-fsync",
        "spec/ledger.pml",
        "#ifdef WITHOUT_SYNCED_ACCEPT",
        "#if 1",
        (spin("LedgerModel.OrdinaryAndCold"),),
    ),
    Bug(
        "ledger-vote-before-catching-up",
        "src/ledger/acceptor.cpp",
        "!ballot.cold() && !context.seated()",
        "false",
        (ledger("Faults.*"),),
    ),
    Bug(
        "store-vote-before-catching-up",
        "src/store/server.cpp",
        "if (!context_.healthy)",
        "if (false)",
        (simulator("store", "Race*:Recovery.*"),),
    ),
    Bug(
        "store-wait-expires",
        "src/store/proof.cpp",
        "if (overridden_)",
        "if (true)",
        (
            gtest("simulator", "store", "SeededFaults.*LongSilences", "Value of: violations_in"),
            gtest("simulator", "round", "*WholeSystem*", "P[1-6]: "),
        ),
    ),
    Bug(
        "ledger-wait-expires",
        "src/ledger/quorum.cpp",
        "answers >= (overridden ? center.majority()",
        "answers >= (overridden || !awaiting ? center.majority()",
        (ledger("Storm.KeepsEveryPromise"), gtest("simulator", "round", "*WholeSystem*", "P[1-6]: ")),
    ),
    Bug(
        "model-wait-expires",
        "spec/ledger.pml",
        "#if defined(WITHOUT_EVERY_REPLICA)",
        "#if 1",
        (spin("LedgerModel.OrdinaryAndCold"),),
    ),
    Bug(
        "write-confirmed-without-an-excuse",
        "src/store/majority.cpp",
        "missing.empty() ||",
        "true ||",
        (simulator("store", "Witnessed.*"),),
    ),
    Bug(
        "excuse-withdrawn-early",
        "src/store/excuses.cpp",
        "pull.synced() &&",
        "",
        (simulator("store", "Witnessed.*"),),
    ),
    Bug(
        "recovery-ignores-the-published-seals",
        "src/store/proof.cpp",
        "ground_ != Ground::ledger ||",
        "true ||",
        (simulator("store", "Witnessed.*"),),
    ),
    Bug(
        "write-survives-a-recovery",
        "src/store/majority.cpp",
        "context_.witness.recovered_slot() > confirmation->began_after_slot",
        "confirmation->confirmed && context_.healthy",
        (simulator("store", "Witnessed.*"),),
    ),
    Bug(
        "seal-survives-a-recovery",
        "src/round/sealer.cpp",
        "sealed.set_after_slot(site_.ledger.position());",
        "sealed.set_after_slot(UINT64_MAX);",
        (simulator("round", "RoundRecovery.*"),),
    ),
    Bug(
        "published-after-the-deadline",
        "src/round/combiner.cpp",
        "ledger_.propose(record, deadline_);",
        "ledger_.propose(record);",
        (simulator("round", "RoundRecovery.*"),),
    ),
    Bug(
        "no-second-poll",
        "src/store/catch_up.cpp",
        "poll(Stage::second_poll);",
        "stage_ = Stage::second_poll; advance();",
        (simulator("store", "Race*"),),
    ),
    Bug(
        "a-start-is-not-passed-on",
        "src/store/calls.cpp",
        "starts_seen_.insert(message.boot());",
        "",
        (simulator("store", "Race*"),),
    ),
    Bug(
        "model-votes-before-catching-up",
        "spec/ledger.pml",
        "(IS_COLD(b) || HAS(seated, r))",
        "true",
        (spin("LedgerModel.TwoOrdinaryBallots"),),
    ),
    Bug(
        "stale-latest",
        "src/node/service/read_watermark.cpp",
        "offer(newest_solution(),",
        "[&](auto answer) { answer(newest_solution()); }(",
        (simulator("api", "ServiceTest.*"), history("cut_minority_from_other_centers")),
    ),
    Bug(
        "leaked-bus-number",
        "src/solver/islands/open_area.cpp",
        "half.set_from_end(tie.from_end);",
        "half.set_from_end(tie.from_end);"
        "if (half.breaker() == peer::Half::OPEN) { half.set_piece(whole_.grid->buses[tie.bus].number); }",
        (audit("Traffic.*"), REAL_AUDIT),
    ),
    Bug(
        "leaked-bus-number-scrambled",
        "src/solver/islands/open_area.cpp",
        "half.set_from_end(tie.from_end);",
        "half.set_from_end(tie.from_end);"
        "if (half.breaker() == peer::Half::OPEN) { half.set_piece(whole_.grid->buses[tie.bus].number % 7); }",
        (audit("Traffic.*"),),
    ),
    Bug(
        "loads-disclosed-without-a-split",
        "src/solver/islands/base_driver.cpp",
        "if (has_failure_) {",
        "if (energised_.size() == 1) {"
        "Survey needless(channel, precedence_); const std::vector<Part> twice(2, energised_[0]);"
        "co_await main_part(needless, twice);"
        "} if (has_failure_) {",
        (audit("Traffic.*"),),
    ),
    Bug(
        "misread-answer-sealed",
        "src/solver/results/results.cpp",
        "used.has_flows() && !has_flows(find(answer), used.flows())",
        "used.has_flows() && !has_flows(find(answer), used.flows()) && used.flows() == 0",
        (simulator("round", "*MisreadAnswer*"),),
    ),
    Bug(
        "exact-slack-range",
        "src/solver/controls/slack_ends.cpp",
        "range.set_most(told(exact.most));",
        "range.set_most(exact.most);",
        (audit("Traffic.*"), REAL_AUDIT),
    ),
    Bug(
        "unsalted-outage-keys",
        "src/round/model_cache.cpp",
        'Digest::keyed(center_key, "outage " + outage.id)',
        'Digest::keyed(center_key.substr(0, 0), "outage " + outage.id)',
        (audit("Traffic.*"),),
    ),
    Bug(
        "every-root-upper",
        "src/solver/continuation/island_blends.cpp",
        "std::ranges::count(signs, signs.front()) == std::ssize(signs)",
        "!signs.empty()",
        (gtest("solver", "solver", "TheSigns.*"),),
    ),
    Bug(
        "one-determinant-sign",
        "src/solver/continuation/island_blends.cpp",
        "std::ranges::count(signs, signs.front()) == std::ssize(signs)",
        "signs.front() == signs.back()",
        (gtest("solver", "solver", "TheSigns.*"),),
    ),
    Bug(
        "areas-signs-left-out",
        "src/solver/continuation/island_blends.cpp",
        "area.blends[index].sign",
        "std::abs(area.blends[index].sign)",
        (gtest("solver", "solver", "TheSigns.*"),),
    ),
    Bug(
        "boundary-sign-left-out",
        "src/solver/continuation/island_blends.cpp",
        "system->sign()",
        "1",
        (gtest("solver", "solver", "TheSigns.*"),),
    ),
    Bug(
        "two-noses-at-a-neighbour",
        "src/solver/continuation/upper_branch.cpp",
        "answer.hides_two_noses()",
        "false",
        (gtest("solver", "solver", "TwoLowFeeders.*"),),
    ),
    Bug(
        "two-noses-at-the-owner",
        "src/solver/continuation/upper_branch.cpp",
        "parties.x_count, own_hides_two);",
        "parties.x_count);",
        (gtest("solver", "solver", "TwoLowFeeders.*"),),
    ),
    Bug(
        "two-noses-in-the-boundary",
        "src/solver/continuation/island_blends.cpp",
        "!mode.is_marginal && is_past_a_nose(",
        "mode.direction.empty() && is_past_a_nose(",
        (gtest("solver", "solver", "TwoModesOfTheBoundary.*"),),
    ),
    Bug(
        "two-noses-that-cancel",
        "src/solver/continuation/island_blends.cpp",
        "(has_turned(area.blends) ? 1 : 0) + ",
        "",
        (gtest("solver", "solver", "TwoLowFeeders.*"),),
    ),
    Bug(
        "neighbours-pocket-unseen",
        "src/solver/continuation/upper_branch.cpp",
        "if (shown == StartBranch::upper) {",
        "if (shown == StartBranch::upper || (base && point->at.area->network().bus_count() == 1)) {",
        (gtest("solver", "solver", "TheStartOfAnOutage.*"),),
    ),
    Bug(
        "owners-pocket-unseen",
        "src/solver/continuation/start_branch.cpp",
        "return StartBranch::lower;",
        "return StartBranch::upper;",
        (gtest("solver", "solver", "TheStartOfAnOutage.*"),),
    ),
    Bug(
        "fast-path-tests-no-plants",
        "src/solver/batch/batch_driver.cpp",
        "fail_where_limits_allow_several_states(*owner_, *model_, attempts_);",
        "",
        (gtest("solver", "solver", "FastPath.*WorkAgainstEachOther"),),
    ),
    Bug(
        "fast-path-tests-areas-alone",
        "src/solver/batch/one_state.cpp",
        "if (own > 0 && others > 0)",
        "for (int row = own; row < own + others; ++row) { std::fill_n(form[row], own, 0); } if (own < 0)",
        (gtest("solver", "solver", "FastPath.*OfAllAreasTogether"),),
    ),
    Bug(
        "fast-path-sees-no-near-limit",
        "src/solver/batch/tables.cpp",
        "std::max(batch::near_limit_share * room, switch_margin_pu)",
        "std::max(room, switch_margin_pu)",
        (gtest("solver", "solver", "FastPath.*OfAllAreasTogether"),),
    ),
    Bug(
        "ladder-passes-a-jump",
        "src/solver/batch/ladder.cpp",
        "return Climb(area, model, grid, top)",
        "return true || Climb(area, model, grid, top)",
        (gtest("solver", "solver", "FastPath.HandsOnTheSame*"),),
    ),
    Bug(
        "fast-path-keeps-distant-state",
        "src/solver/batch/doubts.cpp",
        "!switches.empty() && tables_.contrary_lines.rows() > 0",
        "false",
        (gtest("solver", "solver", "FastPath.HandsOnADistantState*"),),
    ),
    Bug(
        "sweep-rounds-large-flows",
        "src/solver/batch/sweep_tables.cpp",
        "degree / (most_flows_pu * most_flows_pu)",
        "0 * most_flows_pu",
        (gtest("solver", "solver", "Sweeps.RoundNo*"),),
    ),
    Bug(
        "sweep-misses-an-overload",
        "src/solver/batch/sweep_tables.cpp",
        "across_rounding = 1 - 1e-3",
        "across_rounding = 4",
        (gtest("solver", "solver", "Sweeps.MissNo*"),),
    ),
    Bug(
        "later-bound-forgets-its-anchor",
        "src/solver/batch/later_bound.cpp",
        "2 * std::sqrt(of_state * of_step)",
        "0 * of_state",
        (gtest("solver", "solver", "*LaterBounds*"),),
    ),
    Bug(
        "later-bound-passes-a-reactive-limit",
        "src/solver/batch/later_bound.cpp",
        "(error + rounding) * strictness",
        "0 * (error + rounding) * strictness",
        (gtest("solver", "solver", "*LaterBounds*"),),
    ),
    Bug(
        "fast-path-keeps-overvoltage",
        "src/solver/batch/tables.cpp",
        "continuation::highest_plausible_vm_pu",
        "2 * continuation::highest_plausible_vm_pu",
        (gtest("solver", "solver", "FastPath.*AboveThePlausible*"),),
    ),
    Bug(
        "fast-path-keeps-unregulated",
        "src/solver/batch/admission.cpp",
        "owner.interconnection->holds_voltage",
        "true",
        (gtest("solver", "solver", "FastPath.TakesNoOutage*"),),
    ),
    Bug(
        "link-of-two-signs",
        "src/solver/continuation/link.cpp",
        "from->sign != to->sign",
        "false",
        (gtest("solver", "solver", "ALink.HasOneSign*"),),
    ),
    Bug(
        "link-misses-far",
        "src/solver/continuation/link.cpp",
        "largest_miss_pu = 0.01",
        "largest_miss_pu = 1",
        (gtest("solver", "solver", "ALink.MissesByAHundredth*"),),
    ),
    Bug(
        "link-misses-by-its-length",
        "src/solver/continuation/link.cpp",
        "std::max(distance_, elsewhere) / 2",
        "std::max(distance_, elsewhere) * 100",
        (gtest("solver", "solver", "ALink.MissesByHalf*"),),
    ),
    Bug(
        "link-bends-at-the-owner",
        "src/solver/continuation/link.cpp",
        "miss <= part * allowed_",
        "miss <= 1e9 * part * allowed_",
        (gtest("solver", "solver", "ALink.Misses*"),),
    ),
    Bug(
        "link-bends-at-a-neighbour",
        "src/solver/continuation/link.cpp",
        "<= way.allowed_miss(question.distance())",
        "<= 1e9",
        (gtest("solver", "solver", "ALink.Misses*"),),
    ),
    Bug(
        "link-past-several-states",
        "src/solver/continuation/link.cpp",
        "|| !own->limits_allow_one_state(parties, *answers)",
        "",
        (gtest("solver", "solver", "ALink.PassesNoLimits*"),),
    ),
    Bug(
        "span-trusts-the-equivalents",
        "src/solver/continuation/span.cpp",
        "each.error_pu + error_pu",
        "each.error_pu",
        (gtest("solver", "solver", "ASpan.NeedsEquivalents*"),),
    ),
    Bug(
        "span-takes-any-waypoint",
        "src/solver/continuation/span.cpp",
        "each.error_pu + error_pu",
        "error_pu",
        (gtest("solver", "solver", "ASpan.TakesOnly*"),),
    ),
    Bug(
        "span-bends-at-a-neighbour",
        "src/solver/continuation/span.cpp",
        "|| std::ranges::any_of(*answers, &peer::LinkAnswer::bends)",
        "",
        (gtest("solver", "solver", "ASpan.IsOneStraight*"),),
    ),
    Bug(
        "span-past-the-owners-limits",
        "src/solver/continuation/link.cpp",
        "link->limits_allow_one_state(parties, {})",
        "parties.x_count >= 0",
        (gtest("solver", "solver", "ASpan.PassesNoLimits*"),),
    ),
    Bug(
        "span-past-a-neighbours-limits",
        "src/solver/continuation/span.cpp",
        "none_of(*answers, has_plants)",
        "any_of(*answers, has_plants)",
        (gtest("solver", "solver", "ASpan.PassesNoLimits*"),),
    ),
    Bug(
        "link-passes-a-dip",
        "src/solver/continuation/link.cpp",
        "away[1].max}) > largest_miss_pu",
        "away[1].max}) > 1",
        (gtest("solver", "solver", "ALink.PassesNoDip*"),),
    ),
    Bug(
        "span-passes-a-dip",
        "src/solver/continuation/span.cpp",
        "std::ranges::any_of(sections_, dips)",
        "(std::ranges::any_of(sections_, dips) && false)",
        (audited_network("span-over-a-middle-plant"),),
    ),
    Bug(
        "span-leaves-its-ends",
        "src/solver/continuation/span.cpp",
        "widest_excursion_pu = 5e-4",
        "widest_excursion_pu = 1",
        (gtest("solver", "solver", "ASpan.TakesNoXNode*"),),
    ),
    Bug(
        "span-draws-on-a-neighbour",
        "src/solver/continuation/span.cpp",
        "widest_draw_pu = 0.05",
        "widest_draw_pu = 100",
        (gtest("solver", "solver", "ASpan.DrawsNoMore*"),),
    ),
    Bug(
        "link-passes-a-limit-and-back",
        "src/solver/continuation/link.cpp",
        "detour_pu > largest_miss_pu / 2",
        "detour_pu > 100",
        (gtest("solver", "solver", "ALink.PassesNoPlant*"),),
    ),
    Bug(
        "link-passes-a-shallow-dip",
        "src/solver/continuation/link.cpp",
        "least_step_away_pu = 1e-3",
        "least_step_away_pu = 1",
        (audited_network("link-over-a-shallow-dip"),),
    ),
    Bug(
        "link-hides-a-plants-shallow-dip",
        "src/solver/continuation/link.cpp",
        "detours.dip_pu > least_dip_pu ||",
        "",
        (gtest("solver", "solver", "ALink.TellsOfAShallowDip*"),),
    ),
    Bug(
        "link-trusts-a-short-step-back",
        "src/solver/continuation/link.cpp",
        "shares[1] < shares[0] - same_state",
        "false",
        (gtest("solver", "solver", "ALink.RulesOutNoDetour*"),),
    ),
    Bug(
        "span-makes-a-detour",
        "src/solver/continuation/span.cpp",
        "<= widest_detour * seen + negligible_detour",
        "<= widest_detour * seen + negligible_detour + 1e9",
        (gtest("solver", "solver", "ASpan.TakesTheSlack*"),),
    ),
    Bug(
        "link-passes-a-recovery",
        "src/solver/continuation/link.cpp",
        ".recovery_pu = detours.recovery_pu,",
        "",
        (audited_network("dip-among-four-plants"),),
    ),
    Bug(
        "weak-tie-unseen",
        "src/solver/area/near_nose.cpp",
        "add_areas_above(batch::weak_magnification,",
        "add_areas_above(1e9,",
        (audited_network("span-over-a-middle-plant"),),
    ),
    Bug(
        "fast-path-passes-its-own-dip",
        "src/solver/batch/detour.cpp",
        "state.takes_a_bus_toward_its_nose(falls)",
        "(state.takes_a_bus_toward_its_nose(falls) && false)",
        (gtest("solver", "solver", "FastPath.*DipAndComeBack"),),
    ),
    Bug(
        "fast-path-passes-a-deep-dip",
        "src/solver/batch/detour.cpp",
        "dip_pu > most_dip_at_x_node_pu ||",
        "",
        (audited_network("dip-at-own-middle-plant"),),
    ),
    Bug(
        "fast-path-passes-a-shallow-dip",
        "src/solver/batch/batch_driver.cpp",
        "fail_where_a_dip_reaches_a_nose(*owner_, answers, attempts_);",
        "",
        (audited_network("shallow-dip-connected"),),
    ),
    Bug(
        "fast-path-misses-a-middle-plant",
        "src/solver/batch/corners.cpp",
        "trace.plants_past_limits(changes, plants)",
        "std::vector<int>()",
        (audited_network("turn-at-own-middle-plant"),),
    ),
    Bug(
        "quiet-turn-asks-nobody",
        "src/solver/continuation/alone.cpp",
        "switches ? CurveEnd{} : turn",
        "switches ? turn : turn",
        (gtest("solver", "solver", "AQuietTurn.Passes*"),),
    ),
    Bug(
        "far-plants-may-switch",
        "src/solver/continuation/span.cpp",
        "vicinity != nullptr && !is_linear_outside(",
        "vicinity != nullptr && false && !is_linear_outside(",
        (gtest("solver", "solver", "ASpanInAVicinity.*"),),
    ),
    Bug(
        "turn-on-another-piece",
        "src/solver/continuation/outage_curve.cpp",
        "|| sequel.may_be_off_curve",
        "",
        (audited_network("limit-just-before-a-nose"),),
    ),
    Bug(
        "neighbour-rough-beside-its-nose",
        "src/solver/continuation/area_path.cpp",
        "largest_error_pu = 3e-5",
        "largest_error_pu = 1",
        (audited_network("neighbour-ends-beside-its-nose"),),
    ),
    Bug(
        "chain-takes-any-point",
        "src/solver/continuation/chain.cpp",
        "is_on_curve(stage.to) &&",
        "",
        (gtest("solver", "solver", "AChain.TakesOnly*"),),
    ),
    Bug(
        "chain-asks-no-neighbour",
        "src/solver/continuation/chain.cpp",
        "passed[0] && passed[1]",
        "passed[0]",
        (gtest("solver", "solver", "AChain.*InEveryArea"),),
    ),
    Bug(
        "chain-takes-any-link",
        "src/solver/continuation/chain.cpp",
        "passed[0] && passed[1]",
        "passed[1]",
        (gtest("solver", "solver", "AChain.EndsBefore*"),),
    ),
    Bug(
        "connected-without-a-chain",
        "src/solver/continuation/closing_check.cpp",
        "root == &own && is_connected",
        "true",
        (gtest("solver", "solver", "TheClosingCheck.CallsARootConnected*"),),
    ),
    Bug(
        "lower-chain-published",
        "src/solver/continuation/closing_check.cpp",
        "own.standing != Standing::lower_branch &&",
        "",
        (gtest("solver", "solver", "TheClosingCheck.PublishesNoRoot*"),),
    ),
    Bug(
        "any-root-ordinary",
        "src/solver/continuation/closing_check.cpp",
        "root.is_sound() &&",
        "",
        (gtest("solver", "solver", "TheClosingCheck.Publishes*"),),
    ),
    Bug(
        "any-point-a-root",
        "src/solver/continuation/closing_check.cpp",
        "&& outage_tolerance.is_met_at(root.point)",
        "",
        (gtest("solver", "solver", "TheClosingCheck.TakesNoPoint*"),),
    ),
    Bug(
        "solved-without-headroom",
        "src/solver/continuation/closing_check.cpp",
        "&& !root->point.any(&Answer::overdrawn)",
        "",
        (gtest("solver", "solver", "TheClosingCheck.CallsARootWithout*"),),
    ),
    Bug(
        "chain-past-the-headroom",
        "src/solver/continuation/chain.cpp",
        "return state.any(&peer::PathAnswer::overdrawn);",
        "return !state;",
        (gtest("solver", "solver", "TheClosingCheck.CallsARootWithout*"),),
    ),
    Bug(
        "turn-at-the-end-of-headroom",
        "src/solver/continuation/closing_check.cpp",
        "has_no_headroom(chain_.end(), end.furthest())",
        "has_no_headroom(chain_.end(), chain_.end())",
        (gtest("solver", "solver", "TheClosingCheck.GivesNoMargin*"),),
    ),
    Bug(
        "margin-far-past-the-chain",
        "src/solver/continuation/closing_check.cpp",
        "latest = last->at.parameter + continuation::margin_accuracy",
        "latest = last->at.parameter + 1",
        (gtest("solver", "solver", "ACollapse.NeedsAChain*"),),
    ),
    Bug(
        "turn-of-one-sign",
        "src/solver/continuation/closing_check.cpp",
        "end.beyond->sign == last->sign ||",
        "",
        (gtest("solver", "solver", "ACollapse.NeedsAPoint*"),),
    ),
    Bug(
        "turn-between-distant-twins",
        "src/solver/continuation/closing_check.cpp",
        "|| !is_close",
        "|| (!is_close && false)",
        (gtest("solver", "solver", "ACollapse.NeedsBothSides*"),),
    ),
    Bug(
        "turn-at-the-least-share",
        "src/solver/continuation/closing_check.cpp",
        "end.beyond->at) < 0",
        "end.beyond->at) < -2",
        (gtest("solver", "solver", "ACollapse.NeedsATurnAtWhich*"),),
    ),
    Bug(
        "turn-off-the-curve",
        "src/solver/continuation/closing_check.cpp",
        "|| !(error < roughest_turn)",
        "",
        (gtest("solver", "solver", "ACollapse.NeedsATurnThatLies*"),),
    ),
    Bug(
        "turn-at-the-whole-outage",
        "src/solver/continuation/closing_check.cpp",
        "share + error < 1 - continuation::doubtful_share",
        "share + error < 2",
        (gtest("solver", "solver", "ACollapse.IsNotShown*"),),
    ),
    Bug(
        "rough-last-state",
        "src/solver/continuation/closing_check.cpp",
        "holds(chain_.end()) && (shows_turn",
        "(shows_turn",
        (gtest("solver", "solver", "ACollapse.NeedsALastState*"),),
    ),
    Bug(
        "verdict-though-cut-short",
        "src/solver/continuation/closing_check.cpp",
        "if (coordinator.was_cut_short())",
        "if (false)",
        (gtest("solver", "solver", "ACollapse.IsUndetermined*"),),
    ),
    Bug(
        "verdict-though-a-path-is-lost",
        "src/solver/continuation/coordinator.cpp",
        "if (!request.move) {",
        "if (false) {",
        (gtest("solver", "solver", "HardOutages.WhosePath*"),),
    ),
)
