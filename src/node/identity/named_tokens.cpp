#include "node/identity/named_tokens.hpp"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "node/replace_file.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {
namespace {

/// It holds room for the next list, so that a full disk still takes a withdrawal.
std::filesystem::path reserve_of(const std::filesystem::path& file) {
  return file.string() + "-reserve";
}

void keep_reserve(const std::filesystem::path& file, std::size_t list_bytes) {
  constexpr std::size_t block_bytes = 4096;
  std::error_code absent;
  if (list_bytes > 0 && (std::filesystem::file_size(reserve_of(file), absent) < list_bytes + block_bytes || absent)) {
    try {
      write_file(reserve_of(file), std::string(2 * list_bytes + 8 * block_bytes, ' '), FileMode::owner_only);
    } catch (const std::exception& error) {  // It keeps what room there was.
      spdlog::debug("{}", error.what());
    }
  }
}

}  // namespace

// Whoever could write here could add an admin. To go on without the list could lose a center's only one.
void NamedTokens::require_private_list(const std::filesystem::path& file) {
  if (std::error_code unreadable; is_regular_file(file, unreadable)) {
    require_private(file);
  }
}

NamedTokens::NamedTokens(std::filesystem::path file) : file_(std::move(file)) {
  require_private_list(file_);
  try {
    const std::string content = read_file_if_there(file_);
    const std::string list = content.substr(std::min(content.size(), sizeof(Digest)));
    center::NamedTokens stored;
    if (!content.empty() && (!content.starts_with(Digest::of(list).bytes()) || !stored.ParseFromString(list))) {
      throw InputError(file_.string() + " is damaged");
    }
    take(stored);
    digest_ = Digest::of(list);
    keep_reserve(file_, content.size());
  } catch (const InputError& error) {
    failure_ = error.what();
  }
}

std::optional<center::NamedToken> NamedTokens::find(std::string_view token) const {
  const Digest digest = Digest::of(token);
  const std::scoped_lock lock(mutex_);
  const auto found = by_digest_.find(std::string(digest.bytes()));
  return found == by_digest_.end() ? std::nullopt : std::optional(found->second);
}

center::NamedTokens NamedTokens::all() const {
  center::NamedTokens list;
  const std::scoped_lock lock(mutex_);
  for (const auto& [digest, token] : by_digest_) {
    *list.add_tokens() = token;
  }
  return list;
}

center::NamedTokens NamedTokens::named(const std::string& name) const {
  center::NamedTokens list;
  const std::scoped_lock lock(mutex_);
  for (const auto& [digest, token] : by_digest_) {
    if (token.name() == name) {
      *list.add_tokens() = token;
    }
  }
  return list;
}

void NamedTokens::forget_those_in_force() {
  if (std::erase_if(by_digest_, [](const auto& each) { return each.second.withdrawn_at_us() == 0; }) > 0) {
    save();
  }
}

void NamedTokens::save() {
  const std::string list = all().SerializeAsString();
  digest_ = Digest::of(list);
  const std::string content = std::string(digest_.bytes()) + list;
  try {
    replace_file(file_, content, FileMode::owner_only);
  } catch (const std::exception&) {
    std::filesystem::remove(reserve_of(file_));
    replace_file(file_, content, FileMode::owner_only);
  }
  keep_reserve(file_, content.size());
}

bool NamedTokens::take(const center::NamedTokens& others) {
  // A withdrawal outranks all else. The rest only makes replicas agree if a repeated call has reached two.
  const auto rank = [](const center::NamedToken& token) {
    return std::tuple(token.withdrawn_at_us(), token.added_at_us(), token.name(), token.role());
  };
  bool has_changed = false;
  const std::scoped_lock lock(mutex_);
  for (const center::NamedToken& token : others.tokens()) {
    if (token.role() <= raw(Role::admin)) {
      if (const auto [known, is_new] = by_digest_.try_emplace(token.digest());
          is_new || rank(token) > rank(known->second)) {
        known->second = token;
        has_changed = true;
      }
    }
  }
  return has_changed;
}

bool NamedTokens::merge(const center::NamedTokens& others) {
  if (take(others) || (!failure_.empty() && !by_digest_.empty())) {
    try {
      save();
      failure_.clear();
    } catch (const std::exception& error) {
      failure_ = error.what();
    }
  }
  return failure_.empty() || by_digest_.empty();
}

}  // namespace tieline::node
