#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <exception>
#include <system_error>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"

namespace tieline::cli {
namespace {

void add_commands(CLI::App& app) {
  // Making a study.
  add_synth(app);
  add_import(app);

  // Preparing centers.
  add_split(app);
  add_check(app);
  add_convert(app);

  // Founding and changing a federation.
  add_init(app);
  add_card(app);
  add_place(app);
  add_renew(app);
  add_retire(app);
  add_pack(app);
  add_federate(app);
  add_approve(app);

  // Running replicas.
  add_node(app);
  add_up(app);
  add_down(app);
  add_demo(app);

  // Talking to a running federation.
  add_replay(app);
  add_submit(app);
  add_status(app);
  add_show(app);
  add_watch(app);
  add_constraints(app);
  add_alarms(app);
  add_causes(app);
  add_history(app);
  add_study(app);
  add_export(app);
  add_recover(app);
  add_takeover(app);
  add_token(app);
  add_audit(app);

  // Working on a replica's data folder.
  add_verify(app);
  add_backup(app);
  add_archive(app);
}

ExitCode run(int count, char** arguments) {
  CLI::App app("Joint AC power flow and N-1 assessment among control centers that keep their models.", "tieline");
  app.set_version_flag("--version", TIELINE_VERSION);
  app.footer("Exit codes: 0 success, 1 failure, 2 bad input, 3 a snapshot was not published.");
  app.require_subcommand(0, 1);
  add_commands(app);
  read_values_strictly(app);
  try {
    app.parse(count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::success : ExitCode::bad_input;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return ExitCode::bad_input;
  }
  return ExitCode::success;
}

/// It may go to a file on a network share, which tells of a write that failed only at a close.
void require_output_written() {
  const bool flushed = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
  if (const int copy = ::dup(STDOUT_FILENO); !flushed || (copy >= 0 && ::close(copy) != 0)) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

int fail(const std::exception& error, ExitCode code) {
  std::fprintf(stderr, "tieline: %s\n", error.what());
  return static_cast<int>(code);
}

}  // namespace
}  // namespace tieline::cli

int main(int count, char** arguments) {
  using tieline::cli::ExitCode;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // Progress must show through a pipe too.
  try {
    const ExitCode code = tieline::cli::run(count, arguments);
    tieline::cli::require_output_written();
    return static_cast<int>(code);
  } catch (const tieline::cli::Exit& exit) {
    return static_cast<int>(exit.code);
  } catch (const tieline::InputError& error) {
    return tieline::cli::fail(error, ExitCode::bad_input);
  } catch (const std::exception& error) {
    return tieline::cli::fail(error, ExitCode::failure);
  }
}
