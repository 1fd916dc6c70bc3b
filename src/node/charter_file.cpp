#include "node/charter_file.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "node/replace_file.hpp"
#include "node/settings/federation_config.hpp"

namespace tieline::node {
namespace {

constexpr Duration retry_interval = std::chrono::seconds(1);

}  // namespace

CharterFile::CharterFile(std::filesystem::path file, Replica& replica) : file_(std::move(file)), replica_(replica) {
  if (replica_.setup().membership.revision > 0) {
    replica_.subscribe({.ready = [this] { save_own_charter(); }});
    replica_.runtime().after({}, [this] { persist(); });
  }
}

void CharterFile::save(const peer::Amendment& amendment) {
  if (!replica_.ledger().corroborated()) {
    return;
  }
  try {
    // Replicas on one machine share the file, and one of them may be further on.
    const Membership filed = read_federation(file_).membership;
    if (filed.revision <= amendment.revision() && filed.charter != Digest::of(amendment.charter())) {
      replace_file(file_, amendment.charter());
    }
    saved_ = true;
    warning_.reset();
  } catch (const std::exception& error) {
    if (!warning_) {
      spdlog::warn("event=charter_not_saved cause=\"{}\"", error.what());
    }
    warning_ = fmt::format("revision {} of the federation is not saved in {} yet: {}", amendment.revision(),
                           file_.string(), error.what());
  }
}

void CharterFile::save_own_charter() {
  const std::optional<peer::Amendment> amendment = replica_.ledger().amendment();
  if (!saved_ && amendment && Digest::of(amendment->charter()) == replica_.setup().membership.charter) {
    save(*amendment);
  }
}

void CharterFile::persist() {
  save_own_charter();
  if (!saved_) {
    replica_.runtime().after(retry_interval, [this] { persist(); });
  }
}

}  // namespace tieline::node
