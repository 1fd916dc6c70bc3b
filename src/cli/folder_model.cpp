#include "cli/folder_model.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <vector>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "base/files.hpp"
#include "cli/submission.hpp"
#include "grid/study.hpp"
#include "node/replace_file.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct Files {
  fs::path model;
  std::optional<fs::path> outages;

  /// Of the bytes, which no change of the reader moves.
  [[nodiscard]] std::string digest() const {
    return Digest::of(Digest::of(read_file(model)).hex() + (outages ? "+" + read_file(*outages) : "")).hex();
  }

  [[nodiscard]] bool are_newer_than(const fs::path& file) const {
    return fs::exists(file) && std::max(fs::last_write_time(model), fs::last_write_time(outages.value_or(model))) >
                                   fs::last_write_time(file);
  }
};

std::vector<std::string> registered_versions(Contact& contact, const std::function<bool()>& keep_trying) {
  const auto get = [](Client& client) { return client.get("/v1/status", std::chrono::seconds(5)); };
  return expect(contact.insist(get, keep_trying)).at("model_versions");
}

std::string register_files(Contact& contact, const Files& files, const std::function<bool()>& keep_trying) {
  const Response response = register_model(contact, files.model, files.outages, keep_trying);
  if (response.status == 400) {
    throw InputError(fmt::format("{}: {}", files.model.parent_path().string(), response.message()));
  }
  if (!response.ok()) {
    throw std::runtime_error(
        fmt::format("{} did not take {}: {}", contact.url(), files.model.string(), response.message()));
  }
  return expect(response).at("model_version");
}

}  // namespace

std::string load_folder_model(Contact& contact, const fs::path& center, const fs::path& listed,
                              const std::function<bool()>& keep_trying) {
  const Files files{center / "model.m", grid::outages_file(center)};
  const fs::path note = center / "last-up";
  const std::string digest = files.digest();
  const std::vector<std::string> versions = registered_versions(contact, keep_trying);
  const auto is_registered = [&](const std::string& version) { return std::ranges::count(versions, version) > 0; };

  std::string noted_digest;
  std::string version;
  std::istringstream(read_file_if_there(note)) >> noted_digest >> version;
  if (noted_digest == digest && is_registered(version)) {
    return version;
  }
  const std::string name = center.filename().string();
  if (noted_digest.empty() && !versions.empty() && !files.are_newer_than(listed)) {
    version = versions.back();
    fmt::print("{} keeps its model {}. To load {} as a further one, use `tieline submit --model`.\n", name, version,
               files.model.string());
  } else {
    version = register_files(contact, files, keep_trying);
    if (!versions.empty() && !is_registered(version)) {
      fmt::print("{} has a further model, {}, from {}. Every submission must name its model_version.\n", name, version,
                 files.model.string());
    }
  }
  node::replace_file(note, fmt::format("{} {}\n", digest, version));
  return version;
}

}  // namespace tieline::cli
