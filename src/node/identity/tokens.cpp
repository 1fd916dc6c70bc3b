#include "node/identity/tokens.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <condition_variable>
#include <sstream>

#include "base/files.hpp"
#include "node/settings/layout.hpp"

namespace tieline::node {
namespace {

constexpr auto token_period = std::chrono::milliseconds(500);

/// A list that others can write keeps no token alive.
std::string read_outgoing(const std::filesystem::path& keys, std::string& failure) {
  std::string digests = read_file_if_there(outgoing_tokens_file(keys));
  try {
    if (!digests.empty()) {
      require_private(outgoing_tokens_file(keys));
    }
  } catch (const InputError& error) {
    failure = std::string("the old tokens are refused: ") + error.what();
    digests.clear();
  }
  return digests;
}

}  // namespace

Tokens::Tokens(const NodeConfig& config, const std::string& inherited) : files_(config.token_files) {
  for (const auto& [role, token] : config.tokens) {
    present_[role] = Digest::of(token);
    taken_.emplace(role, present_[role]);
  }
  ever_taken_ = taken_;
  std::istringstream words(inherited);
  int inherited_role = 0;
  for (std::string hex; words >> inherited_role >> hex;) {
    ever_taken_.emplace(static_cast<Role>(inherited_role), Digest::from_bytes(boost::algorithm::unhex(hex)).value());
  }
  if (ever_taken_ != taken_) {
    read_files();
  }
  if (!files_.empty()) {
    follower_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
  }
}

std::optional<Role> Tokens::role_of(std::string_view offered) const {
  const Digest digest = Digest::of(offered);
  std::optional<Role> highest;
  const std::scoped_lock lock(mutex_);
  for (const auto& [role, token] : taken_) {
    if (CRYPTO_memcmp(digest.value.data(), token.value.data(), token.value.size()) == 0) {
      highest = role;
    }
  }
  return highest;
}

std::vector<std::string> Tokens::warnings() const {
  std::vector<std::string> found;
  const std::scoped_lock lock(mutex_);
  if (has_outgoing_) {
    found.emplace_back("the old tokens still work; once all programs have the new ones, run renew --drop-old-tokens");
  }
  if (!failure_.empty()) {
    found.push_back(failure_);
  }
  return found;
}

std::string Tokens::digests() const {
  std::string text;
  const std::scoped_lock lock(mutex_);
  for (const auto& [role, token] : taken_) {
    text += fmt::format("{} {} ", raw(role), token.hex());
  }
  return text;
}

void Tokens::follow(const std::stop_token& stop) {
  std::mutex idle;
  std::unique_lock lock(idle);
  for (std::condition_variable_any woken;
       !woken.wait_for(lock, stop, token_period, [&] { return stop.stop_requested(); });) {
    read_files();
  }
}

void Tokens::read_files() {
  std::set<Grant> taken;
  std::string failure;
  for (const auto& [role, file] : files_) {
    std::string outgoing;
    // A file that is being copied, or cannot be read, must lock nobody out.
    try {
      const Digest token = Digest::of(read_secret_file(file));
      outgoing = read_outgoing(std::filesystem::canonical(file).parent_path(), failure);
      present_[role] = token;
      ever_taken_.emplace(role, token);
    } catch (const std::exception& error) {
      failure = std::string("a token stays as it was, and a restart would fail: ") + error.what();
      const std::scoped_lock lock(mutex_);
      for (const Grant& grant : taken_) {
        outgoing += grant.second.hex();
      }
    }
    for (const Grant& grant : ever_taken_) {
      if (grant.first == role &&
          (grant.second == present_[role] || outgoing.find(grant.second.hex()) != std::string::npos)) {
        taken.insert(grant);
      }
    }
  }
  const std::scoped_lock lock(mutex_);
  if (taken != taken_) {
    spdlog::info("event=tokens_changed outgoing={}", taken.size() - present_.size());
  }
  taken_ = std::move(taken);
  has_outgoing_ = taken_.size() > present_.size();
  failure_ = std::move(failure);
}

}  // namespace tieline::node
