#pragma once

// Each command lives in the file of its name, but card and place are with init, and renew, retire and pack in keys. Its
// `add_` function declares the subcommand and its options, and sets a callback that does the work. A callback fails by
// throwing: InputError for the user's input, Exit once it has said all there is to say, and any other exception
// otherwise.

#include <CLI/CLI.hpp>

namespace tieline::cli {

enum class ExitCode {
  success = 0,
  failure = 1,     ///< The work could not be done, as when a replica is out of reach.
  bad_input = 2,   ///< The command line or a file is wrong.
  incomplete = 3,  ///< A snapshot was not published.
};

struct Exit {
  ExitCode code;
};

void add_demo(CLI::App& app);
void add_synth(CLI::App& app);
void add_import(CLI::App& app);
void add_split(CLI::App& app);
void add_check(CLI::App& app);
void add_convert(CLI::App& app);
void add_init(CLI::App& app);
void add_card(CLI::App& app);
void add_place(CLI::App& app);
void add_renew(CLI::App& app);
void add_retire(CLI::App& app);
void add_pack(CLI::App& app);
void add_federate(CLI::App& app);
void add_approve(CLI::App& app);
void add_node(CLI::App& app);
void add_up(CLI::App& app);
void add_down(CLI::App& app);
void add_replay(CLI::App& app);
void add_submit(CLI::App& app);
void add_status(CLI::App& app);
void add_show(CLI::App& app);
void add_watch(CLI::App& app);
void add_constraints(CLI::App& app);
void add_alarms(CLI::App& app);
void add_causes(CLI::App& app);
void add_history(CLI::App& app);
void add_study(CLI::App& app);  ///< And relieve, forecast and advisory.
void add_token(CLI::App& app);  ///< In access, like the next.
void add_audit(CLI::App& app);
void add_recover(CLI::App& app);
void add_takeover(CLI::App& app);
void add_export(CLI::App& app);
void add_verify(CLI::App& app);
void add_backup(CLI::App& app);  ///< And restore.
void add_archive(CLI::App& app);

}  // namespace tieline::cli
